package stretchstore_test

import (
	"encoding/base64"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func TestSpreadCopiesGiveWayToFirstCopiesTheOldestFirst(t *testing.T) {
	const limit = 4000
	disk := memstore.New()
	s := stretchstore.Open(disk)
	author := event.PhoneID(1)
	for ; ; author++ {
		a := arrival(author, event.Hash{}, 1, 1, "morphine")
		if a.Wall = int64(author); s.AddSpread(a, limit, nil) != nil {
			break
		}
	}
	first := arrival(99, event.Hash{}, 1, 1, "morphine")
	if !s.Add(first, limit) {
		t.Fatal("spread copies kept out a first copy")
	}
	s.Shed(limit)
	if s.AllBytes() > limit || len(s.IDs().Of(1)) > 0 || len(s.IDs().Of(author-1)) == 0 || len(s.Forgone().Of(1)) == 0 {
		t.Errorf("it carries %v in %d bytes", s.IDs(), s.AllBytes())
	}
	s.Shed(0)
	if ids := stretchstore.Open(disk).IDs(); !slices.Equal(ids, stretch.Ranges{first.Chain.IDs()}) {
		t.Errorf("with no room it carries %v", ids)
	}
}

func TestLargeBodiesTakeNoRoomFromOtherSpreadCopies(t *testing.T) {
	const limit = 40_000
	random := rand.NewChaCha8([32]byte{3})
	recordsBeside := func(pictures int) int {
		s := stretchstore.Open(memstore.New())
		for n := range pictures {
			noise := make([]byte, 6200)
			must(random.Read(noise))
			must(0, s.AddSpread(arrival(event.PhoneID(1+n), event.Hash{}, 1, 1, base64.StdEncoding.EncodeToString(noise)), limit, nil))
		}
		if len(s.Apart()) != pictures || len(s.Passable()) > 0 {
			t.Fatalf("of %d large bodies, %d go apart", pictures, len(s.Apart()))
		}
		records := 0
		for s.AddSpread(arrival(event.PhoneID(1+records%4), event.Hash{}, uint32(3+2*records), uint32(3+2*records), "morphine"), limit, nil) == nil {
			if records++; s.AllBytes() > limit {
				t.Fatalf("it carries %d bytes", s.AllBytes())
			}
		}
		return records
	}
	if with, without := recordsBeside(4), recordsBeside(0); with != without {
		t.Errorf("it takes %d records beside large bodies, and %d with none", with, without)
	}
}

func TestOneAuthorsSpreadCopiesLeaveRoomForOthers(t *testing.T) {
	const limit = 4000
	s := stretchstore.Open(memstore.New())
	var err error
	for n := uint32(1); err == nil; n += 2 {
		err = s.AddSpread(arrival(1, event.Hash{}, n, n, "morphine"), limit, nil)
	}
	if !errors.Is(err, stretchstore.ErrAuthorsPart) || s.AddSpread(arrival(2, event.Hash{}, 1, 1, "morphine"), limit, nil) != nil {
		t.Errorf("one author has %d bytes of %d, and then: %v", s.AllBytes(), limit, err)
	}
}

func TestASpreadCopyIsNoGroundToVouch(t *testing.T) {
	s := stretchstore.Open(memstore.New())
	a := arrival(1, event.Hash{}, 1, 3, "morphine")
	must(0, s.AddSpread(a, ample, nil))
	if s.Add(a, 1) || len(s.Recognises(s.IDs())) > 0 {
		t.Fatal("it vouched for a copy that it may shed")
	}
	if !s.Add(a, ample) || len(s.Items()) != 1 || s.Items()[0].Spread || len(s.Listing().Spread) > 0 {
		t.Fatalf("as a first copy it is %+v", s.Items())
	}
}

func TestEachKindOfCopyHasItsOwnRelease(t *testing.T) {
	disk := memstore.New()
	s := stretchstore.Open(disk)
	s.Add(arrival(1, event.Hash{}, 1, 3, "morphine"), ample)
	must(0, s.AddSpread(arrival(1, event.Hash{}, 4, 6, "morphine"), ample, nil))
	s = stretchstore.Open(disk)
	all := s.IDs()
	if s.Drop(stretchstore.Release{First: all}); s.IDs().Len() != 3 || len(s.FirstIDs()) > 0 {
		t.Fatalf("it carries %v", s.IDs())
	}
	if s.Drop(stretchstore.Release{Spread: all}); len(s.Items()) > 0 {
		t.Fatalf("it carries %v", s.IDs())
	}
}

// A month of one author's writes, which come one at a time, a quarter of an hour apart and for half of each day.
func TestAMonthOfCopiesTakesLittleRoomWhetherOrNotTheyAreLockedOnArrival(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	for _, onArrival := range []bool{false, true} {
		hub, holder := stretchstore.Open(memstore.New()), stretchstore.Open(memstore.New())
		var head event.Hash
		var counter uint32
		for at := time.Duration(0); at < 30*24*time.Hour; at += 15 * time.Minute {
			wall := at.Milliseconds()
			hub.LockOld(wall, stretchstore.Openers{Handover: [32]byte{9}}, random)
			holder.LockOld(wall, stretchstore.Openers{Handover: [32]byte{9}}, random)
			if at%(24*time.Hour) >= 12*time.Hour {
				continue
			}
			counter++
			a := arrival(1, head, counter, counter, "morphine")
			a.Wall, head = wall, a.Chain.Head
			hub.Add(a, ample)
			var lock *stretchstore.Lock
			if onArrival {
				lock, _ = stretchstore.NewLock(stretchstore.Openers{Handover: [32]byte{9}}, random)
			}
			must(0, holder.AddSpread(a, ample, lock))
			if again := holder.Unjoined(); len(again) > 0 {
				a.Chain = passed(hub, again)
				a.Packed, a.Author = a.Chain.Pack(), secret.Key()
				must(0, holder.AddSpread(a, ample, lock))
			}
		}
		if each := holder.AllBytes() / int64(counter); holder.IDs().Len() != int(counter) || each > 100 {
			t.Errorf("locked on arrival: %v; %d of %d writes take %d bytes each", onArrival, holder.IDs().Len(), counter, each)
		}
	}
}

// passed is some consecutive writes in one chain.
func passed(s *stretchstore.Store, ids stretch.Ranges) stretch.Chain {
	var chains []stretch.Chain
	s.Pass(ids, func(c stretch.Chain) bool {
		chains = append(chains, c)
		return true
	})
	slices.SortFunc(chains, func(a, b stretch.Chain) int { return a.Events[0].ID.Compare(b.Events[0].ID) })
	for _, next := range chains[1:] {
		chains[0].Join(next)
	}
	return chains[0]
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
