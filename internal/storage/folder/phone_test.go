package folder

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"lifeboat/internal/storage/store/diskstore"
	"lifeboat/internal/storage/store/storetest"
)

type keysOnAFullDisk struct {
	KeyStore
	room atomic.Bool
}

func (k *keysOnAFullDisk) Save(key [32]byte) error {
	if !k.room.Load() {
		return errors.New("no space left on device")
	}
	return k.KeyStore.Save(key)
}

func TestAPhoneWithNoRoomForItsFirstKeyStartsAndStoresNothingUnderIt(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	plain, err := openFiles(filepath.Join(dir, phoneDir), diskstore.Options{})
	storetest.Must(t, err)
	plain.Put("old", []byte("a dose"))
	storetest.Must(t, plain.Close())

	keys := &keysOnAFullDisk{KeyStore: KeyFilesOf(dir)}
	st, err := OpenPhoneWith(keys, dir, diskstore.Options{})
	storetest.Must(t, err)
	st.Put("new", []byte("a note"))
	if value, err := st.Get("old"); string(value) != "a dose" || st.Sync() == nil {
		t.Fatalf("it reads %q, %v; or it has stored a record with no key", value, err)
	}
	keys.room.Store(true)
	for st.Sync() != nil {
		time.Sleep(10 * time.Millisecond)
	}
	storetest.Must(t, st.Close())
	st, err = OpenPhone(dir, diskstore.Options{})
	storetest.Must(t, err)
	if value, err := st.Get("new"); string(value) != "a note" {
		t.Errorf("with room again, it reads %q, %v", value, err)
	}
	storetest.Must(t, st.Close())
}
