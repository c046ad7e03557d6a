package export

import (
	"fmt"
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

// A onePage is a history of one stretch.
type onePage struct {
	Source
	entries []*event.Entry
}

func (p onePage) Stretches() ([]func() ([]*event.Entry, error), error) {
	return []func() ([]*event.Entry, error){func() ([]*event.Entry, error) { return p.entries, nil }}, nil
}

func TestAPageOfManyChartsIsExportedAFewAtATime(t *testing.T) {
	var page onePage
	for n := range 2000 {
		e := &event.Entry{}
		for i := range event.MaxEntities {
			e.Entities = append(e.Entities, event.Entity{Type: "patient", Key: fmt.Sprint(n, "-", i)})
		}
		page.entries = append(page.entries, e)
	}
	var all []*event.Entry
	err := eachStretch(page, func(some []*event.Entry) error {
		if all = append(all, some...); len(some)*event.MaxEntities > 10_000 {
			t.Errorf("%d charts are in hand at once", len(some)*event.MaxEntities)
		}
		return nil
	})
	if err != nil || !slices.Equal(all, page.entries) {
		t.Errorf("%d entries of %d came: %v", len(all), len(page.entries), err)
	}
}

func TestOnlyAHeavyFoldTakesTheTurn(t *testing.T) {
	for orders, heavy := range map[int]bool{100: false, 20_000: true} {
		var turn heavyTurn
		read := turn.before(func(event.Entity, event.Thinner) ([]event.Entry, error) {
			return slices.Repeat([]event.Entry{{Event: event.Event{Kind: "drug_order"}}}, orders), nil
		})
		for range 2 {
			_, _ = read(event.Entity{}, nil)
		}
		free := heavyFolds.TryLock()
		if free {
			heavyFolds.Unlock()
		}
		if turn.end(); free == heavy {
			t.Errorf("with %d orders, another may fold: %t", orders, free)
		}
	}
}
