package server_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// plantSpread gives some holders a spread copy of an author's first write.
func (s *site) plantSpread(author trust.Secret, drug string, holders ...*phone.Phone) {
	e := event.Event{
		ID: event.ID{Phone: roster.IDOf(author.Key()), Boot: 1, Counter: 1}, Kind: "dose",
		Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: fmt.Appendf(nil, `{"drug":%q}`, drug),
	}
	chain := stretch.Sign(s.root.Key(), author, event.Hash{}, []event.Event{e})
	for _, holder := range holders {
		must(0, holder.Carried().AddSpread(stretchstore.Arrival{Packed: chain.Pack(), Chain: chain, Wall: s.now.Wall}, 1<<20, nil))
	}
}

func TestSpreadCopiesAreFetchedOnceAndStayUntilThePhonesHaveTheEntries(t *testing.T) {
	s := sharingSite(t, 12, 0)
	seed := bytes.Repeat([]byte{7}, 32)
	disk := memstore.New()
	must(0, phone.Create(disk, must(s.server.Invite("lost", "0", false)), bytes.NewReader(seed)))
	lost := must(phone.Open(disk, phone.Config{Random: s.random}))
	s.connect(lost)
	s.run(time.Second)
	s.unplug(lost)
	asks := 0
	s.passes = func(m wire.Message) bool {
		if _, is := m.(*wire.AskCarried); is {
			asks++
		}
		return true
	}
	holders := func() (n int) {
		for _, p := range s.phones {
			n += p.Status().Spread
		}
		return n
	}
	s.plantSpread(must(trust.NewSecret(bytes.NewReader(seed))), "morphine", s.phones...)
	s.run(40 * time.Second)
	if st := s.server.Status(); st.Events != 1 || st.Unsafe != 0 || asks != 1 || holders() < len(s.phones)-event.SafeCopies {
		t.Fatalf("%d events, %d unsafe, after %d requests; %d phones have a spread copy", st.Events, st.Unsafe, asks, holders())
	}
	s.syncAll()
	if s.run(15 * time.Second); holders() > 0 {
		t.Errorf("%d phones have a spread copy beside the entry", holders())
	}
}

func TestASpreadCopyIsKeptIfTheServerHasItsClonesUnderTheSameID(t *testing.T) {
	s, author := siteThatLostAPhone(t)
	s.plant(s.phones[0], author, author, "morphine")
	s.plantSpread(author, "ketamine", s.phones[1])
	s.connect(s.phones...)
	s.run(30 * time.Second)
	if status := s.expect(server.CaughtUp, 1); status.ForReview != 1 || !slices.Equal(status.Unheard, []string{"lost"}) {
		t.Fatalf("%d are for review, and %v are unheard", status.ForReview, status.Unheard)
	}
}
