package ledger

import (
	"slices"
	"sync"
	"time"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// A decoded page's file is read whole to find entries by position. After a rebuild, every phone wants a receipt from
// the same few pages, so those stay decoded for a moment.
const (
	maxRecentReads = 6
	maxRecentBytes = 64 << 20
	keepReadFor    = 2 * time.Second
	// Runs that have up to one part in so many of a page are quicker to read than its file.
	smallPart = 3
)

type recentRead struct {
	decodedPage *decodedPage
	read        func() ([]event.Entry, error)
	at          time.Duration
}

// recentReads is those pages. Its methods are safe on any goroutine.
type recentReads struct {
	mutex sync.Mutex
	reads []recentRead // the least recent first
	now   time.Duration
}

// Reader returns a function, safe on any goroutine, that gives the known entries of a span within one page as they
// are now. If quick is set, they are in memory. The caller must not change them.
//
// The function keeps no page from the disk in memory, since thousands of receipts may be waiting with one each.
func (l *Ledger) Reader(span event.Span) (read func() ([]event.Entry, error), quick bool) {
	var entries []event.Entry
	if s := l.decodedPages[span.Page()]; s != nil && s.base != nil {
		f := l.files
		return func() ([]event.Entry, error) {
			if entries, ok := f.readSmallRuns(s, span); ok {
				return entries, nil
			}
			entries, err := f.recent.reader(f, s)()
			return Between(entries, span), err
		}, false
	} else if s != nil {
		entries = Between(s.entries, span)
	}
	return func() ([]event.Entry, error) { return entries, nil }, true
}

// readSmallRuns reads a short span from the runs that it was first stored in, if those are still there. They are in order of
// position, as a page's file is not, and a large backlog's receipts are spread over far more pages than stay decoded.
func (f *files) readSmallRuns(s *decodedPage, span event.Span) ([]event.Entry, bool) {
	var items []runstore.Item
	length := 0
	for _, it := range s.items {
		if it.Span.From <= span.To && span.From <= it.Span.To {
			items = append(items, it)
			length += it.Span.Len()
		}
	}
	if length > s.known.Len()/smallPart || f.recent.has(s) {
		return nil, false
	}
	m := newMerger(s.page)
	if faults := m.addItems(f.runStore, items); len(faults) > 0 || !m.has(span, true) {
		return nil, false
	}
	return copies(m.slots[span.From-s.page.From:][:span.Len()]), true
}

func (c *recentReads) has(s *decodedPage) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.reads, func(r recentRead) bool { return r.decodedPage == s })
}

// reader returns a function that reads a page once for all its callers.
func (c *recentReads) reader(f *files, s *decodedPage) func() ([]event.Entry, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r := recentRead{decodedPage: s, at: c.now}
	if i := slices.IndexFunc(c.reads, func(r recentRead) bool { return r.decodedPage == s }); i >= 0 {
		r.read = c.reads[i].read
		c.reads = slices.Delete(c.reads, i, i+1)
	} else {
		r.read = sync.OnceValues(func() ([]event.Entry, error) { return f.entries(s) })
	}
	c.reads = append(slices.Delete(c.reads, 0, max(0, len(c.reads)+1-maxRecentReads)), r)
	for len(c.reads) > 1 && c.bytes() > maxRecentBytes {
		c.reads = slices.Delete(c.reads, 0, 1)
	}
	return r.read
}

func (c *recentReads) bytes() (bytes int) {
	for _, r := range c.reads {
		bytes += r.decodedPage.bytes()
	}
	return bytes
}

// tick forgets the pages that nobody has read lately.
func (c *recentReads) tick(now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.now = now
	c.reads = slices.DeleteFunc(c.reads, func(r recentRead) bool { return now-r.at > keepReadFor })
}

func (c *recentReads) forget(page event.Span) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reads = slices.DeleteFunc(c.reads, func(r recentRead) bool { return r.decodedPage.page == page })
}

// Between is those of one page's entries, which are in order, that lie in a span.
func Between(entries []event.Entry, span event.Span) []event.Entry {
	search := func(seq uint32) int {
		i, _ := slices.BinarySearchFunc(entries, seq, func(e event.Entry, seq uint32) int { return int(e.Position.Seq) - int(seq) })
		return i
	}
	return entries[search(span.From):search(span.To+1)]
}
