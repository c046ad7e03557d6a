//go:build js

package browser

import (
	"crypto/rand"
	"errors"
	"syscall/js"
)

// The layout of a database. Keys in records are hexadecimal; owners has one row.
const (
	layoutVersion = 1
	records       = "records"
	owners        = "owners"
	ownerKey      = "owner"
)

// ErrTakenOver means that the store has since been opened elsewhere, such as in another tab.
var ErrTakenOver = errors.New("the store has been opened in another tab")

// A database is one opening of an IndexedDB database. Only the latest opening can write, so a tab that was
// frozen while it lost its lock cannot wake and overwrite its successor's records.
type database struct {
	db    js.Value
	owner string
}

// openDatabase takes the database over, and returns all its keys and values as two arrays.
func openDatabase(name string) (d database, keys, values js.Value, err error) {
	defer catch(&err)
	request := js.Global().Get("indexedDB").Call("open", name, layoutVersion)
	defer on(request, "upgradeneeded", func(js.Value) {
		request.Get("result").Call("createObjectStore", records)
		request.Get("result").Call("createObjectStore", owners)
	})()
	if err := await(request, "success", "error"); err != nil {
		return d, keys, values, err
	}
	d = database{db: request.Get("result"), owner: rand.Text()}
	tx := d.begin()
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
	return d.db.Call("transaction", []any{records, owners}, "readwrite", map[string]any{"durability": "strict"})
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
	table := tx.Call("objectStore", records)
	for key, value := range changes {
		if value.IsUndefined() {
			table.Call("delete", key)
		} else {
			table.Call("put", value, key)
		}
	}
	if err = await(tx, "complete", "abort"); replaced {
		return ErrTakenOver
	}
	return err
}
