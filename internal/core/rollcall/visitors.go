package rollcall

import (
	"slices"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/format/wire"
)

// Only the server hears which charts of other wards a phone has opened. It tells the phones, who will need that if it dies.

const (
	// Phones pass the list on, so where it changes all the time it is enough to send so many bytes of it a second.
	visitorsRate = 8 << 10
	// A phone that is put away is told only so soon after it has spoken, while its radio is awake.
	radioAwakeFor = 2 * time.Second
	// By then a phone that vanished has long been among the silences that every app is sent.
	visitorListedFor = 4 * time.Hour
)

// visitors is the newest list, and who has it.
type visitors struct {
	list *wire.Visitors // nil until there has been a visitor
	told clients.Notes[*clients.Session, *wire.Visitors]
	next int // the client whose turn it is
}

// TellVisitors sends the list to phones that lack it. It is called about once a second.
func (r *RollCall) TellVisitors(send func(*clients.Session, wire.Message)) {
	v := &r.visitors
	if r.listVisitors(); v.list == nil {
		return
	}
	room := max(visitorsRate/len(wire.Encode(v.list)), 1)
	for left := len(r.clients.All); left > 0 && room > 0; left-- {
		v.next = (v.next + 1) % len(r.clients.All)
		h := r.clients.All[v.next]
		a := r.attendances.Of(h)
		awake := a.stance != wire.Away || r.clock.Now.Mono-a.contact < radioAwakeFor
		if c := h.Session; c != nil && c.Fenced && a.seen && awake && clients.Expected(h.Member) && *v.told.Of(c) != v.list {
			*v.told.Of(c) = v.list
			send(c, v.list)
			room--
		}
	}
}

func (r *RollCall) listVisitors() {
	now, last := r.clock.Now.Mono, r.visitors.list
	next := &wire.Visitors{Term: r.terms.Open()}
	for _, h := range r.clients.All {
		a := r.attendances.Of(h)
		if a.opened != "" && a.writes && a.stance == wire.InUse && now-a.contact < visitorListedFor && clients.Expected(h.Member) {
			knew := r.siteTime(a.contact.Truncate(timeStep) + timeStep)
			next.Phones = append(next.Phones, wire.Visitor{Phone: h.Member.Phone, Opened: a.opened, Knew: knew})
		}
	}
	switch {
	case next.Term == 0, last == nil && len(next.Phones) == 0:
		return
	case last == nil:
	case last.Term == next.Term && slices.Equal(last.Phones, next.Phones):
		return
	default:
		next.Number = last.Number + 1
	}
	next.At = r.siteTime(now)
	r.visitors.list = next
}
