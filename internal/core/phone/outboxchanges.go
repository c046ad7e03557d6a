package phone

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// This file lets a host follow a long outbox without listing it each time.

// changes is the writes that have come, gone or moved since a host last asked. It is empty until one has.
type changes struct {
	ids    map[event.ID]bool
	roster int // its length then
}

// noteChange comes both before and after a change of state.
func (o *outbox) noteChange(w *pending) {
	if o.changes.ids != nil {
		o.changes.ids[w.id] = true
	}
	if w.state == event.Refused {
		o.held = nil
	}
}

// TakeOutboxChanges names the writes that may have entered or left the outbox, or changed in their state, verdict, dismissal or
// readability, since the last call. If all is set, any may have. Only one caller can use it.
func (p *Phone) TakeOutboxChanges() (ids []event.ID, all bool) {
	c := &p.outbox.changes
	ids, all = slices.Collect(maps.Keys(c.ids)), c.ids == nil || c.roster != p.roster.Length()
	if all || len(ids) > 0 {
		*c = changes{ids: map[event.ID]bool{}, roster: p.roster.Length()}
	}
	return ids, all
}

// A bootsWrites is one boot's part of the outbox.
type bootsWrites struct {
	count  int
	newest uint64 // the highest of their numbers
}

// countInBoot adds a write to its boot's, or with a sign of -1 takes it away.
func (o *outbox) countInBoot(w *pending, sign int) {
	if o.boots == nil {
		o.boots = map[uint64]bootsWrites{}
	}
	b := o.boots[w.id.Boot]
	b.count += sign
	b.newest = max(b.newest, w.number)
	if o.boots[w.id.Boot] = b; b.count == 0 {
		delete(o.boots, w.id.Boot)
	}
}

// BootOrder ranks the boots that have writes in the outbox, from 1 for the earliest.
func (p *Phone) BootOrder() map[uint64]int {
	boots := p.outbox.boots
	ranks := map[uint64]int{}
	for i, boot := range slices.SortedFunc(maps.Keys(boots), func(a, b uint64) int { return cmp.Compare(boots[a].newest, boots[b].newest) }) {
		ranks[boot] = i + 1
	}
	return ranks
}
