//go:build js

package browser

import (
	"crypto/rand"
	"errors"
	"syscall/js"
)

// keyRows are the rows of the owners table that hold a store's key. There are two, so that one damaged sector does not
// cost a whole phone.
var keyRows = []string{"key-a", "key-b"}

// keyPadding makes a row large enough for the browser to keep it in a file of its own, which it removes when the row is
// replaced or deleted. A small row would linger in the database's shared files, as deleted records do.
const keyPadding = 70_000

var errNoKey = errors.New("the key of this phone's records is missing or damaged")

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

// readKey gives the key in the first row that is sound, and says whether every row is. It fails with errNoKey only if
// every row is known to be missing or damaged.
func (d *database) readKey() (key [32]byte, allSound bool, err error) {
	sound := 0
	err = errNoKey
	for _, name := range keyRows {
		row, errRead := d.readRow(owners, name)
		if errRead != nil {
			err = errRead
		} else if found, errUnwrap := unwrapKey(row); errUnwrap == nil {
			key = found
			sound++
		}
	}
	if sound == 0 {
		return key, false, err
	}
	return key, sound == len(keyRows), nil
}

func unwrapKey(row js.Value) (key [32]byte, err error) {
	defer catch(&err)
	if row.Type() != js.TypeObject {
		return key, errNoKey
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
