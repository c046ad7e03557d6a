//go:build js

package browser

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"syscall/js"
	"time"
)

// The layout of a database. Keys are hexadecimal. A small record is in records, and is read at opening with all the
// others; a large one has only its length there, and is read from large when it is wanted. Owners has a row
// which names the latest opening and then its latest commit, and the rows of the store's key.
const (
	layoutVersion = 1
	records       = "records"
	large         = "large"
	owners        = "owners"
	ownerKey      = "owner"
)

var tables = []any{records, large, owners}

// A database is one opening of an IndexedDB database. Only the latest opening can write, so a tab that was
// frozen while it lost its lock cannot wake and overwrite its successor's records.
type database struct {
	*connection
	owner   string
	small   int // the most bytes in a small record
	commits int
	// found is the owner's row as it was read, if there was no room to replace it. The first commit takes the database
	// over instead, unless another opening has written since.
	found string
	// newKey is a row for the store's key, which the next commit writes. It is undefined if there is none to write.
	newKey js.Value
}

// openDatabase takes the database over, and returns the keys and values of records as two arrays.
func openDatabase(name string, small int) (d *database, keys, values js.Value, err error) {
	defer catch(&err)
	d = &database{connection: &connection{name: name}, owner: rand.Text(), small: small}
	db, err := d.get(true)
	if err != nil {
		return d, keys, values, err
	}
	tx := db.Call("transaction", tables, "readwrite")
	tx.Call("objectStore", owners).Call("put", d.owner, ownerKey)
	if keys, values, err = readAll(tx); err == nil {
		return d, keys, values, nil
	}
	tx = db.Call("transaction", tables)
	owner := tx.Call("objectStore", owners).Call("get", ownerKey)
	if keys, values, err = readAll(tx); err == nil {
		d.found = owner.Get("result").String()
	}
	return d, keys, values, err
}

// readAll ends a transaction with a read of records.
func readAll(tx js.Value) (keys, values js.Value, err error) {
	table := tx.Call("objectStore", records)
	keys, values = table.Call("getAllKeys"), table.Call("getAll")
	if err := finish(tx); err != nil {
		return keys, values, err
	}
	return keys.Get("result"), values.Get("result"), nil
}

// begin asks for strict durability: by default a browser reports a transaction complete before the disk has it.
func begin(db js.Value) js.Value {
	return db.Call("transaction", tables, "readwrite", map[string]any{"durability": "strict"})
}

// A change is what one key is to hold.
type change struct {
	record   js.Value // undefined deletes the key
	wasLarge bool     // the table of large records may have the key. Each request costs a message between processes.
}

// commit makes all of the changes durable, or none.
func (d *database) commit(changes map[string]change) error {
	d.commits++
	err := d.use(func(db js.Value) (err error) {
		defer catch(&err)
		tx := begin(db)
		owner, replaced := tx.Call("objectStore", owners).Call("get", ownerKey), false
		defer on(owner, "success", func(js.Value) {
			if replaced = d.replacedBy(owner.Get("result")); replaced {
				tx.Call("abort")
			}
		})()
		if err := d.request(tx, changes); err != nil {
			tx.Call("abort") // left alone, it would commit the requests that it has
			return err
		}
		if err = finish(tx); replaced {
			return ErrTakenOver
		}
		return err
	})
	if err != nil {
		return err
	}
	if !d.newKey.IsUndefined() {
		d.writeKeyFile(d.newKey)
	}
	d.found = ""
	d.newKey = js.Undefined()
	return nil
}

// replacedBy reports whether the owner's row names a later opening.
func (d *database) replacedBy(row js.Value) bool {
	return !strings.HasPrefix(row.String(), d.owner) && row.String() != d.found
}

// request adds the changes to a transaction. It must not wait: a transaction ends when its task does.
func (d *database) request(tx js.Value, changes map[string]change) (err error) {
	defer catch(&err)
	first, second := tx.Call("objectStore", records), tx.Call("objectStore", large)
	noted := d.found != "" // a commit that only deletes is not, so that it needs no room
	for key, c := range changes {
		noted = noted || !c.record.IsUndefined()
		switch {
		case c.record.IsUndefined():
			first.Call("delete", key)
		case c.record.Length() <= d.small:
			first.Call("put", c.record, key)
		default:
			first.Call("put", c.record.Length(), key)
			second.Call("put", c.record, key)
			continue
		}
		if c.wasLarge {
			second.Call("delete", key)
		}
	}
	if !d.newKey.IsUndefined() {
		for _, name := range keyRows {
			tx.Call("objectStore", owners).Call("put", d.newKey, name)
		}
		tx.Call("objectStore", owners).Call("put", halfForRow(d.newKey), keyFileRow)
	}
	if noted {
		tx.Call("objectStore", owners).Call("put", fmt.Sprint(d.owner, " ", d.commits), ownerKey)
	}
	return nil
}

// readRow gives a row of a table. That is undefined if there is none, or if the file that held it has gone for good.
// While the database cannot be reached it waits, since nothing can be written then either. Any other error says nothing
// about the record, and the engine asks for it again later.
func (d *database) readRow(table, key string) (record js.Value, err error) {
	const retryEvery = 500 * time.Millisecond
	for ; ; time.Sleep(retryEvery) {
		err = d.use(func(db js.Value) (err error) {
			defer catch(&err)
			get := db.Call("transaction", table).Call("objectStore", table).Call("get", key)
			if err = await(signal{get, "success"}, signal{get, "error"}, signal{db, "close"}); err == nil {
				record = get.Get("result")
			} else if isNamed(err, "NotReadableError") { // Chromium gives a failure that may pass another name
				return nil
			}
			return err
		})
		if _, passing := errors.AsType[unreachable](err); !passing {
			return record, err
		}
	}
}
