//go:build js

package browser

import (
	"errors"
	"math/rand/v2"
	"syscall/js"
	"testing"

	"lifeboat/internal/store"
	"lifeboat/internal/store/storetest"
)

// These tests need a real IndexedDB. web/test/store.test.js runs them in Chromium.

func open(t *testing.T) *Store {
	s, err := OpenStore(t.Name())
	storetest.Must(t, err)
	return s
}

// setFull makes every transaction that puts a record abort, as one that passes the browser's quota does.
var setFull = js.Global().Call("eval", `{
	const put = IDBObjectStore.prototype.put;
	(full) => void (IDBObjectStore.prototype.put = function (...args) {
		const request = put.apply(this, args);
		if (full) request.onsuccess = () => this.transaction.abort();
		return request;
	});
}`)

func subject(t *testing.T) storetest.Subject {
	return storetest.Subject{
		Store:   open(t),
		Crash:   func(*rand.Rand) storetest.Subject { return subject(t) },
		SetFull: func(full bool) { setFull.Invoke(full) },
	}
}

func TestContract(t *testing.T) { storetest.Store(t, subject) }

func TestOnlyTheLatestOpeningWrites(t *testing.T) {
	first, second := open(t), open(t)
	second.Put("key", []byte("second"))
	storetest.Must(t, second.Sync())
	first.Put("key", []byte("first"))
	if err := first.Sync(); !errors.Is(err, ErrTakenOver) {
		t.Errorf("the first opening synced with %v", err)
	}
	storetest.Want(t, open(t), "key", []byte("second"))
}

func TestTransactionsAreStrict(t *testing.T) {
	if got := open(t).db.begin().Get("durability").String(); got != "strict" {
		t.Errorf("durability is %s", got)
	}
}

func TestDamageIsNeverReturned(t *testing.T) {
	s := open(t)
	s.Put("flipped", []byte("value"))
	s.Put("intact", []byte("value"))
	s.records["flipped"].array.SetIndex(0, 'V')
	storetest.Must(t, s.Sync())
	storetest.Must(t, s.db.commit(map[string]js.Value{"00": js.ValueOf([]any{"not a record"})}))

	s = open(t)
	if _, err := s.Get("flipped"); !errors.Is(err, store.ErrDamaged) || len(s.Damage()) != 2 {
		t.Errorf("got %v, and the damage %q", err, s.Damage())
	}
	storetest.Want(t, s, "intact", []byte("value"))
}
