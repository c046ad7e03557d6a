package chartcache

import (
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func TestABareUnitIsOwedUntilAnAnswerHasItsRecords(t *testing.T) {
	bag := event.Entity{Type: "blood_unit", Key: "B-1"}
	discard := history()[0]
	discard.Entities, discard.Kind, discard.Body = []event.Entity{bag}, "blood_discard", []byte(`{"reason":"the donor tested positive"}`)
	c := open(memstore.New())
	c.FileChart(phone.Chart{Chart: wire.Chart{Entity: bag}, Entries: []event.Entry{discard}}, 0)
	c.makeBare(c.cards[bag])

	c.FileChart(phone.Chart{Chart: wire.Chart{Entity: bag}}, 0) // from a server that is still rebuilding
	if !c.Card(bag).Owed {
		t.Error("an empty answer made it whole")
	}
	c.FileChart(phone.Chart{Chart: wire.Chart{Entity: bag}, Entries: []event.Entry{discard}}, 0)
	if c.Card(bag).Owed || string(c.History(bag)[0].Body) != string(discard.Body) {
		t.Errorf("with its record back, it is %+v, and has %s", c.Card(bag), c.History(bag)[0].Body)
	}
}
