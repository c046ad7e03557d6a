package phone

import (
	"errors"
	"maps"
	"slices"

	"lifeboat/internal/format/held"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// reportHeld follows a mirror's welcome, so that it is not sent again what it has for review.
func (p *Phone) reportHeld() {
	if p.mirror == nil {
		return
	}
	var ids []event.ID
	for _, key := range slices.Sorted(maps.Keys(held.List(p.store))) {
		if id, err := held.ID(key); err == nil {
			ids = append(ids, id)
		}
	}
	for some := range slices.Chunk(ids, wire.MaxHeldNames) {
		p.send(&wire.HeldForReview{IDs: some})
	}
}

func (p *Phone) onForReview(m *wire.ForReview) error {
	if p.mirror == nil {
		return errors.New("records for review, which only a server is sent")
	}
	stored := &wire.HeldForReview{Asked: true}
	for _, one := range m.Copies {
		id, err := one.Put(p.store)
		if err != nil {
			return err
		}
		stored.IDs = append(stored.IDs, id)
	}
	p.send(stored)
	return nil
}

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
