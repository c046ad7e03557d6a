package rollcall

import (
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// After an outage, any unheard phone puts in doubt the doses that were nearly due. One that was on the site then, and has
// stayed away since, may also hold a dose that was given far too early. So each of its ward's orders is doubted when its
// next dose draws near, however much later that is. This file finds those phones.

const (
	// A phone that had been silent for this long had gone home. In an outage that lasts longer, it may have come and gone again.
	goneHomeAfter = 2 * time.Hour
	// Until this long after an outage, the doubt of every unheard phone covers all doses that are near.
	staysAwayAfter = time.Hour
)

// mayHaveBeenOnSite goes by how long a phone had been silent when an outage began, and how long that lasted.
func mayHaveBeenOnSite(silent, outage time.Duration) bool {
	return silent < goneHomeAfter || outage > goneHomeAfter
}

func (r *RollCall) beginOutage() {
	if o := &r.outage; !o.goesOn {
		o.goesOn, o.began = true, r.clock.Now.Mono
	}
}

func (r *RollCall) endOutage() {
	o := &r.outage
	o.goesOn, o.ended = false, r.clock.Now.Mono
	o.long = o.long || o.ended-o.began > goneHomeAfter
	for _, h := range r.clients.All {
		a := r.attendances.Of(h)
		a.onSite = a.onSite || mayHaveBeenOnSite(o.began-a.contact, o.ended-o.began)
	}
}

// leftInServersOutage gives the phones that this server has never heard, and that may have been on the site while there was no server.
func (r *RollCall) leftInServersOutage(heardBefore func(line event.PhoneID) time.Time) (left []roster.Member) {
	if r.terms.RollCallAge() <= staysAwayAfter {
		return nil
	}
	members := r.history.Roster.Members()
	if r.goneHome == nil {
		r.goneHome = goneHome(members, heardBefore, time.UnixMilli(r.clock.Believed()).Add(-r.terms.RollCallAge()))
	}
	for _, m := range members {
		h := r.clients.Line(m.Line)
		heard := h != nil && r.attendances.Of(h).seen
		if !heard && clients.Expected(m) && m.Role.Writes() && (!r.goneHome[m.Line] || r.outage.long) {
			left = append(left, m)
		}
	}
	return left
}

// goneHome gives the lines that are known to have left well before a short outage of the server.
func goneHome(members []roster.Member, heardBefore func(line event.PhoneID) time.Time, ended time.Time) map[event.PhoneID]bool {
	var began time.Time
	for _, m := range members {
		if at := heardBefore(m.Line); at.After(began) {
			began = at
		}
	}
	gone := map[event.PhoneID]bool{}
	for _, m := range members {
		at := heardBefore(m.Line)
		gone[m.Line] = !at.IsZero() && !mayHaveBeenOnSite(began.Sub(at), ended.Sub(began).Abs())
	}
	return gone
}
