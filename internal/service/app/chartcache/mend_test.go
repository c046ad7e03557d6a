package chartcache

import (
	"testing"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func TestAnEarlierReleasesCacheIsLookedThroughOnce(t *testing.T) {
	st := memstore.New()
	c := listedInFull(st)
	cutToSummaries(c)
	lost := event.Event{ID: event.ID{Phone: 7, Boot: 1, Counter: 1}, Kind: "allergy", Entities: []event.Entity{ours}, Body: []byte("{}")}
	c.RefileWrite(lost, 0)
	c.cards[ours].Owed, c.read.Writes = false, nil // as 0.7.0 could leave it
	c.Save()
	c = open(st)
	c.Resume(7, 0)
	if !c.Card(ours).Owed || c.CopyOf(lost.ID).Body == nil || !c.read.Mended {
		t.Errorf("its card is %+v, and its writes are %v", c.Card(ours), c.Writes())
	}
}
