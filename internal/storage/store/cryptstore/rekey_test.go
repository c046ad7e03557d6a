package cryptstore_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"strings"
	"testing"

	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/cryptstore"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

func openUnderNewKey(t *testing.T, inner store.Store, earlier ...[32]byte) *cryptstore.Disk {
	disk, err := cryptstore.Open(inner, [32]byte{2}, earlier...)
	storetest.Must(t, err)
	return disk
}

func noPurge(context.Context) error { return nil }

func TestAChangeOfKeySurvivesAPowerCutAtEveryStep(t *testing.T) {
	value := func(key string) []byte { return bytes.Repeat([]byte(key), 400_000) }
	keys := []string{"a", "b", "c", "d"}
	for steps, finished := 0, false; !finished; steps++ {
		for seed := range uint64(4) {
			inner := memstore.New()
			for _, key := range keys {
				openDisk(inner).Put(key, value(key))
			}
			storetest.Must(t, inner.Sync())
			dying := &dyingStore{inner, steps}
			finished = openUnderNewKey(t, dying, [32]byte{1}).Rekey(t.Context(), noPurge) == nil && dying.stepsLeft > 0
			inner.Crash(rand.New(rand.NewPCG(seed, 0)))

			disk := openUnderNewKey(t, inner, [32]byte{1})
			for _, key := range keys {
				storetest.Want(t, disk, key, value(key))
			}
			storetest.Must(t, disk.Rekey(t.Context(), noPurge))
			for _, key := range keys {
				storetest.Want(t, openUnderNewKey(t, inner), key, value(key))
			}
			if disk = openUnderNewKey(t, inner, [32]byte{1}); disk.Rekeying() || len(disk.List()) != len(keys) {
				t.Fatalf("after %d steps, it is unfinished or lists %v", steps, disk.List())
			}
		}
	}
}

// An interruptedStore calls a function just after each read.
type interruptedStore struct {
	*memstore.Store
	afterGet func(key string)
}

func (s *interruptedStore) Get(key string) ([]byte, error) {
	defer s.afterGet(key)
	return s.Store.Get(key)
}

func TestAChangeOfKeyUndoesNothingThatIsDoneMeanwhile(t *testing.T) {
	inner := &interruptedStore{memstore.New(), func(string) {}}
	openDisk(inner).Put("replaced", []byte("old"))
	openDisk(inner).Put("deleted", []byte("old"))
	disk := openUnderNewKey(t, inner, [32]byte{1})
	inner.afterGet = func(key string) {
		if strings.HasSuffix(key, "replaced") {
			disk.Put("replaced", []byte("new"))
		} else {
			disk.Delete("deleted")
		}
	}
	storetest.Must(t, disk.Rekey(t.Context(), noPurge))
	inner.afterGet = func(string) {}
	storetest.Want(t, disk, "replaced", []byte("new"))
	if len(disk.List()) != 1 {
		t.Errorf("the store lists %v", disk.List())
	}
}
