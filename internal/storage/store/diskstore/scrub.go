package diskstore

import (
	"fmt"
	"time"

	"lifeboat/internal/storage/store"
)

// What a start took from a snapshot is checked afterwards, a segment at a time. That is 8 MB a second, which leaves most
// of a slow card to the server, and it waits for the first rush of reads to pass.
const (
	scrubAfter = 10 * time.Second
	scrubEvery = 500 * time.Millisecond
)

// An unchecked is the start of a segment, which no replay has read.
type unchecked struct {
	segment *segment
	size    int64
}

// scrubLater checks some segments in the background, until the store is closed.
func (s *Store) scrubLater(wait time.Duration, rest []unchecked) {
	if len(rest) == 0 {
		return
	}
	time.AfterFunc(wait, func() {
		if !s.folder.closed.Load() {
			s.scrub(rest[0])
			s.scrubLater(scrubEvery, rest[1:])
		}
	})
}

// scrub reports what is damaged in a segment, which has the rest of it copied out.
func (s *Store) scrub(u unchecked) {
	data, err := s.contents(u.segment.label, nil)
	if err != nil {
		return // it has been compacted, or cannot be read just now, which proves nothing
	}
	for p := range pieces(data[:min(int64(len(data)), u.size)], u.segment.salt) {
		if !p.whole {
			s.report(u.segment, p.flaw())
			s.tidySoon()
		}
	}
}

// flaw describes a piece that is not whole.
func (p piece) flaw() string {
	if p.kind == 0 {
		return fmt.Sprintf("bytes %d to %d are unreadable", p.off, p.end)
	}
	return store.DamagedRecord(p.key)
}
