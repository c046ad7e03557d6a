package cryptstore_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/cryptstore"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

func subject(disk *memstore.Store) storetest.Subject {
	return storetest.Subject{Store: cryptstore.New(disk, [32]byte{1}), SetFull: disk.SetFull, Crash: func(r *rand.Rand) storetest.Subject {
		disk.Crash(r)
		return subject(disk)
	}}
}

func TestContract(t *testing.T) {
	storetest.Store(t, func(*testing.T) storetest.Subject { return subject(memstore.New()) })
}

func TestOnlyTheSecretAndTheKeyOpenAValue(t *testing.T) {
	disk := memstore.New()
	st := cryptstore.New(disk, [32]byte{1})
	st.Put("a", []byte("penicillin"))
	sealed, _ := disk.Get("a")
	if bytes.Contains(sealed, []byte("penicillin")) {
		t.Error("the value is in the clear")
	}
	if _, err := cryptstore.New(disk, [32]byte{2}).Get("a"); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("another secret: %v", err)
	}
	disk.Put("moved", sealed)
	disk.Put("short", sealed[:10])
	disk.Put("a", append(bytes.Clone(sealed[:len(sealed)-1]), sealed[len(sealed)-1]^1))
	for key := range disk.List() {
		if _, err := st.Get(key); !errors.Is(err, store.ErrDamaged) {
			t.Errorf("%s: %v", key, err)
		}
	}
}
