//go:build js

package browser

import (
	"crypto/rand"
	"errors"
	"syscall/js"
)

// keyRows are the rows of the owners table that hold a store's key. There are two, so that one damaged sector does not
// cost a whole phone. A third copy is kept elsewhere: see keyFileRow.
var keyRows = []string{"key-a", "key-b"}

// keyPadding makes a row large enough for the browser to keep it in a file of its own, which it removes when the row is
// replaced or deleted. A small row would linger in the database's shared files, as deleted records do.
const keyPadding = 70_000

// ErrNoKey means that every copy of a store's key is known to be gone.
var ErrNoKey = errors.New("the key of this phone's records is missing or damaged")

// wrapKey makes a row that has a store's key, encrypted under a new WebCrypto key that no script can export.
// The engine needs the bytes of the first, because it reads and writes without waiting, and WebCrypto cannot.
func wrapKey(key [32]byte) (row js.Value, err error) {
	defer catch(&err)
	subtle := js.Global().Get("crypto").Get("subtle")
	wrapper, err := settle(subtle.Call("generateKey", map[string]any{"name": "AES-GCM", "length": 256}, false, []any{"encrypt", "decrypt"}))
	if err != nil {
		return row, err
	}
	algorithm := map[string]any{"name": "AES-GCM", "iv": randomArray(12)}
	wrapped, err := settle(subtle.Call("encrypt", algorithm, wrapper, toArray(key[:])))
	if err != nil {
		return row, err
	}
	return js.ValueOf(map[string]any{"wrapper": wrapper, "algorithm": algorithm, "wrapped": wrapped, "padding": randomArray(keyPadding)}), nil
}

// readKey gives the key from any copy that is sound, and says whether every copy is. It fails with ErrNoKey only if
// every copy is known to be missing or damaged.
func (d *database) readKey() (key [32]byte, allSound bool, err error) {
	copies, sound := 0, 0
	err = ErrNoKey
	try := func(row js.Value, errRead error) {
		copies++
		if errRead != nil {
			err = errRead
		} else if found, errUnwrap := unwrapKey(row); errUnwrap == nil {
			key = found
			sound++
		}
	}
	for _, name := range keyRows {
		try(d.readRow(owners, name))
	}
	if folder := keyFolder(); !folder.IsUndefined() {
		try(d.readKeyFile(folder))
	}
	if sound == 0 {
		return key, false, err
	}
	return key, sound == copies, nil
}

// MendKey writes a store's key again if any copy of it has gone. On failure it may be called again later.
func (e *Encrypted) MendKey() error {
	d := e.inner.db
	_, allSound, errRead := d.readKey()
	if allSound {
		return nil
	}
	e.inner.syncing.Lock()
	defer e.inner.syncing.Unlock()
	if !d.newKey.IsUndefined() {
		return nil // the next commit writes every copy
	}
	row, err := wrapKey(e.key)
	if err != nil {
		return err
	}
	d.newKey = row
	err = d.commit(nil)
	if errRead == nil { // a copy is left, so a full disk must still take deletions. With none, no record goes without its key.
		d.newKey = js.Undefined()
	}
	return err
}

func unwrapKey(row js.Value) (key [32]byte, err error) {
	defer catch(&err)
	if row.Type() != js.TypeObject {
		return key, ErrNoKey
	}
	subtle := js.Global().Get("crypto").Get("subtle")
	buffer, err := settle(subtle.Call("decrypt", row.Get("algorithm"), row.Get("wrapper"), row.Get("wrapped")))
	if err == nil {
		js.CopyBytesToGo(key[:], byteArray.New(buffer))
	}
	return key, err
}

func randomArray(length int) js.Value {
	data := make([]byte, length)
	_, _ = rand.Read(data) // never fails
	return toArray(data)
}
