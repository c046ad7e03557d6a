package chartcache

import (
	"testing"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func TestAPatientWhomOnlyADroppedPostNamedHasNoName(t *testing.T) {
	c := open(memstore.New())
	c.FilePost(chartOf(away)[0].Event, 0, func(*event.Entry, int) bool { return false })
	c.cards[away].Owed = true // no server has this chart to give
	if card := c.Card(away); card.Name == "" || !card.Owed {
		t.Fatalf("the card is %+v", card)
	}
	c.DropUnstamped(away, func(event.ID) bool { return true })
	if name := c.Card(away).Name; name != "" {
		t.Errorf("it is still named %q", name)
	}
}
