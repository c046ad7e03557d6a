package ledger

import (
	"slices"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// largeBody is the size from which a body in memory is worth counting.
const largeBody = 4 << 10

// Work on a page costs far more for a name than its bytes, since the layout, the coder and the counts each keep a table of them.
const (
	// namingWeight is for each chart that an entry names after its first.
	namingWeight = 128
	// chartWeight is for each different chart.
	chartWeight = 384
	// A file's table of contents has about so many bytes for each.
	chartInContents = 40
	// mostChartsWeight bounds the different charts of one term, and so of each of its pages and volumes: some 80,000.
	mostChartsWeight = 32 << 20
)

// loadOf is the memory that an event takes in its page, beyond what every entry does.
func loadOf(e *event.Event) int { return weightOf(e) + namingWeight*(len(e.Entities)-1) }

// Crowded reports whether the open term names as many charts as can be worked on at once.
func (l *Ledger) Crowded() bool { return l.open != nil && l.open.charts > mostChartsWeight }

// Crowded reports whether the pages around a position name far more than that, as those of an earlier release may.
func (v *View) Crowded(at event.Position) bool { return v.files.crowded(at.Page()) }

func (f *files) crowded(page event.Span) bool {
	start, _ := volumeOf(page)
	return isCrowd(f.postings.count(start))
}

func isCrowd(charts int) bool { return charts*chartWeight > 2*mostChartsWeight }

// PageBytes is the larger of a page's size as runs, and the size of as much of it as has been decoded.
func (l *Ledger) PageBytes(page event.Span) int64 {
	bytes := runstore.Bytes(l.runStore.InPage(page))
	if s := l.decodedPages[page]; s != nil {
		bytes = max(bytes, int64(s.bytes()))
	} else if l.files.crowded(page) { // its runs do not say how many charts it names
		bytes = max(bytes, MaxBytesInJobs)
	}
	return bytes
}

// bytes is about how much memory a decoded page takes when all of it is there.
func (s *decodedPage) bytes() int {
	if s.base == nil {
		return s.stampedBytes
	}
	charts := int(s.base.contents.Length) / chartInContents
	return s.base.inflatedBytes() + s.supplement.inflatedBytes() + charts*chartWeight
}

// ChartWeigher returns a function, safe on any goroutine, that says about how much memory a fold of an entity's whole chart
// holds on to: the entries that it brings from the disk, and the large bodies that it would keep from being freed.
func (l *Ledger) ChartWeigher(entity event.Entity) func() int64 {
	v := l.viewOf(l.files.pagesOf(l.sorted, entity))
	return chain{view: v, entity: entity, decodedPages: v.decodedPages}.wholeWeight
}

func (c chain) wholeWeight() int64 {
	weight, hash := c.weight(), hashOf(c.entity)
	for _, s := range c.decodedPages {
		for i := range s.entries {
			if i < len(s.stampedOn) && s.stampedOn[i] == hash {
				weight += event.EntryWeight
			}
			if e := &s.entries[i]; len(e.Body) >= largeBody && slices.Contains(e.Entities, c.entity) {
				weight += int64(len(e.Body))
			}
		}
	}
	return weight
}

// FiledWeight is the part of that which comes from the disk.
func (l *Ledger) FiledWeight(entity event.Entity) int64 {
	return (&View{files: l.files, decodedPages: l.sorted}).FiledWeight(entity)
}

// FiledWeight is Ledger.FiledWeight, as of the view.
func (v *View) FiledWeight(entity event.Entity) int64 {
	return chain{view: v, entity: entity, decodedPages: v.files.pagesOf(v.decodedPages, entity)}.weight()
}

// measure gives how many of an entity's entries are in a decoded page's files, and about their size as canonical bytes.
// It counts nothing for a file that cannot be read.
func (f *files) measure(s *decodedPage, entity event.Entity) (length int, bytes int64) {
	const savedByRow, usualBody = 64, 256
	c, ok := f.baseContents(s)
	if !ok {
		return 0, 0
	}
	place, ok := c.placeOf(entity)
	if !ok {
		return 0, 0
	}
	length = int(c.Lengths[place])
	bytes = savedByRow*int64(length) + c.bytesAt(place)
	if s.deferred != nil {
		bytes += usualBody * int64(length)
	}
	if s.supplement != nil {
		if more, err := f.contentsOf(s, s.supplement); err == nil {
			bytes += more.bytesAt(place)
		}
	}
	return length, bytes
}

// bytesAt is the size of a group's rows, with those that it points to.
func (c *contents) bytesAt(place uint32) int64 {
	from, to := c.bounds(place)
	if len(c.Borrowed) > 0 {
		return int64(to-from) + int64(c.Borrowed[place])
	}
	return int64(to - from)
}
