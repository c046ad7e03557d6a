package ledger

import (
	"slices"
	"sync"
	"time"

	"lifeboat/internal/model/event"
)

// A decoded page's file is read whole to find entries by position. After a rebuild, every phone wants a receipt from
// the same few pages, so those stay decoded for a moment.
const (
	maxRecentReads = 6
	maxRecentBytes = 64 << 20
	keepReadFor    = 2 * time.Second
)

type recentRead struct {
	decodedPage *decodedPage
	read        func() ([]event.Entry, error)
	at          time.Duration
}

// Reader returns a function, safe on any goroutine, that gives the known entries of a span within one page as they
// are now. If quick is set, they are in memory. The caller must not change them.
func (l *Ledger) Reader(span event.Span) (read func() ([]event.Entry, error), quick bool) {
	var entries []event.Entry
	if s := l.decodedPages[span.Page()]; s != nil && s.base != nil {
		all := l.readFile(s)
		return func() ([]event.Entry, error) {
			entries, err := all()
			return Between(entries, span), err
		}, false
	} else if s != nil {
		entries = Between(s.entries, span)
	}
	return func() ([]event.Entry, error) { return entries, nil }, true
}

func (l *Ledger) readFile(s *decodedPage) func() ([]event.Entry, error) {
	r := recentRead{decodedPage: s, at: l.now}
	if i := slices.IndexFunc(l.recent, func(r recentRead) bool { return r.decodedPage == s }); i >= 0 {
		r.read = l.recent[i].read
		l.recent = slices.Delete(l.recent, i, i+1)
	} else {
		r.read = sync.OnceValues(func() ([]event.Entry, error) { return l.files.entries(s) })
	}
	l.recent = append(slices.Delete(l.recent, 0, max(0, len(l.recent)+1-maxRecentReads)), r)
	for len(l.recent) > 1 && l.recentBytes() > maxRecentBytes {
		l.recent = slices.Delete(l.recent, 0, 1)
	}
	return r.read
}

func (l *Ledger) recentBytes() (bytes int) {
	for _, r := range l.recent {
		bytes += r.decodedPage.bytes()
	}
	return bytes
}

// Between is those of one page's entries, which are in order, that lie in a span.
func Between(entries []event.Entry, span event.Span) []event.Entry {
	search := func(seq uint32) int {
		i, _ := slices.BinarySearchFunc(entries, seq, func(e event.Entry, seq uint32) int { return int(e.Position.Seq) - int(seq) })
		return i
	}
	return entries[search(span.From):search(span.To+1)]
}
