package order

import (
	"iter"
	"slices"

	"lifeboat/internal/model/event"
)

// A boot is the earliest stamps of what one phone wrote between two starts of its app.
type boot struct {
	id       event.ID // with no counter
	after    event.ID // the phone's last event before it
	unlinked bool     // an import has lost its link, if it had one
	placed   bool     // an import has listed some of its events at other places than their positions
	bases    []uint32 // the first counter of each chunk, in order
	chunks   []*chunk
	recent   int    // the chunk last added to
	highest  uint32 // counter
	latest   event.Position
	tip      bool // a next event stamped after latest would change no exception
	// The stamps rise with the counters, as far as the chunks that are not listed here by their bases go.
	changed []uint32
}

func baseOf(counter uint32) uint32 { return counter &^ (chunkSize - 1) }

// find gives the place of a counter's chunk, or where that would go.
func (b *boot) find(counter uint32) (int, bool) {
	if i := b.recent; i < len(b.bases) && b.bases[i] == baseOf(counter) {
		return i, true
	}
	return slices.BinarySearch(b.bases, baseOf(counter))
}

// first is a counter's earliest stamp, or the zero position.
func (b *boot) first(counter uint32) event.Position {
	i, found := b.find(counter)
	if !found {
		return event.Position{}
	}
	b.recent = i
	return b.chunks[i].at(counter % chunkSize)
}

// firstAfter is the earliest stamp of the next counter that has any, or the zero position.
func (b *boot) firstAfter(counter uint32) event.Position {
	n, _ := b.find(counter)
	for ; n < len(b.chunks); n++ {
		for i, at := range b.chunks[n].stamps() {
			if b.bases[n]+i > counter {
				return at
			}
		}
	}
	return event.Position{}
}

func (b *boot) setFirst(counter uint32, at event.Position) {
	i, found := b.find(counter)
	if !found {
		b.bases = slices.Insert(b.bases, i, baseOf(counter))
		b.chunks = slices.Insert(b.chunks, i, newChunk(at))
	}
	b.recent = i
	c := b.chunks[i]
	c.set(counter%chunkSize, at)
	if !c.listed {
		c.listed = true
		b.changed = append(b.changed, baseOf(counter))
	}
}

// stamps yields each counter that has a stamp, in order.
func (b *boot) stamps() iter.Seq2[uint32, event.Position] {
	return func(yield func(uint32, event.Position) bool) {
		for n, c := range b.chunks {
			for i, at := range c.stamps() {
				if !yield(b.bases[n]+i, at) {
					return
				}
			}
		}
	}
}

// beginsDisk reports whether the boot's first event is known, and follows nothing.
func (b *boot) beginsDisk() bool { return b.after.Counter == 0 && b.first(1).Seq != 0 }

// rises reports whether all the boot's stamps are in the order of their counters, as they nearly always are.
// It looks only at what has changed, so that a rebuild does not walk the whole history again for each page.
func (b *boot) rises() bool {
	for n := len(b.changed); n > 0; n-- {
		i, _ := b.find(b.changed[n-1])
		if !b.chunks[i].rises() || !b.risesInto(i) || !b.risesInto(i+1) {
			return false
		}
		b.chunks[i].listed = false
		b.changed = b.changed[:n-1]
	}
	return true
}

// risesInto reports whether the stamps rise through a chunk and the one before it, if there are both.
func (b *boot) risesInto(i int) bool {
	if i == 0 || i == len(b.chunks) {
		return true
	}
	before := b.chunks[i-1]
	c := b.chunks[i]
	return before.rises() && c.rises() && before.last().Before(c.first())
}
