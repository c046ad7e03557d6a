//go:build js

package browser

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall/js"
	"testing"

	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/storetest"
)

// These tests need a real IndexedDB. web/test/store.test.js runs them in Chromium.

const smallRecord = 1 << 10

func open(t *testing.T) *Store {
	s, err := OpenStore(t.Name(), smallRecord)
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

func openWithNoRoom(t *testing.T) *Store {
	setFull.Invoke(true)
	defer setFull.Invoke(false)
	return open(t)
}

func TestAStoreWithNoRoomOpensAndTakesOverWhenThereIsSome(t *testing.T) {
	first := open(t)
	first.Put("large", largeValue)
	storetest.Must(t, first.Sync())
	second := openWithNoRoom(t)
	storetest.Want(t, second, "large", largeValue)
	second.Put("key", []byte("second"))
	storetest.Must(t, second.Sync())
	first.Put("key", []byte("first"))
	if err := first.Sync(); !errors.Is(err, ErrTakenOver) {
		t.Errorf("the first opening synced with %v", err)
	}
	storetest.Want(t, open(t), "key", []byte("second"))
}

func TestAnOpeningWithNoRoomOverwritesNothingThatItHasNotRead(t *testing.T) {
	first := open(t)
	second := openWithNoRoom(t)
	first.Put("key", []byte("first"))
	storetest.Must(t, first.Sync())
	second.Put("key", []byte("second"))
	if err := second.Sync(); !errors.Is(err, ErrTakenOver) {
		t.Errorf("the second opening synced with %v", err)
	}
	storetest.Want(t, open(t), "key", []byte("first"))
}

func TestTransactionsAreStrict(t *testing.T) {
	if got := begin(open(t).db.db).Get("durability").String(); got != "strict" {
		t.Errorf("durability is %s", got)
	}
}

var largeValue = make([]byte, 2*smallRecord)

// stub makes the next so many calls of a method fail, in a way given as JavaScript.
func stub(t *testing.T, class, method string, times int, failure string) {
	restore := js.Global().Call("eval", fmt.Sprintf(`{
		let left = %d;
		const real = %[2]s.prototype.%[3]s;
		%[2]s.prototype.%[3]s = function (...args) { if (left > 0) { left--; %[4]s } return real.apply(this, args); };
		() => void (%[2]s.prototype.%[3]s = real);
	}`, times, class, method, failure))
	t.Cleanup(func() { restore.Invoke() })
}

func TestAClosedDatabaseIsOpenedAgain(t *testing.T) {
	s := open(t)
	s.Put("large", largeValue)
	storetest.Must(t, s.Sync())
	s.db.db.Call("close") // which fires no event
	s.Put("small", []byte("value"))
	storetest.Must(t, s.Sync())
	s.db.db.Call("close")
	stub(t, "IDBFactory", "open", 2, `const r = real.call(this, "no such store"); r.onupgradeneeded = (e) => { e.stopImmediatePropagation(); r.transaction.abort(); }; return r;`)
	storetest.Want(t, s, "large", largeValue)
	storetest.Want(t, open(t), "small", []byte("value"))
}

func TestAFailedReadIsNotDamage(t *testing.T) {
	s := open(t)
	s.Put("large", largeValue)
	storetest.Must(t, s.Sync())
	stub(t, "IDBObjectStore", "get", 2, `throw new DOMException("internal error", "UnknownError");`)
	if _, err := store.Read(s, "large"); !errors.Is(err, store.ErrUnreadable) || len(s.Damage()) > 0 {
		t.Errorf("got %v, and the damage %q", err, s.Damage())
	}
	storetest.Want(t, s, "large", largeValue)
}

func TestATransactionThatNeverEndsIsMadeAgain(t *testing.T) {
	s := open(t)
	stub(t, "IDBDatabase", "transaction", 1, `const tx = real.apply(this, args);
		tx.onabort = (e) => { e.stopImmediatePropagation(); this.dispatchEvent(new Event("close")); };
		queueMicrotask(() => tx.abort());
		return tx;`)
	s.Put("large", largeValue)
	storetest.Must(t, s.Sync())
	storetest.Want(t, open(t), "large", largeValue)
}

func TestOpeningAgainTakesNothingOver(t *testing.T) {
	first := open(t)
	first.db.db.Call("close")
	open(t)
	first.Put("key", []byte("first"))
	if err := first.Sync(); !errors.Is(err, ErrTakenOver) {
		t.Errorf("the first opening synced with %v", err)
	}
}

func TestAStoreGivesWayAndStaysGone(t *testing.T) {
	factory := js.Global().Get("indexedDB")
	for want, change := range map[error]func(name string) js.Value{
		ErrErased:    func(name string) js.Value { return factory.Call("deleteDatabase", name) },
		ErrTakenOver: func(name string) js.Value { return factory.Call("open", name, layoutVersion+1) },
	} {
		s, err := OpenStore(want.Error(), smallRecord)
		storetest.Must(t, err)
		request := change(want.Error())
		storetest.Must(t, await(signal{request, "success"}, signal{request, "blocked"}))
		s.Put("key", []byte("value"))
		if err := s.Sync(); !errors.Is(err, want) || s.Erased() != errors.Is(want, ErrErased) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAnExceptionCommitsNothing(t *testing.T) {
	s := open(t)
	s.Put("large", largeValue)
	stub(t, "IDBObjectStore", "put", 4, `if (this.name === "large") throw new DOMException("no memory", "DataCloneError");`)
	if s.Sync() == nil {
		t.Error("the sync succeeded")
	}
	if kept := open(t).List(); len(kept) > 0 {
		t.Errorf("the store has %v", kept)
	}
}

func TestDamageIsNeverReturned(t *testing.T) {
	s := open(t)
	s.Put("flipped", []byte("value"))
	s.Put("intact", []byte("value"))
	s.records["flipped"].array.SetIndex(0, 'V')
	storetest.Must(t, s.Sync())
	storetest.Must(t, s.db.commit(map[string]change{"00": {record: js.ValueOf([]any{"not a record"})}}))

	s = open(t)
	if _, err := s.Get("flipped"); !errors.Is(err, store.ErrDamaged) || len(s.Damage()) != 2 {
		t.Errorf("got %v, and the damage %q", err, s.Damage())
	}
	storetest.Want(t, s, "intact", []byte("value"))
}

func TestALargeRecordThatShrinksOrGoesLeavesNothingBehind(t *testing.T) {
	s := open(t)
	s.Put("before the opening", largeValue)
	storetest.Must(t, s.Sync())
	s = open(t)
	s.Put("shrinks", largeValue)
	s.Put("goes", largeValue)
	storetest.Must(t, s.Sync())
	s.Delete("before the opening")
	s.Put("shrinks", []byte("value"))
	s.Delete("goes")
	setFull.Invoke(true)
	_ = s.Sync() // it fails, and the next must still delete them
	setFull.Invoke(false)
	storetest.Must(t, s.Sync())
	count := s.db.db.Call("transaction", large).Call("objectStore", large).Call("count")
	storetest.Must(t, await(signal{count, "success"}, signal{count, "error"}))
	if left := count.Get("result").Int(); left != 0 {
		t.Errorf("%d large records are left", left)
	}
}
