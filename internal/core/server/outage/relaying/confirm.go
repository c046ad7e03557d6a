package relaying

import (
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// onConfirm calls those of the named phones that may have a write which the server lacks. It leaves out any that have
// long been silent, since every fresh list says which doses those could have given.
func (r *Relay) onConfirm(asker *clients.Session, m *wire.Confirm) {
	if !asker.Fenced {
		return
	}
	table, named := r.table(), slices.Sorted(slices.Values(m.Phones))
	var awaited []event.PhoneID
	var reachable []*clients.Session
	for _, device := range r.History.Roster.Members() {
		if _, isNamed := slices.BinarySearch(named, device.Phone); !isNamed || device.Line == asker.Client.Member.Line {
			continue
		}
		lately := r.heardWithin(device, stuckAfter) || table.HeardWithin(device.Phone, stuckAfter)
		if !lately || !clients.Expected(device) || !table.MayWrite(device) || table.Excused(device, r.Has) {
			continue
		}
		awaited = append(awaited, device.Line)
		if h := r.Clients.Line(device.Line); h != nil && h.Session != nil && h.Session.Fenced {
			reachable = append(reachable, h.Session)
		}
	}
	if r.calls.Open(r.Clock.Now.Mono, asker, &wire.Confirm{Nonce: m.Nonce, Phones: awaited, Topics: m.Topics}, awaited) {
		for _, c := range reachable {
			r.call(c, wire.Call{Nonce: m.Nonce, Topics: m.Topics})
		}
	}
}

// onCalled takes a device's answers under its line, so that one copy of a phone does not answer for another.
func (r *Relay) onCalled(c *clients.Session, m *wire.Called) {
	for nonce, answer := range m.All {
		r.calls.Take(c.Client.Member.Line, nonce, answer)
	}
}

func (r *Relay) reply(asker *clients.Session, m *wire.Confirmed) {
	m.Answers = slices.DeleteFunc(m.Answers, func(a post.Answer) bool { return len(a.Listed) == 0 })
	if extent := r.History.Extent; len(extent) > 0 {
		m.Through = extent[len(extent)-1].Last()
	}
	if !asker.Closed {
		r.SendNow(asker, m)
	}
}
