// Package storetest holds the one suite that every store and every file cache must pass.
package storetest

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"lifeboat/internal/storage/store"
)

// A Subject is a store under test, with the means to fail it.
type Subject struct {
	store.Store
	// Crash cuts the power, and opens the store again.
	Crash func(r *rand.Rand) Subject
	// SetFull fills or frees the disk.
	SetFull func(full bool)
}

// Store checks the contract of store.Store. Each call of open gives an empty store.
func Store(t *testing.T, open func(t *testing.T) Subject) {
	for name, test := range map[string]func(*testing.T, Subject){
		"any key and value": anyKeyAndValue,
		"full disk":         fullDisk,
		"random crashes":    randomCrashes,
		"concurrent use":    concurrentUse,
	} {
		t.Run(name, func(t *testing.T) { test(t, open(t)) })
	}
}

// Must fails the test on an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Want fails the test unless a key holds the value.
func Want(t testing.TB, st store.Store, key string, want []byte) {
	t.Helper()
	if got, err := st.Get(key); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%.40q: got %.24q, %v; want %.24q", key, got, err, want)
	}
}

func anyKeyAndValue(t *testing.T, s Subject) {
	r := rand.New(rand.NewPCG(1, 1))
	values := map[string][]byte{
		"": []byte("no key"), "empty": nil, "../\x00\xff/": {0}, strings.Repeat("k", 254): Bytes(r, 3<<20),
	}
	for key, value := range values {
		s.Put(key, value)
	}
	s.Delete("never put")
	Must(t, s.Sync())
	s = s.Crash(r)
	for key, value := range values {
		Want(t, s, key, value)
	}
	if _, err := s.Get("never put"); !errors.Is(err, store.ErrMissing) || len(s.List()) != len(values) {
		t.Errorf("got %v and %d keys", err, len(s.List()))
	}
}

func fullDisk(t *testing.T, s Subject) {
	s.Put("old", []byte("1"))
	Must(t, s.Sync())
	s.SetFull(true)
	Must(t, s.Sync())
	s.Put("new", []byte("2"))
	for range 3 {
		if s.Sync() == nil {
			t.Fatal("Sync succeeded on a full disk")
		}
		Want(t, s, "new", []byte("2"))
	}
	s.SetFull(false)
	Must(t, s.Sync())
	s = s.Crash(rand.New(rand.NewPCG(1, 2)))
	Want(t, s, "old", []byte("1"))
	Want(t, s, "new", []byte("2"))
}

func randomCrashes(t *testing.T, s Subject) {
	r := rand.New(rand.NewPCG(1, 3))
	m := &Model{Keys: 40, MaxValue: 2000}
	for range 40 {
		for range r.IntN(100) {
			m.Change(s, r)
			if r.IntN(8) == 0 {
				Must(t, m.Sync(s))
			}
		}
		Must(t, m.Check(s))
		s = s.Crash(r)
		Must(t, m.Recover(s))
		if damage := s.Damage(); len(damage) > 0 {
			t.Fatalf("a crash was taken for damage: %q", damage)
		}
	}
}

func concurrentUse(t *testing.T, s Subject) {
	const workers, rounds = 6, 60
	value := func(round int) []byte { return bytes.Repeat([]byte{byte(round)}, 10*round) }
	var wg sync.WaitGroup
	for w := range workers {
		wg.Go(func() {
			for round := range rounds {
				s.Put(fmt.Sprint(w), value(round))
				s.Put(fmt.Sprint(w, "passing"), value(round))
				if err := s.Sync(); err != nil || len(s.List()) == 0 {
					t.Errorf("Sync: %v", err)
				}
				Want(t, s, fmt.Sprint(w), value(round))
				s.Delete(fmt.Sprint(w, "passing"))
			}
		})
	}
	wg.Wait()
	s = s.Crash(rand.New(rand.NewPCG(1, 4)))
	for w := range workers {
		Want(t, s, fmt.Sprint(w), value(rounds-1))
	}
}
