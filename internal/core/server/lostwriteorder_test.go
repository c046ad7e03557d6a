package server_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/rescue"
	"lifeboat/internal/service/rescue/bundle"
)

// withTwoLostBoots is a site with a phone that wrote once in each of four boots, and was restored to the first before the
// fourth. The server has those two writes, and the lost ones are returned.
func withTwoLostBoots(t *testing.T) (s *site, second, third stretch.Stretch) {
	s, author := siteThatLostAPhone(t)
	s.connect(s.phones...)
	s.run(10 * time.Second)
	s.pass(time.Hour)
	id := func(boot uint64) event.ID { return event.ID{Phone: roster.IDOf(author.Key()), Boot: boot, Counter: 1} }
	began := s.now.Wall - 10_000
	write := func(boot uint64, after event.ID) stretch.Stretch {
		e := event.Event{
			ID: id(boot), After: after, Time: began + int64(boot)*1000, Kind: "note",
			Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: []byte(`{}`),
		}
		return stretch.Sign(s.root.Key(), author, event.Hash{}, []event.Event{e}).Pack()
	}
	s.receiveFromHolder(write(1, event.ID{}), write(4, id(1)))
	return s, write(2, id(1)), write(3, id(2))
}

func (s *site) receiveFromHolder(carried ...stretch.Stretch) {
	for _, c := range carried {
		check(s.t, s.server.ReceiveCarried(s.phones[0].Key(), c, &server.ReceivedWrites{}))
	}
	s.server.Commit()
	s.run(5 * time.Second)
	s.syncAll()
}

func TestARescueListsARestoredPhonesLostWritesBeforeItsLaterOnes(t *testing.T) {
	s, second, third := withTwoLostBoots(t)
	var pool rescue.Pool
	for _, p := range s.phones {
		b := bundle.Of(p)
		b.Carried = []stretch.Stretch{third, second}
		check(t, pool.Add(b))
	}
	rescued := must(pool.Merge())
	var out bytes.Buffer
	check(t, rescued.WriteLines(&out))
	var boots []uint64
	for line, err := range rescue.Lines(&out) {
		check(t, err)
		boots = append(boots, line.ID.Boot)
	}
	if rescued.Unstamped != 2 || !slices.Equal(boots, []uint64{1, 2, 3, 4}) {
		t.Errorf("the boots are listed as %v, and %d writes had no stamp", boots, rescued.Unstamped)
	}
}

func TestLostBootsThatComeOutOfOrderAreListedBeforeLaterOnes(t *testing.T) {
	s, second, third := withTwoLostBoots(t)
	s.receiveFromHolder(third, second)
	var boots []uint64
	check(t, s.server.Snapshot().History(func(e *event.Entry) error {
		boots = append(boots, e.ID.Boot)
		return nil
	}))
	if !slices.Equal(boots, []uint64{1, 2, 3, 4}) {
		t.Errorf("the boots are listed as %v", boots)
	}
}
