package cryptstore_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/cryptstore"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

func openDisk(inner store.Store) *cryptstore.Disk {
	disk, err := cryptstore.Open(inner, [32]byte{1})
	if err != nil {
		panic(err)
	}
	return disk
}

func diskSubject(inner *memstore.Store) storetest.Subject {
	return storetest.Subject{Store: openDisk(inner), SetFull: inner.SetFull, Crash: func(r *rand.Rand) storetest.Subject {
		inner.Crash(r)
		return diskSubject(inner)
	}}
}

func TestDiskContract(t *testing.T) {
	storetest.Store(t, func(*testing.T) storetest.Subject { return diskSubject(memstore.New()) })
}

func TestAWrongKeyIsNotTakenForDamage(t *testing.T) {
	inner := memstore.New()
	openDisk(inner).Put("a", []byte("penicillin"))
	if _, err := cryptstore.Open(inner, [32]byte{2}); !errors.Is(err, cryptstore.ErrWrongKey) {
		t.Errorf("got %v", err)
	}
}

// A dyingStore loses power at one of its steps: that change, and all that follow, never happen.
type dyingStore struct {
	*memstore.Store
	stepsLeft int
}

func (s *dyingStore) alive() bool {
	s.stepsLeft--
	return s.stepsLeft >= 0
}

func (s *dyingStore) Put(key string, value []byte) {
	if s.alive() {
		s.Store.Put(key, value)
	}
}

func (s *dyingStore) Delete(key string) {
	if s.alive() {
		s.Store.Delete(key)
	}
}

func (s *dyingStore) Sync() error {
	if s.alive() {
		return s.Store.Sync()
	}
	return errors.New("the power is cut")
}

func TestAnUpgradeSurvivesAPowerCutAtEveryStep(t *testing.T) {
	value := func(key string) []byte { return bytes.Repeat([]byte(key+" is allergic. "), 30_000) }
	kept := []string{"a", "b", "c", "d", "e"}
	for steps, finished := 0, false; !finished; steps++ {
		for seed := range uint64(8) {
			inner := memstore.New()
			for _, key := range append(kept, "replaced") {
				inner.Put(key, value(key))
			}
			storetest.Must(t, inner.Sync())
			purged := false
			dying := &dyingStore{inner, steps}
			disk := openDisk(dying)
			disk.Put("replaced", []byte("new"))
			confirmed := disk.Sync() == nil
			finished = disk.Upgrade(t.Context(), func(context.Context) error {
				err := dying.Sync()
				purged = err == nil
				return err
			}) == nil && dying.stepsLeft > 0
			inner.Crash(rand.New(rand.NewPCG(seed, 0)))

			disk = openDisk(inner)
			for range 2 { // before and after the second attempt
				for _, key := range kept {
					storetest.Want(t, disk, key, value(key))
				}
				if got, _ := disk.Get("replaced"); string(got) != "new" && (confirmed || !bytes.Equal(got, value("replaced"))) {
					t.Fatalf("after %d steps, the replaced record is %.20q", steps, got)
				}
				storetest.Must(t, disk.Upgrade(t.Context(), func(context.Context) error { purged = true; return nil }))
			}
			for key := range inner.List() {
				if stored, _ := inner.Get(key); bytes.Contains(stored, []byte("allergic")) {
					t.Fatalf("after %d steps, %q stayed readable", steps, key)
				}
			}
			if !purged || len(disk.List()) != len(kept)+1 {
				t.Fatalf("after %d steps, purged is %v and the store lists %v", steps, purged, disk.List())
			}
		}
	}
}
