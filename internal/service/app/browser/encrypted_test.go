//go:build js

package browser

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall/js"
	"testing"
	"time"

	"lifeboat/internal/storage/store/storetest"
)

var secretNote = []byte("a note that no thief may read")

func openEncrypted(t *testing.T) *Encrypted {
	e, err := OpenEncrypted(t.Name(), smallRecord, false)
	storetest.Must(t, err)
	return e
}

func withSecretNote(t *testing.T) *Encrypted {
	e := openEncrypted(t)
	e.Put("note", secretNote)
	storetest.Must(t, e.Sync())
	return e
}

func spoilRow(t *testing.T, e *Encrypted, name string) {
	tx := begin(e.inner.db.db)
	tx.Call("objectStore", owners).Call("put", map[string]any{"wrapped": "noise"}, name)
	storetest.Must(t, finish(tx))
}

func encryptedSubject(t *testing.T) storetest.Subject {
	return storetest.Subject{
		Store:   openEncrypted(t),
		Crash:   func(*rand.Rand) storetest.Subject { return encryptedSubject(t) },
		SetFull: func(full bool) { setFull.Invoke(full) },
	}
}

func TestEncryptedContract(t *testing.T) { storetest.Store(t, encryptedSubject) }

func TestAnEarlierReleasesRecordsAreEncryptedUnderAKeyThatCannotBeExported(t *testing.T) {
	old := open(t)
	old.Put("note", secretNote)
	storetest.Must(t, old.Sync())
	e := openEncrypted(t)
	storetest.Want(t, e, "note", secretNote)
	for e.inner.List()["note"] > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	storetest.Must(t, e.Sync())
	beneath := open(t)
	for key := range beneath.List() {
		if value, _ := beneath.Get(key); bytes.Contains(value, secretNote) {
			t.Errorf("%q is readable", key)
		}
	}
	row, err := beneath.db.readRow(owners, keyRows[0])
	storetest.Must(t, err)
	if _, err := settle(js.Global().Get("crypto").Get("subtle").Call("exportKey", "raw", row.Get("wrapper"))); err == nil {
		t.Error("the wrapping key was exported")
	}
	storetest.Want(t, openEncrypted(t), "note", secretNote)
}

func TestOneCopyOfTheKeyMendsTheOtherAndWithNeitherNothingIsDeleted(t *testing.T) {
	e := withSecretNote(t)
	for _, name := range keyRows {
		spoilRow(t, e, name)
		e = openEncrypted(t)
		storetest.Want(t, e, "note", secretNote)
		e.Put("other", nil)
		storetest.Must(t, e.Sync())
	}
	for _, name := range append(slices.Clone(keyRows), keyFileRow) {
		spoilRow(t, e, name)
	}
	if _, err := OpenEncrypted(t.Name(), smallRecord, false); !errors.Is(err, ErrNoKey) || len(open(t).List()) != 2 {
		t.Errorf("with no key, opening gave %v and left %v", err, open(t).List())
	}
	if cache, err := OpenEncrypted(t.Name(), smallRecord, true); err != nil || len(cache.List()) > 0 {
		t.Errorf("a cache with no key did not start afresh: %v", err)
	}
}

func TestShreddingChangesTheKeyAndLosesNothingEvenWithNoRoom(t *testing.T) {
	e := withSecretNote(t)
	first, _, _ := e.inner.db.readKey()
	setFull.Invoke(true)
	err := e.Shred()
	setFull.Invoke(false)
	if err == nil {
		t.Error("shredding succeeded with no room")
	}
	e = openEncrypted(t)
	storetest.Want(t, e, "note", secretNote)
	storetest.Must(t, e.Shred())
	e = openEncrypted(t)
	storetest.Want(t, e, "note", secretNote)
	if second, _, err := e.inner.db.readKey(); err != nil || first == second {
		t.Errorf("the key is still the first: %v", err)
	}
}

func spoilLargeRows(t *testing.T, e *Encrypted) {
	for _, name := range keyRows {
		spoilRow(t, e, name)
	}
}

func removeKeyFile(t *testing.T, e *Encrypted) {
	_, err := promised(keyFolder(), "removeEntry", e.inner.db.keyFileName())
	storetest.Must(t, err)
}

func TestTheKeyOutlivesItsLargeRowsOrItsFile(t *testing.T) {
	e := withSecretNote(t)
	for _, lose := range []func(*testing.T, *Encrypted){spoilLargeRows, removeKeyFile, spoilLargeRows} {
		lose(t, e)
		e = openEncrypted(t)
		storetest.Want(t, e, "note", secretNote)
	}
}

func TestAnOpenStoreWritesItsKeyAgainWhenEveryCopyHasGone(t *testing.T) {
	e := withSecretNote(t)
	spoilLargeRows(t, e)
	removeKeyFile(t, e)
	storetest.Must(t, e.MendKey())
	storetest.Want(t, openEncrypted(t), "note", secretNote)
}

// Release 0.8.0 kept no third copy.
func TestAFullStoreThatLacksACopyOfItsKeyCanStillDelete(t *testing.T) {
	e := withSecretNote(t)
	removeKeyFile(t, e)
	setFull.Invoke(true)
	defer setFull.Invoke(false)
	if e.MendKey() == nil {
		t.Error("the key was written with no room")
	}
	e.Delete("note")
	storetest.Must(t, e.Sync())
}

func TestAStoreKnowsThatItHasBeenTakenOverWithoutWriting(t *testing.T) {
	first := withSecretNote(t)
	if first.TakenOver() {
		t.Error("the only opening says that it has been taken over")
	}
	if second := openEncrypted(t); !first.TakenOver() || second.TakenOver() {
		t.Errorf("taken over: the first %v, and the second %v", first.TakenOver(), second.TakenOver())
	}
}
