package held

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

const entryPrefix = "sx"

// A Stamp names a stored entry. A thief can seal two events at one position, and two servers one event at two.
type Stamp struct {
	At event.Position
	ID event.ID
}

// Compare orders stamps by position, and then by id.
func (s Stamp) Compare(other Stamp) int {
	return cmp.Or(s.At.Compare(other.At), s.ID.Compare(other.ID))
}

func (s Stamp) key() string { return entryPrefix + s.At.String() + " " + s.ID.String() }

// PutEntry stores an entry that is outside the history, so that it can go to its own position. It returns the size of its record.
func PutEntry(st store.Store, e *event.Entry) int {
	record := e.Append([]byte{recordFormat})
	st.Put(Stamp{e.Position, e.ID}.key(), record)
	return len(record)
}

// ReadEntry gives what PutEntry has stored.
func ReadEntry(st store.Store, stamp Stamp) (event.Entry, error) { return readEntry(st, stamp.key()) }

func readEntry(st store.Store, key string) (event.Entry, error) {
	r, err := open(st, key)
	if err != nil {
		return event.Entry{}, err
	}
	e := r.Entry()
	return e, r.Close()
}

// Entries gives the size of each record that PutEntry has stored. Releases up to 0.8.0 put no id in the key, so theirs are
// read, and stored again.
func Entries(st store.Store) map[Stamp]int {
	sizes := map[Stamp]int{}
	all := st.List()
	for _, key := range slices.Sorted(maps.Keys(all)) {
		name, isEntry := strings.CutPrefix(key, entryPrefix)
		if !isEntry {
			continue
		}
		var stamp Stamp
		if at, id, named := strings.Cut(name, " "); named {
			if errors.Join(stamp.At.UnmarshalText([]byte(at)), stamp.ID.UnmarshalText([]byte(id))) == nil {
				sizes[stamp] = all[key]
			}
		} else if e, err := readEntry(st, key); err == nil {
			sizes[Stamp{e.Position, e.ID}] = PutEntry(st, &e)
			st.Delete(key)
		}
	}
	return sizes
}
