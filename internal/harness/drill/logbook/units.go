package logbook

import (
	"maps"
	"slices"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// A Unit is a unit of blood that a write has named.
type Unit struct {
	Key      string
	Writes   int
	Receipts int
	Received event.ID
	Expires  int64    // in Unix milliseconds; zero if its receipt does not say
	Used     event.ID // a transfusion or a discard; zero if it has had none
}

func (b *Book) noteUnits(id event.ID, w event.Write) {
	for _, entity := range w.Entities {
		if entity.Type != record.UnitType {
			continue
		}
		u := b.Units[entity.Key]
		u.Key = entity.Key
		u.Writes++
		switch w.Kind {
		case record.KindBloodReceive:
			u.Receipts++
			u.Received = id
			u.Expires = max(0, gjson.GetBytes(w.Body, "expires").Time().UnixMilli())
		case record.KindTransfusion, record.KindBloodDiscard:
			u.Used = id
		}
		b.Units[entity.Key] = u
	}
}

// AllUnits gives every unit so far.
func (b *Book) AllUnits() []Unit {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Collect(maps.Values(b.Units))
}
