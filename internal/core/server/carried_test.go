package server_test

import (
	"bytes"
	"crypto/ecdh"
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// siteThatLostAPhone is a blank server that three phones are about to reach, and the key of a fourth.
func siteThatLostAPhone(t *testing.T) (*site, trust.Secret) {
	s, author := siteWithAPhoneToLose(t, 3)
	s.replace()
	return s, author
}

// siteWithAPhoneToLose gives the key of one more phone, which is named "lost" and reaches no later server.
func siteWithAPhoneToLose(t *testing.T, others int) (*site, trust.Secret) {
	s := newSite(t, server.Config{HandoverKeys: []*ecdh.PrivateKey{must(ecdh.X25519().NewPrivateKey(make([]byte, 32)))}}, make([]phone.Config, others)...)
	seed := bytes.Repeat([]byte{7}, 32)
	disk := memstore.New()
	must(0, phone.Create(disk, must(s.server.Invite("lost", "0", false)), bytes.NewReader(seed)))
	lost := must(phone.Open(disk, phone.Config{Random: s.random}))
	s.connect(lost)
	s.run(time.Second)
	s.unplug(lost)
	return s, must(trust.NewSecret(bytes.NewReader(seed)))
}

// plant puts an author's first write on a holder, with none of the holder's checks.
func (s *site) plant(holder *phone.Phone, author, signer trust.Secret, drug string) {
	s.plantAt(0, holder, author, signer, drug)
}

// plantAt is told when the write was made.
func (s *site) plantAt(written int64, holder *phone.Phone, author, signer trust.Secret, drug string) stretch.Stretch {
	e := event.Event{
		ID: event.ID{Phone: roster.IDOf(author.Key()), Boot: 1, Counter: 1}, Time: written, Kind: "dose",
		Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: fmt.Appendf(nil, `{"drug":%q}`, drug),
	}
	chain := stretch.Sign(s.root.Key(), signer, event.Hash{}, []event.Event{e})
	holder.Carried().Add(stretchstore.Arrival{Packed: chain.Pack(), Chain: chain, Wall: s.now.Wall}, 1<<20)
	return chain.Pack()
}

func TestTwoCarriedWritesUnderOneIdAreBothKept(t *testing.T) {
	s, author := siteThatLostAPhone(t)
	s.plant(s.phones[0], author, author, "morphine")
	s.plant(s.phones[1], author, author, "morphine")
	s.plant(s.phones[1], author, author, "ketamine")
	for range 2 { // the second waits for review through the loss of a server
		s.replace()
		s.connect(s.phones...)
		s.run(10 * time.Second)
		if status := s.expect(server.CaughtUp, 1); status.ForReview != 1 || !slices.Equal(status.Unheard, []string{"lost"}) {
			t.Fatalf("%d are for review, and %v are unheard", status.ForReview, status.Unheard)
		}
	}
	must(0, s.server.AcceptEvents([]event.ID{s.server.ForReview()[0].ID}))
	s.run(2 * time.Second)
	var bodies []string
	must(0, s.server.Snapshot().History(func(e *event.Entry) error {
		bodies = append(bodies, string(e.Body))
		return nil
	}))
	if slices.Sort(bodies); !slices.Equal(bodies, []string{`{"drug":"ketamine"}`, `{"drug":"morphine"}`}) {
		t.Fatalf("the history has %q", bodies)
	}
}

func TestAHolderCannotForgeAnothersWrite(t *testing.T) {
	s, author := siteThatLostAPhone(t)
	s.plant(s.phones[0], author, must(trust.NewSecret(s.random)), "potassium")
	s.connect(s.phones...)
	s.run(40 * time.Second)
	if status := s.expect(server.CaughtUp, 0); status.ForReview != 0 || !slices.Contains(status.Unheard, "phone-0") {
		t.Fatalf("%d are for review, and %v are unheard", status.ForReview, status.Unheard)
	}
	s.plant(s.phones[1], author, author, "morphine")
	s.run(5 * time.Second)
	s.expect(server.CaughtUp, 1)
}

func TestACarriedWriteIsKeptIfTheServerHasItsClonesUnderTheSameID(t *testing.T) {
	for _, age := range []time.Duration{0, 25 * time.Hour} { // after a day it is locked
		s, author := siteThatLostAPhone(t)
		s.plantAt(1, s.phones[0], author, author, "morphine")
		s.plantAt(2, s.phones[1], author, author, "ketamine")
		s.pass(age)
		for range 2 {
			s.replace()
			s.connect(s.phones...)
			s.run(10 * time.Second)
			carried := len(s.phones[0].Carried().IDs()) + len(s.phones[1].Carried().IDs())
			if status := s.expect(server.CaughtUp, 1); status.ForReview != 1 || carried != 1 {
				t.Fatalf("after %v, %d are for review, and %d are still carried", age, status.ForReview, carried)
			}
		}
	}
}

func TestAWriteInAHoldersFileIsKeptIfTheServerHasItsClonesUnderTheSameID(t *testing.T) {
	s, author := siteThatLostAPhone(t)
	s.plantAt(1, s.phones[1], author, author, "morphine")
	inFile := s.plantAt(2, s.phones[0], author, author, "ketamine")
	s.connect(s.phones[1:]...)
	s.run(10 * time.Second)
	var tally server.ReceivedWrites
	check(t, s.server.ReceiveCarried(s.phones[0].Key(), inFile, &tally))
	if tally.ForReview != 1 || len(s.server.ForReview()) != 1 {
		t.Errorf("the file gave %+v", tally)
	}
}

func TestACarriedWriteIsKeptThoughItsClonesHasTheSameIDAndTime(t *testing.T) {
	for _, role := range []roster.Role{roster.RoleCarer, roster.RoleHolder} {
		for _, drug := range []string{"ketamine", "morphine"} {
			s, author := siteThatLostAPhone(t)
			s.plant(s.phones[1], author, author, "morphine")
			s.connect(s.phones...)
			s.run(10 * time.Second)
			holder := s.phones[0]
			check(t, s.server.ChangeRole("phone-0", role))
			s.run(10 * time.Second)
			s.unplug(holder)
			s.plant(holder, author, author, drug)
			s.run(5 * time.Second)
			holder.Drain(s.now)
			if locked := holder.Carried().Items()[0].Locked; locked != (role == roster.RoleHolder) {
				t.Fatalf("a %s has it locked: %v", role, locked)
			}
			s.connect(holder)
			s.run(10 * time.Second)
			want := map[string]int{"ketamine": 1}[drug]
			if held, carried := s.server.Status().ForReview, len(holder.Carried().IDs()); held != want || carried != want {
				t.Errorf("a %s had %s: %d are for review, and it still carries %d", role, drug, held, carried)
			}
		}
	}
}

// The holder cannot tell which write of a range differs, so it offers them all.
func TestAHolderKeepsOnlyTheCarriedWriteThatDiffers(t *testing.T) {
	s, author := siteThatLostAPhone(t)
	carried := func(counter uint32, written int64) stretchstore.Arrival {
		e := event.Event{
			ID: event.ID{Phone: roster.IDOf(author.Key()), Boot: 1, Counter: counter}, Time: written, Kind: "dose",
			Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: []byte(`{}`),
		}
		chain := stretch.Sign(s.root.Key(), author, event.Hash{}, []event.Event{e})
		return stretchstore.Arrival{Packed: chain.Pack(), Chain: chain, Wall: s.now.Wall}
	}
	s.connect(s.phones...)
	s.run(10 * time.Second)
	s.receiveFromHolder(carried(1, 1).Packed, carried(2, 2).Packed)
	holder := s.phones[1].Carried()
	holder.Add(carried(2, 3), 1<<20)
	holder.Add(carried(1, 1), 1<<20)
	s.run(10 * time.Second)
	if held, kept := s.server.ForReview(), holder.IDs(); len(held) != 1 || held[0].Time != 3 || kept.Len() != 1 || kept[0].From != 2 {
		t.Errorf("%v are for review, and the holder keeps %v", held, kept)
	}
}
