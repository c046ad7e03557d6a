package phone

import (
	"fmt"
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

// copyHeld takes what a leader says of the events that it holds for review. They are stored as the leader stores them.
func (p *Phone) copyHeld(m wire.Message) error {
	if p.mirror == nil {
		return fmt.Errorf("a %T is only for a mirror", m)
	}
	switch m := m.(type) {
	case *wire.Voids:
		for _, stamp := range m.Stamps {
			if !held.HasVoid(p.store, stamp.At, stamp.ID) {
				held.PutVoid(p.store, stamp.At, stamp.ID)
			}
		}
	case *wire.HeldIDs:
		p.send(&wire.HeldIDs{IDs: slices.DeleteFunc(m.IDs, p.hasHeld)})
	case *wire.HeldEvents:
		events, err := m.Batch.Events()
		for i := range events {
			if !p.hasHeld(events[i].ID) {
				held.Put(p.store, &events[i])
			}
		}
		return err
	}
	return nil
}

func (p *Phone) hasHeld(id event.ID) bool {
	_, err := held.Read(p.store, held.Key(id))
	return err == nil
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
