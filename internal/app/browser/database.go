//go:build js

package browser

import (
	"crypto/rand"
	"errors"
	"syscall/js"
)

// The layout of a database. Keys are hexadecimal. A small record is in records, and is read at opening with all the
// others; a large one has only its length there, and is read from large when it is wanted. Owners has one row.
const (
	layoutVersion = 1
	smallRecord   = 1 << 10
	records       = "records"
	large         = "large"
	owners        = "owners"
	ownerKey      = "owner"
)

var tables = []any{records, large, owners}

// ErrTakenOver means that the store has since been opened elsewhere, such as in another tab.
var ErrTakenOver = errors.New("the store has been opened in another tab")

// A database is one opening of an IndexedDB database. Only the latest opening can write, so a tab that was
// frozen while it lost its lock cannot wake and overwrite its successor's records.
type database struct {
	db    js.Value
	owner string
}

// openDatabase takes the database over, and returns the keys and values of records as two arrays.
func openDatabase(name string) (d database, keys, values js.Value, err error) {
	defer catch(&err)
	request := js.Global().Get("indexedDB").Call("open", name, layoutVersion)
	defer on(request, "upgradeneeded", func(js.Value) {
		for _, table := range tables {
			request.Get("result").Call("createObjectStore", table)
		}
	})()
	if err := await(request, "success", "error"); err != nil {
		return d, keys, values, err
	}
	d = database{db: request.Get("result"), owner: rand.Text()}
	tx := d.db.Call("transaction", tables, "readwrite")
	tx.Call("objectStore", owners).Call("put", d.owner, ownerKey)
	table := tx.Call("objectStore", records)
	keys, values = table.Call("getAllKeys"), table.Call("getAll")
	if err := await(tx, "complete", "abort"); err != nil {
		return d, keys, values, err
	}
	return d, keys.Get("result"), values.Get("result"), nil
}

// begin asks for strict durability: by default a browser reports a transaction complete before the disk has it.
func (d database) begin() js.Value {
	return d.db.Call("transaction", tables, "readwrite", map[string]any{"durability": "strict"})
}

// commit makes all of the changes durable, or none. An undefined value deletes its key.
func (d database) commit(changes map[string]js.Value) (err error) {
	defer catch(&err)
	tx := d.begin()
	owner, replaced := tx.Call("objectStore", owners).Call("get", ownerKey), false
	defer on(owner, "success", func(js.Value) {
		if replaced = owner.Get("result").String() != d.owner; replaced {
			tx.Call("abort")
		}
	})()
	first, second := tx.Call("objectStore", records), tx.Call("objectStore", large)
	for key, record := range changes {
		switch {
		case record.IsUndefined():
			first.Call("delete", key)
			second.Call("delete", key)
		case record.Length() <= smallRecord:
			first.Call("put", record, key)
			second.Call("delete", key)
		default:
			first.Call("put", record.Length(), key)
			second.Call("put", record, key)
		}
	}
	if err = await(tx, "complete", "abort"); replaced {
		return ErrTakenOver
	}
	return err
}

// readLarge gives a large record, or undefined.
func (d database) readLarge(key string) (record js.Value, err error) {
	defer catch(&err)
	request := d.db.Call("transaction", large).Call("objectStore", large).Call("get", key)
	if err := await(request, "success", "error"); err != nil {
		return record, err
	}
	return request.Get("result"), nil
}
