package ledger

import (
	"slices"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// largeBody is the size from which a body in memory is worth counting.
const largeBody = 4 << 10

// PageBytes is the larger of a page's size as runs, and the size of as much of it as has been decoded.
func (l *Ledger) PageBytes(page event.Span) int64 {
	bytes := runstore.Bytes(l.runStore.InPage(page))
	if s := l.decodedPages[page]; s != nil {
		bytes = max(bytes, int64(s.bytes()))
	}
	return bytes
}

// bytes is about how much memory a decoded page takes when all of it is there.
func (s *decodedPage) bytes() int {
	if s.base == nil {
		return s.stampedBytes
	}
	return s.base.inflatedBytes() + s.supplement.inflatedBytes()
}

// ChartWeight is about how much memory a fold of an entity's whole chart holds on to: the entries that it brings from
// the disk, and the large bodies that it would keep from being freed.
func (l *Ledger) ChartWeight(entity event.Entity) int64 {
	c := chain{number: l.numberOf(entity)}
	c.decodedPages = l.files.charts.within(l.inOrder(), c.number)
	weight := c.weight()
	for _, s := range c.decodedPages {
		for i := range s.entries {
			if i < len(s.stampedOn) && s.stampedOn[i] == c.number {
				weight += event.EntryWeight
			}
			if e := &s.entries[i]; len(e.Body) >= largeBody && slices.Contains(e.Entities, entity) {
				weight += int64(len(e.Body))
			}
		}
	}
	return weight
}

// FiledWeight is the part of that which comes from the disk.
func (l *Ledger) FiledWeight(entity event.Entity) int64 {
	return (&View{files: l.files, decodedPages: l.inOrder()}).FiledWeight(entity)
}

// FiledWeight is Ledger.FiledWeight, as of the view.
func (v *View) FiledWeight(entity event.Entity) int64 {
	number, known := v.files.charts.find(entity)
	if !known {
		return 0
	}
	return chain{number: number, decodedPages: v.files.charts.within(v.decodedPages, number)}.weight()
}
