package atomicstore_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/atomicstore"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

func subject(beneath *memstore.Store) storetest.Subject {
	return storetest.Subject{Store: mustOpen(beneath), SetFull: beneath.SetFull, Crash: func(r *rand.Rand) storetest.Subject {
		beneath.Crash(r)
		return subject(beneath)
	}}
}

func TestContract(t *testing.T) {
	storetest.Store(t, func(*testing.T) storetest.Subject { return subject(memstore.New()) })
}

func TestACrashLeavesExactlyTheLastSyncAndNoStraySlots(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	beneath := memstore.New()
	st := mustOpen(beneath)
	synced := map[string][]byte{}
	for range 3000 {
		switch key := string([]byte{0xff, byte(r.IntN(8))}); r.IntN(8) {
		case 0:
			storetest.Must(t, st.Sync())
			synced, _ = storetest.Contents(st)
		case 1:
			beneath.Crash(r)
			st = mustOpen(beneath)
			if got, err := storetest.Contents(st); err != nil || !maps.EqualFunc(got, synced, bytes.Equal) {
				t.Fatalf("after a crash the store has %x (%v), and the last sync had %x", got, err, synced)
			}
			if slots := len(beneath.List()) - 1; slots != len(synced) {
				t.Fatalf("%d slots are kept for %d keys", slots, len(synced))
			}
		case 2, 3:
			st.Delete(key)
		default:
			st.Put(key, storetest.Bytes(r, 8))
		}
	}
}

type purgeCounter struct {
	*memstore.Store
	purges int
}

func (c *purgeCounter) Purge() { c.purges++ }

func TestEachRoundOfDeletionsIsPurgedOnce(t *testing.T) {
	beneath := &purgeCounter{Store: memstore.New()}
	st := mustOpen(beneath)
	for round := 1; round <= 3; round++ {
		st.Put("chart", []byte("private"))
		st.Delete("chart")
		storetest.Must(t, st.SyncAndPurge())
		storetest.Must(t, st.SyncAndPurge())
		if beneath.purges != round {
			t.Fatalf("%d purges after %d rounds", beneath.purges, round)
		}
	}
}

func mustOpen(beneath store.Store) *atomicstore.Store {
	st, err := atomicstore.Open(beneath)
	if err != nil {
		panic(err)
	}
	return st
}

func TestAFailedReadAtOpeningDeletesNothing(t *testing.T) {
	beneath := memstore.New()
	st := mustOpen(beneath)
	st.Put("chart", []byte("penicillin"))
	storetest.Must(t, st.Sync())
	beneath.FailReads(func(string) bool { return true })
	if _, err := atomicstore.Open(beneath); err == nil {
		t.Error("it opened without its index")
	}
	beneath.FailReads(nil)
	if value, err := mustOpen(beneath).Get("chart"); string(value) != "penicillin" {
		t.Errorf("afterwards it gives %q, %v", value, err)
	}
}
