package admission

import (
	"errors"
	"fmt"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Witnesses works out which records of the roster are safe: on three phones, or on all that the site has left.
// A phone that joined by override counts only once its own enrolment is safe, since a replacement may never learn of it.
type Witnesses struct {
	proven   bool                  // the roster is known to reach the founding
	enrolled int                   // phones that count
	held     []roster.Vector       // by those of them that this server has met
	leaving  int                   // how many of the enrolled are retiring
	staying  []roster.Vector       // held, but for theirs
	Unproven []roster.Member       // overrides that are not safe yet
	before   map[event.PhoneID]int // how many that count enrolled before each line
}

// CountWitnesses goes by what each phone last said that it holds. A roster is proven if it is known to reach the founding.
func CountWitnesses(r *roster.Roster, table *clients.Table, proven bool) Witnesses {
	w := Witnesses{proven: proven, before: map[event.PhoneID]int{}}
	for _, m := range r.Members() {
		w.before[m.Line] = w.enrolled
		if !clients.Expected(m) || m.Line != m.Phone {
			continue
		}
		if m.Override && !w.proves(m) {
			w.Unproven = append(w.Unproven, m)
			continue
		}
		w.enrolled++
		if m.Retiring {
			w.leaving++
		}
		if h := table.Line(m.Line); h != nil && len(h.RosterHeld) > 0 {
			w.held = append(w.held, h.RosterHeld)
			if !m.Retiring {
				w.staying = append(w.staying, h.RosterHeld)
			}
		}
	}
	return w
}

// Staying leaves out the phones that are retiring, and will take what they hold away, unless no other is left.
func (w Witnesses) Staying() Witnesses {
	if w.leaving < w.enrolled {
		w.enrolled, w.held, w.leaving = w.enrolled-w.leaving, w.staying, 0
	}
	return w
}

// needed is how many phones must hold a line's enrolment.
func (w Witnesses) needed(m roster.Member) int { return roster.Witnesses(w.before[m.Line], w.proven) }

// Quorum is how many phones must hold an act. With no phone at all, none is safe.
func (w Witnesses) Quorum() int { return max(1, min(event.SafeCopies, w.enrolled)) }

// proves reports whether enough phones hold a line's enrolment.
func (w Witnesses) proves(m roster.Member) bool {
	lacking := w.needed(m)
	for i := 0; i < len(w.held) && lacking > 0; i++ {
		if w.held[i].Has(m.Record) {
			lacking--
		}
	}
	return lacking == 0
}

// Safe is those of some records that enough phones hold.
func (w Witnesses) Safe(records roster.Vector) roster.Vector {
	copies := make(shareplan.Layers, w.Quorum())
	for _, held := range w.held {
		copies.Add(held.Intersect(records))
		if copies.Top().Len() == records.Len() {
			break
		}
	}
	return copies.Top()
}

// A joining phone is refused once it has waited this long.
const enrolTimeout = 15 * time.Second

func errTooFewWitnesses(needed int) error {
	return fmt.Errorf("too few enrolled phones are awake to hold this enrolment, and a replacement server might not know of it; "+
		"open the app on %d of them and join again with the same link, or invite with --override", needed)
}

var errUnproven = errors.New("this server knows of fewer than three phones, and cannot tell whether the site has more; " +
	"open the app on any others, or run `lifeboat confirm-roster`, and join again with the same link")

// NotYet keeps a joining phone waiting, until it has waited so long that it is refused for a reason.
func NotYet(waited time.Duration, reason error) error {
	if waited < enrolTimeout {
		return ErrNotYet
	}
	return reason
}

// CanHold returns nil if enough phones are enrolled, and online, to hold a new enrolment. One that plainly cannot be
// finished must not be begun, since the roll call would wait for its phone.
func (w Witnesses) CanHold(online int, waited time.Duration) error {
	needed := roster.Witnesses(w.enrolled, w.proven)
	switch {
	case w.enrolled < needed:
		return NotYet(waited, errUnproven)
	case online < needed:
		return NotYet(waited, errTooFewWitnesses(needed))
	}
	return nil
}

// Hold returns nil once enough phones hold a line's enrolment.
func (w Witnesses) Hold(m roster.Member, waited time.Duration) error {
	if w.proves(m) {
		return nil
	}
	return NotYet(waited, errTooFewWitnesses(w.needed(m)))
}
