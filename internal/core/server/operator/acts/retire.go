package acts

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A retirement has three steps. The phone's copies stop counting, so that the usual repair makes them again elsewhere.
// When all that it holds is safe without it, it is released, and erases itself unless it has a write that is not safe.
// When it says that it has, its key is revoked. Any server can take up a retirement at any step.

const (
	leaversEvery = time.Second
	// No phone tells of more boots than this. A thief's record could have more than a term's log takes.
	mostBoots = 64
)

// Retire begins the retirement of a phone whose user is leaving, or confirms one whose end is held.
func (d *Desk) Retire(name string) (*roster.Change, error) {
	m, err := d.Named(name)
	retirement := &roster.Change{Retire: m.Line, Asked: &roster.Asked{Name: name}}
	switch end, held := d.heldEnd(m); {
	case err != nil:
		return nil, err
	case m.Retired:
		return retirement, nil
	case held:
		return new(d.RetirementsEnd(m.Phone, end.ErasedBoots)), nil
	case m.Revoked:
		return nil, fmt.Errorf("%s is revoked already, and erases what is safe without it when it next connects", name)
	case m.Retiring:
		return retirement, nil
	}
	if staying := d.stayingWithout(m.Phone); staying < event.SafeCopies {
		return nil, fmt.Errorf("records are safe only on %d phones, and %d would be left; enrol another first", event.SafeCopies, staying)
	}
	if m.Line != m.Phone {
		return nil, fmt.Errorf("%s is a copy of another phone, and only that can retire; write the copy off, and keep it until `status` shows nothing unsafe", name)
	}
	return retirement, nil
}

// heldEnd finds the void record that ended a phone's retirement, if only such records shut it out. The phone has erased
// itself, and so cannot retire again.
func (d *Desk) heldEnd(m roster.Member) (end roster.Change, held bool) {
	for _, act := range d.history.Roster.HeldActs() {
		switch c := act.Change; {
		case c.Revoke != m.Line || !m.Held:
		case c.Erased && len(c.ErasedBoots) <= mostBoots:
			end, held = c, true
		default:
			return end, false
		}
	}
	return end, held
}

// RetirementsEnd revokes a phone whose device, with some latest boots, has erased itself.
func (d *Desk) RetirementsEnd(phone event.PhoneID, boots []uint64) roster.Change {
	// It can no longer say where it wrote, and phones that can may be unheard. Until now it had every right to.
	stamped := d.history.Extent
	for _, log := range d.history.Roster.Vector() {
		if log.Term < d.terms.Open() {
			stamped = stamped.Union(event.Spans{{Term: log.Term, From: 1, To: event.MaxSeq}})
		}
	}
	end := d.revocation(phone, d.sinceEnrolment(phone, stamped))
	end.Erased = true
	end.ErasedBoots = boots
	return end
}

// sinceEnrolment leaves out of some positions the terms that came before a phone, or the roster would grow as retirements times
// terms. It leaves out none if a server has been revoked, since the phone may then have had an earlier enrolment.
func (d *Desk) sinceEnrolment(phone event.PhoneID, stamped event.Spans) event.Spans {
	h := d.history
	m, _ := h.Roster.Member(phone)
	first := slices.IndexFunc(stamped, func(s event.Span) bool { return s.Term >= m.Record.Term })
	if first < 0 || h.Roster.AnyServerRevoked() || len(h.Ledger.FirstStampedIn(phone, stamped[:first])) > 0 {
		return stamped
	}
	return stamped[first:]
}

// stayingWithout counts the other enrolments that have a device to keep their copies, be that the original or not.
func (d *Desk) stayingWithout(leaver event.PhoneID) int {
	staying := map[event.PhoneID]bool{}
	for _, m := range d.history.Roster.Members() {
		if original, _ := d.history.Roster.Member(m.Phone); clients.Expected(m) && !original.Retiring && m.Phone != leaver {
			staying[m.Phone] = true
		}
	}
	return len(staying)
}

// Retirements are those that are under way. The zero value is ready to use.
type Retirements struct {
	looked time.Duration // when the retiring phones were last looked at
}

// Due reports whether it is time to look at the retiring phones again, and if so notes that.
func (r *Retirements) Due(now time.Duration) bool {
	if now-r.looked < leaversEvery {
		return false
	}
	r.looked = now
	return true
}
