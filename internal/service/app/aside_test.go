package app

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// A meddler uses the engine while its app is decoding an item.
type meddler func(runstore.Item)

func (m meddler) All(it runstore.Item, decode func() ([]event.Entry, error)) ([]event.Entry, error) {
	m(it)
	return decode()
}

func (m meddler) Of(_ []event.Entity, it runstore.Item, decode func() ([]event.Entry, error)) ([]event.Entry, error) {
	return m.All(it, decode)
}

func TestTheEngineGoesOnWhileItsAppDecodesAnItem(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		decoded := 0
		w.bea.hooks.Reader = meddler(func(runstore.Item) {
			w.bea.host.Do(func(*phone.Phone, clock.Now) { decoded++ }) // this never returns if the app holds the engine
		})
		w.amal.write("P-1", "drug_dose", morphineDose)
		if w.work(10 * time.Minute); decoded == 0 {
			t.Error("nothing was decoded")
		}
	})
}

func TestAnItemThatTheEngineHasCutDownIsNotReadAsItWas(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		var it runstore.Item
		w.bea.host.Do(func(p *phone.Phone, _ clock.Now) { it = p.RunStore().Items()[0] })
		if _, err := w.bea.decodeItem(it); err != nil {
			t.Fatal(err)
		}
		it.Parts = ^it.Parts
		if entries, err := w.bea.decodeItem(it); err == nil {
			t.Errorf("%d entries were read", len(entries))
		}
	})
}
