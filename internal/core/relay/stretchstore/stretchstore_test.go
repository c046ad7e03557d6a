package stretchstore_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

const ample = 1 << 30

var secret, _ = trust.NewSecret(rand.NewChaCha8([32]byte{1}))

func arrival(phone event.PhoneID, previous event.Hash, from, to uint32, drug string) stretchstore.Arrival {
	var events []event.Event
	for n := from; n <= to; n++ {
		events = append(events, event.Event{
			ID: event.ID{Phone: phone, Boot: 9, Counter: n}, Kind: "dose",
			Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: fmt.Appendf(nil, `{"drug":%q,"mg":%d}`, drug, n),
		})
	}
	chain := stretch.Sign(trust.Key{}, secret, previous, events)
	return stretchstore.Arrival{Packed: chain.Pack(), Chain: chain}
}

// answer opens what the store would send a server.
func answer(t *testing.T, s *stretchstore.Store, ids stretch.Ranges) []stretch.Chain {
	t.Helper()
	m := s.Answer(ids, nil)
	chains := m.Bundle.Open(trust.Key{}, map[event.PhoneID]trust.Key{1: secret.Key()})
	if len(chains) != len(m.Bundle.Stretches) {
		t.Fatalf("%d of a bundle's %d stretches open", len(chains), len(m.Bundle.Stretches))
	}
	for _, st := range m.Stretches {
		chain, err := st.Open(trust.Key{}, secret.Key())
		if err != nil {
			t.Fatal(err)
		}
		chains = append(chains, chain)
	}
	return chains
}

// readBack names the writes that the store can give under their author's signature.
func readBack(t *testing.T, s *stretchstore.Store) (ids stretch.Ranges) {
	t.Helper()
	for chains := answer(t, s, s.IDs()); len(chains) > 0; chains = answer(t, s, s.IDs().Minus(ids)) {
		for _, chain := range chains {
			ids = ids.Union(stretch.Ranges{chain.IDs()})
		}
	}
	return ids
}

func TestWritesThatComeOneByOneAreJoined(t *testing.T) {
	if s := addOneByOne(t, false); s.Bytes()/1100 > 20 {
		t.Errorf("%d records take %d bytes for each write", len(s.Items()), s.Bytes()/1100)
	}
}

func TestAPowerCutWhileJoiningLosesNothing(t *testing.T) { addOneByOne(t, true) }

func addOneByOne(t *testing.T, powerCuts bool) *stretchstore.Store {
	dice := rand.New(rand.NewPCG(1, 1))
	disk := memstore.New()
	s := stretchstore.Open(disk)
	var head event.Hash
	for n := uint32(1); n <= 1100; {
		a := arrival(1, head, n, n, "morphine")
		if !s.Add(a, ample) {
			t.Fatal("declined")
		}
		if powerCuts && n%16 == 0 && dice.IntN(3) == 0 {
			disk.Crash(dice)
			if s = stretchstore.Open(disk); readBack(t, s).Len() < int(n)-1 {
				t.Fatalf("a power cut at write %d left %v", n, s.IDs())
			}
			continue
		}
		if err := disk.Sync(); err != nil {
			t.Fatal(err)
		}
		head = a.Chain.Head
		n++
	}
	if got := readBack(t, s); got.Len() != 1100 || s.Bytes() != stretchstore.Open(disk).Bytes() {
		t.Fatalf("it has %v in %d bytes, and %d when opened again", got, s.Bytes(), stretchstore.Open(disk).Bytes())
	}
	return s
}

func TestRivalsAreBothKeptAndSentTogether(t *testing.T) {
	s := stretchstore.Open(memstore.New())
	s.Add(arrival(1, event.Hash{}, 1, 5, "morphine"), ample)
	if before := s.Bytes(); !s.Add(arrival(1, event.Hash{}, 2, 3, "morphine"), 0) || s.Bytes() != before {
		t.Fatal("writes that it has already took room")
	}
	if s.Add(arrival(1, event.Hash{}, 2, 3, "ketamine"), 0) {
		t.Fatal("it vouched for different writes, with no room for them")
	}
	s.Add(arrival(1, event.Hash{}, 2, 3, "ketamine"), ample)
	if list := s.Listing(); list.Rivals.Len() != 2 || len(answer(t, s, list.Rivals)) != 2 {
		t.Fatalf("it lists %+v", list)
	}
}

func TestOneAuthorCannotFillTheStore(t *testing.T) {
	const limit = 10_000
	s := stretchstore.Open(memstore.New())
	for n := uint32(1); s.Add(arrival(1, event.Hash{}, n, n, "junk"), limit); n += 2 {
		if s.Bytes() > limit/2 {
			t.Fatal("it has over half")
		}
	}
	if !s.Add(arrival(2, event.Hash{}, 1, 9, "morphine"), limit) {
		t.Fatal("another author was declined")
	}
}

func TestAStretchGoesOnlyWhenAllOfItIsReleased(t *testing.T) {
	s := stretchstore.Open(memstore.New())
	s.Add(arrival(1, event.Hash{}, 1, 3, "morphine"), ample)
	s.Add(arrival(1, event.Hash{}, 4, 6, "morphine"), ample)
	s.Drop(stretchstore.Release{First: stretch.Ranges{{Phone: 1, Boot: 9, From: 1, To: 5}}})
	if got := readBack(t, s); len(got) != 1 || got[0].From != 4 || got[0].To != 6 {
		t.Fatalf("it has %v", got)
	}
}

func TestADamagedStretchIsNotVouchedForAgain(t *testing.T) {
	disk := memstore.New()
	s := stretchstore.Open(disk)
	a := arrival(1, event.Hash{}, 1, 3, "morphine")
	s.Add(a, ample)
	if err := disk.Sync(); err != nil {
		t.Fatal(err)
	}
	disk.Corrupt(rand.New(rand.NewPCG(1, 1)), 1)
	if !s.Add(a, ample) || s.TakeDamaged() != 3 || readBack(t, s).Len() != 3 {
		t.Fatal("the second offer did not mend it")
	}
}

// An author that has been out of reach sends its newest writes first, so each visit leaves chains that do not meet.
func TestWritesOfBrokenChainsAreJoined(t *testing.T) {
	s := stretchstore.Open(memstore.New())
	for from := uint32(1); from < 3000; from += 100 {
		s.Add(arrival(1, event.Hash{}, from+68, from+99, "morphine"), ample)
		s.Add(arrival(1, event.Hash{}, from, from+67, "morphine"), ample)
	}
	if got := readBack(t, s); got.Len() != 3000 || len(s.Items()) > 10 {
		t.Fatalf("it has %v in %d records", got, len(s.Items()))
	}
}

func TestAJoinedStretchIsAsOldAsItsOldestWrite(t *testing.T) {
	s := stretchstore.Open(memstore.New())
	for n := uint32(1); n <= 16; n++ {
		a := arrival(1, event.Hash{}, n, n, "morphine")
		a.Wall, a.Term = int64(1000+n), event.Term(10+n)
		s.Add(a, ample)
	}
	if items := s.Items(); len(items) != 1 || items[0].Taken != 1001 || items[0].Term != 11 {
		t.Fatalf("it has %+v", items)
	}
}
