package held

import (
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

const entryPrefix = "sx"

// PutEntry stores a held event with its stamp, so that it can go back to its own position.
func PutEntry(st store.Store, e *event.Entry) {
	st.Put(entryPrefix+e.Position.String(), e.Append([]byte{recordFormat}))
}

// ReadEntry gives what PutEntry has stored for a position.
func ReadEntry(st store.Store, at event.Position) (event.Entry, error) {
	r, err := open(st, entryPrefix+at.String())
	if err != nil {
		return event.Entry{}, err
	}
	e := r.Entry()
	return e, r.Close()
}
