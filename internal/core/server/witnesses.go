package server

import (
	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/custody"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// witnessing works out which records of the roster are safe: on three phones, or on all that the site has left.
// A phone that joined by override counts only once its own enrolment is safe, since a replacement may never learn of it.
type witnessing struct {
	proven   bool                  // the roster is known to reach the founding
	enrolled int                   // phones that count
	held     []roster.Vector       // by those of them that this server has met
	unproven []roster.Member       // overrides that are not safe yet
	before   map[event.PhoneID]int // how many that count enrolled before each line
}

func (s *Server) witnessing() witnessing {
	w := witnessing{proven: s.roll.RosterProven(s.founder), before: map[event.PhoneID]int{}}
	for _, m := range s.roster.Members() {
		w.before[m.Line] = w.enrolled
		if !clients.Expected(m) || m.Line != m.Phone {
			continue
		}
		if m.Override && !w.proves(m) {
			w.unproven = append(w.unproven, m)
			continue
		}
		w.enrolled++
		if h := s.clients.Line(m.Line); h != nil && len(h.RosterHeld) > 0 {
			w.held = append(w.held, h.RosterHeld)
		}
	}
	return w
}

// needed is how many phones must hold a line's enrolment.
func (w witnessing) needed(m roster.Member) int { return roster.Witnesses(w.before[m.Line], w.proven) }

// quorum is how many phones must hold an act. With no phone at all, none is safe.
func (w witnessing) quorum() int { return max(1, min(event.SafeCopies, w.enrolled)) }

// proves reports whether enough phones hold a line's enrolment.
func (w witnessing) proves(m roster.Member) bool {
	lacking := w.needed(m)
	for i := 0; i < len(w.held) && lacking > 0; i++ {
		if w.held[i].Has(m.Record) {
			lacking--
		}
	}
	return lacking == 0
}

// safe is those of some records that enough phones hold.
func (w witnessing) safe(records roster.Vector) roster.Vector {
	copies := make(custody.Layers, w.quorum())
	for _, held := range w.held {
		if copies.Add(held.Intersect(records)); copies.Top().Len() == records.Len() {
			break
		}
	}
	return copies.Top()
}
