package order

import (
	"cmp"
	"slices"

	"lifeboat/internal/event"
)

const chunkSize = 32

// A chunk is the earliest stamps of consecutive counters. The zero position stands for none.
type chunk struct {
	base   uint32                     // the first counter
	stamps *[chunkSize]event.Position // apart, so that a boot's chunks can be searched and walked in one stretch of memory
	// While it is known that the stamps rise with the counters, these are the first and the last.
	low, high event.Position
}

// A boot is the earliest stamps of what one phone wrote between two starts of its app.
type boot struct {
	id      event.ID // with no counter
	after   event.ID // the phone's last event before it
	chunks  []chunk  // in order
	recent  int      // the chunk last added to
	highest uint32   // counter
	latest  event.Position
	tip     bool // a next event stamped after latest would change no exception
}

// find gives the place of a counter's chunk, or where that would go.
func (b *boot) find(counter uint32) (int, bool) {
	if i := b.recent; i < len(b.chunks) && b.chunks[i].base == counter&^(chunkSize-1) {
		return i, true
	}
	return slices.BinarySearchFunc(b.chunks, counter&^(chunkSize-1), func(c chunk, base uint32) int { return cmp.Compare(c.base, base) })
}

// beginsDisk reports whether the boot's first event is known, and follows nothing.
func (b *boot) beginsDisk() bool {
	return b.after.Counter == 0 && b.chunks[0].base == 0 && b.chunks[0].stamps[1].Seq != 0
}

// rises reports whether the chunk's stamps are in the order of their counters, and remembers it if so.
func (c *chunk) rises() bool {
	if c.low.Seq != 0 {
		return true
	}
	var low, high event.Position
	for _, at := range c.stamps {
		if at.Seq == 0 {
			continue
		}
		if at.Before(high) {
			return false
		}
		low, high = cmp.Or(low, at), at
	}
	c.low, c.high = low, high
	return true
}
