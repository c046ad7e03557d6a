package sim

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/server/stamping/sequencer"
	"lifeboat/internal/model/event"
)

const outsideTimeout = 5 * time.Second

// An outsideWrite is one that no phone authored. Its sender tries it on one server after another until it is safe.
type outsideWrite struct {
	event.Write
	id     event.ID
	sentTo *leader
	sentAt time.Duration
}

func (w *World) followOutsideWrites() {
	if len(w.outside) == 0 {
		return
	}
	chief := w.chief()
	w.outside = slices.DeleteFunc(w.outside, func(o *outsideWrite) bool { return chief != nil && o.try(chief) })
}

func (o *outsideWrite) try(l *leader) (done bool) {
	record := l.world.record
	if o.sentTo != l || l.world.now-o.sentAt > outsideTimeout {
		record.Expect(event.Event{Fields: sequencer.KeyedEvent(o.Form, o.Write).Fields, Kind: o.Kind, Entities: o.Entities, Body: o.Body})
		id, err := l.core.Submit(o.Form, o.Write)
		record.Fail(err)
		if o.sentTo != nil && id != o.id {
			record.Fail(fmt.Errorf("one outside write is both %s and %s", o.id, id))
		}
		o.id = id
		o.sentTo = l
		o.sentAt = l.world.now
		l.fed()
	}
	state, at, _ := l.committed().WriteState(o.id)
	if state == event.Safe {
		record.Told(o.id, state, at)
	}
	return state == event.Safe
}
