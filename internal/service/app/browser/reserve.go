//go:build js

package browser

import (
	"crypto/rand"
	"syscall/js"
)

// The rows of the owners' table that hold the reserve, and its size. To read the first would keep its room from being freed.
const (
	reserveKey     = "reserve"
	reserveSizeKey = "reserve-size"
)

// Reserve has about so many bytes of the browser's storage set aside, in place of any earlier. It needs no room to free them.
func (e *Encrypted) Reserve(bytes int64) error {
	d := e.inner.db
	size, err := d.readRow(owners, reserveSizeKey)
	if err == nil && (size.Equal(js.ValueOf(bytes)) || size.IsUndefined() && bytes == 0) {
		return nil
	}
	return d.use(func(db js.Value) (err error) {
		defer catch(&err)
		tx := begin(db)
		table := tx.Call("objectStore", owners)
		if bytes == 0 {
			table.Call("delete", reserveKey)
			table.Call("delete", reserveSizeKey)
		} else {
			table.Call("put", noise(bytes), reserveKey)
			table.Call("put", bytes, reserveSizeKey)
		}
		return finish(tx)
	})
}

// noise is a Blob that a disk cannot compress. It repeats one piece, and so takes little memory.
func noise(bytes int64) js.Value {
	piece := make([]byte, 1<<20)
	_, _ = rand.Read(piece) // never fails
	blob := js.Global().Get("Blob")
	pieces := js.Global().Get("Array").New(bytes>>20+1).Call("fill", blob.New([]any{toArray(piece)}))
	return blob.New(pieces)
}
