package held

import (
	"errors"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// A Copy is all that a store has of one held record, on its way to another server's.
type Copy struct {
	_       struct{} `cbor:",toarray"`
	Event   []byte
	Entries [][]byte // its stamps, without its body
	Void    []event.Position
}

// ReadCopy is told the record's stored entries, and its void positions.
func ReadCopy(st store.Store, id event.ID, stamps []Stamp, void []event.Position) (Copy, error) {
	e, err := Read(st, Key(id))
	if err != nil {
		return Copy{}, err
	}
	c := Copy{Event: e.Append(nil), Void: void}
	for _, stamp := range stamps {
		entry, err := ReadEntry(st, stamp)
		if errors.Is(err, store.ErrUnreadable) {
			return Copy{}, err
		}
		if entry.Body = nil; err == nil {
			c.Entries = append(c.Entries, entry.Append(nil))
		}
	}
	return c, nil
}

// Put stores the record as the other server had it, and gives its id. It fails if the copy is malformed.
func (c Copy) Put(st store.Store) (event.ID, error) {
	r := event.NewReader(c.Event)
	e := r.Event()
	if err := r.Close(); err != nil {
		return event.ID{}, err
	}
	for _, encoded := range c.Entries {
		r := event.NewReader(encoded)
		entry := r.Entry()
		if err := r.Close(); err != nil {
			return event.ID{}, err
		}
		entry.Body = e.Body
		PutEntry(st, &entry)
	}
	for _, at := range c.Void {
		PutVoid(st, at, e.ID)
	}
	Put(st, &e) // last, since a store that lists it is not sent it again
	return e.ID, nil
}
