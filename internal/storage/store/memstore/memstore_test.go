package memstore_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

func subject(s *memstore.Store) storetest.Subject {
	return storetest.Subject{Store: s, SetFull: s.SetFull, Crash: func(r *rand.Rand) storetest.Subject {
		s.Crash(r)
		return subject(s)
	}}
}

func TestContract(t *testing.T) {
	storetest.Store(t, func(*testing.T) storetest.Subject { return subject(memstore.New()) })
	fileCache := memstore.NewFileCache()
	storetest.FileCache(t, fileCache, fileCache.SetFull)
}

func TestCrashesReachEveryOutcomeAndReplay(t *testing.T) {
	s := memstore.New()
	s.Put("deleted", nil)
	s.Delete("deleted")
	storetest.Must(t, s.Sync())
	s.Put("a", nil)
	s.Put("b", nil)
	outcomes := map[string]bool{}
	for seed := range uint64(300) {
		first, second := s.Clone(), s.Clone()
		first.Crash(rand.New(rand.NewPCG(seed, 0)))
		second.Crash(rand.New(rand.NewPCG(seed, 0)))
		if !maps.Equal(first.List(), second.List()) {
			t.Fatalf("seed %d does not replay", seed)
		}
		outcomes[fmt.Sprint(first.List())] = true
	}
	if len(outcomes) != 6 { // b never outlives a
		t.Errorf("got only %v", outcomes)
	}
}

func TestDamageShowsOnReadAndAfterACrash(t *testing.T) {
	s, r := memstore.New(), rand.New(rand.NewPCG(1, 0))
	s.Put("a", []byte("1"))
	storetest.Must(t, s.Sync())
	s.Corrupt(r, 1)
	if _, err := s.Get("a"); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("got %v", err)
	}
	if s.Crash(r); len(s.List()) != 0 || len(s.Damage()) != 1 {
		t.Errorf("after a crash: %v, %q", s.List(), s.Damage())
	}
}
