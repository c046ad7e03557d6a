// Package held is how a record that awaits review is stored. In the history it is in wrappers (wrapper.go), which is how it
// outlives its server. That server's store also has it by its id, with its void positions and entries, so that it is quick to
// read and can be held before a term is open.
package held

import (
	"errors"
	"maps"
	"strings"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

const (
	keyPrefix    = "sh"
	recordFormat = 1
)

var errFormat = errors.New("a held event is in an unknown format")

// Key is where an event is stored.
func Key(id event.ID) string { return keyPrefix + id.String() }

// ID is the event that a key is for.
func ID(key string) (id event.ID, err error) {
	err = id.UnmarshalText([]byte(strings.TrimPrefix(key, keyPrefix)))
	return id, err
}

// List gives the size of each record, by its key. It reads none of them.
func List(st store.Store) map[string]int {
	sizes := st.List()
	maps.DeleteFunc(sizes, func(key string, _ int) bool { return !strings.HasPrefix(key, keyPrefix) })
	return sizes
}

// Put stores an event, and returns the size of its record.
func Put(st store.Store, e *event.Event) int {
	record := e.Append([]byte{recordFormat})
	st.Put(Key(e.ID), record)
	return len(record)
}

// Read gives the event under a key.
func Read(st store.Store, key string) (event.Event, error) {
	r, err := open(st, key)
	if err != nil {
		return event.Event{}, err
	}
	e := r.Event()
	return e, r.Close()
}

func open(st store.Store, key string) (*event.Reader, error) {
	record, err := store.Insist(st, key)
	if err != nil {
		return nil, err
	}
	if len(record) == 0 || record[0] != recordFormat {
		return nil, errFormat
	}
	return event.NewReader(record[1:]), nil
}
