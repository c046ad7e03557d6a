package directory

import (
	"bytes"
	"slices"

	"lifeboat/internal/model/event"
)

// A Chart is one entity's entries in a snapshot, in order of position. A snapshot of a busy hospital has a quarter of a million,
// and stays in memory all through a rebuild. So they are kept as canonical bytes, which take under half the memory, and
// which the collector need not look into.
type Chart struct {
	canonical []byte
	positions []event.Position
	bodies    int // how many of the bytes are theirs
}

// newChart keeps none of the entries' memory. It fails if they could not be read back.
func newChart(entries []event.Entry) (Chart, error) {
	c := Chart{positions: make([]event.Position, len(entries))}
	for i := range entries {
		c.canonical = entries[i].Append(c.canonical)
		c.positions[i] = entries[i].Position
		c.bodies += len(entries[i].Body)
	}
	c.canonical = bytes.Clone(c.canonical) // with no room to spare
	_, err := event.ReadEntries(make([]event.Entry, 0, len(entries)), c.canonical)
	return c, err
}

// Len is how many entries it has.
func (c Chart) Len() int { return len(c.positions) }

// Entries decodes them afresh. The caller must not change their bodies.
func (c Chart) Entries() []event.Entry {
	entries, _ := event.ReadEntries(make([]event.Entry, 0, c.Len()), c.canonical) // newChart has read them
	return entries
}

func (c Chart) has(at event.Position) bool {
	_, found := slices.BinarySearchFunc(c.positions, at, event.Position.Compare)
	return found
}
