package phone

import (
	"maps"
	"slices"

	"lifeboat/internal/format/held"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// sendVoids says where a mirror's held events had been stamped. Without that they would not replace each other.
func (p *Phone) sendVoids() {
	void, _ := held.Voids(p.store) // the events matter more, and go all the same
	for _, m := range wire.VoidsOf(void) {
		p.send(m)
	}
}

// nextHeld is a mirror's outbox: the next of the events that it holds for review, and has not sent on this link.
func (p *Phone) nextHeld() *wire.Submit {
	l := p.link
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(held.List(p.store))), func(key string) bool { return key <= l.heldSent })
	var events []event.Event
	for size := 0; len(keys) > 0 && len(events) < wire.MaxBatch && size < wire.MaxBatchBytes; keys = keys[1:] {
		l.heldSent = keys[0]
		if e, err := held.Read(p.store, keys[0]); err == nil { // the leader goes on listing any other as lacking
			events = append(events, e)
			size += len(e.Body)
		}
	}
	batch := wire.NewSubmit(events, p.shortcuts.effort())
	batch.More = len(keys) > 0
	return batch
}
