package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// After an outage a holder has a range of nearly every author's, and gains a write many times a second until the backlog is in.
func TestAHolderListsOnlyWhatItHasGainedOrLost(t *testing.T) {
	const boots = 100
	s, author := siteThatLostAPhone(t)
	holder := s.phones[0]
	carry := func(boot uint64) {
		e := event.Event{
			ID: event.ID{Phone: roster.IDOf(author.Key()), Boot: boot, Counter: 1}, Kind: "note",
			Entities: []event.Entity{patientNamed("P-1")}, Body: []byte(`{}`),
		}
		chain := stretch.Sign(s.root.Key(), author, event.Hash{}, []event.Event{e})
		holder.Carried().Add(stretchstore.Arrival{Packed: chain.Pack(), Chain: chain, Wall: s.now.Wall}, 1<<20)
	}
	for boot := range uint64(boots) {
		carry(boot + 1)
	}
	listed := 0
	s.passes = func(m wire.Message) bool {
		if list, ok := m.(*wire.Carrying); ok {
			listed += len(list.IDs)
		}
		_, releases := m.(*wire.DropCarried)
		return !releases
	}
	s.connect(s.phones...)
	s.run(10 * time.Second)
	const later = 5
	for boot := range uint64(later) {
		carry(boots + boot + 1)
		s.run(2 * time.Second)
	}
	if events := s.server.Status().Events; events != boots+later || listed != boots+later {
		t.Errorf("the server has %d of %d writes, which were listed in %d ranges", events, boots+later, listed)
	}
}
