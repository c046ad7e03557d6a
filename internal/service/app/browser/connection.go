//go:build js

package browser

import (
	"cmp"
	"errors"
	"sync"
	"syscall/js"
)

// Why a store can never be used again.
var (
	ErrTakenOver = errors.New("the store has been opened in another tab")
	ErrErased    = errors.New("the browser has erased the store")
)

// A connection is a link to an IndexedDB database that is made again when it breaks. A browser may close one at any
// time, as when its storage process dies, and not every browser says that it has.
type connection struct {
	name string

	mu   sync.Mutex
	db   js.Value // undefined while there is no link
	stop []func() // end its listeners
	lost error
}

// get gives the database, opening it if need be. It makes the tables only if create is set.
func (c *connection) get(create bool) (_ js.Value, err error) {
	defer catch(&err)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.db.IsUndefined() || c.lost != nil {
		return c.db, c.lost
	}
	request := js.Global().Get("indexedDB").Call("open", c.name, layoutVersion)
	defer on(request, "upgradeneeded", func(js.Value) {
		if !create {
			c.lost = ErrErased
			request.Get("transaction").Call("abort")
			return
		}
		for _, table := range tables {
			request.Get("result").Call("createObjectStore", table)
		}
	})()
	if err := await(signal{request, "success"}, signal{request, "error"}); err != nil {
		if request.Get("error").Get("name").String() == "VersionError" {
			c.lost = ErrTakenOver // by a newer release
		}
		return c.db, cmp.Or[error](c.lost, unreachable{err})
	}
	c.adopt(request.Get("result"))
	return c.db, nil
}

// adopt keeps a link until the browser closes it, or it is in the way of a deletion or of a newer layout.
func (c *connection) adopt(db js.Value) {
	drop := func(js.Value) { go c.drop(db) }
	c.db, c.stop = db, []func(){on(db, "close", drop), on(db, "versionchange", drop)}
}

// drop ends a link, unless it has been replaced already. Its transactions run to their end.
func (c *connection) drop(db js.Value) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !db.Equal(c.db) {
		return
	}
	for _, stop := range c.stop {
		stop()
	}
	db.Call("close")
	c.db = js.Undefined()
}

// use runs f, and after any failure runs it once more, on a new link.
func (c *connection) use(f func(db js.Value) error) (err error) {
	for range 2 {
		db, errOpen := c.get(false)
		if errOpen != nil {
			return errOpen
		}
		if err = f(db); err == nil {
			return nil
		}
		c.drop(db)
	}
	return err
}

// unreachable is a failure to open the database, which says nothing of any record in it.
type unreachable struct{ error }
