package diskstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"lifeboat/internal/storage/store"
)

// What a start took from a snapshot is checked afterwards, a segment at a time. That is 8 MB a second, which leaves most
// of a slow card to the server, and it waits for the first rush of reads to pass.
const (
	scrubAfter = 10 * time.Second
	scrubEvery = 500 * time.Millisecond
)

// A patrol never ends, so it is much slower: a round of 1 GB takes about an hour.
const (
	patrolEvery = time.Second
	patrolSpeed = 256 << 10 // bytes a second
)

// An unchecked is the start of a segment, which is to be checked.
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

// patrolLater checks the segment that follows a number, and so on round and round until the store is closed.
func (s *Store) patrolLater(wait time.Duration, after uint32) {
	time.AfterFunc(wait, func() {
		if s.folder.closed.Load() {
			return
		}
		u, found := s.segmentAfter(after)
		if found {
			_ = s.open(u.segment.label, uncache) // the scrub meets any error again
			s.scrub(u)
			after = u.segment.number
		}
		s.patrolLater(max(patrolEvery, time.Duration(u.size)*time.Second/patrolSpeed), after)
	})
}

func (s *Store) segmentAfter(number uint32) (_ unchecked, found bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	segments := s.index.segments
	if len(segments) == 0 {
		return unchecked{}, false
	}
	seg := segments[max(0, slices.IndexFunc(segments, func(seg *segment) bool { return seg.number > number }))]
	return unchecked{seg, seg.size}, true
}

// scrub reports what is damaged in a segment, which has the rest of it copied out.
func (s *Store) scrub(u unchecked) {
	seg := u.segment
	flaws, err := s.flaws(u)
	s.writing.Lock()
	defer s.writing.Unlock()
	if seg.leaving || u.size == 0 || s.folder.closed.Load() {
		return // its file has been compacted away, or is yet to be made
	}
	for _, flaw := range flaws {
		s.report(seg, flaw)
		s.tidySoon()
	}
	// A failed read proves nothing, so the file stays.
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !seg.unread {
		_ = s.moveRemembered(seg) // tried again on the next round
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.readFault = err
}

func (s *Store) flaws(u unchecked) (flaws []string, _ error) {
	data, err := s.contents(u.segment.label, nil)
	if errors.Is(err, fs.ErrNotExist) && s.folder.inPlace() {
		return []string{fileMissing}, nil
	} else if err != nil {
		return nil, err
	}
	if int64(len(data)) < u.size {
		flaws = append(flaws, cutShort(u.size, int64(len(data))))
	}
	for p := range pieces(data[:min(int64(len(data)), u.size)], u.segment.salt) {
		if !p.whole {
			flaws = append(flaws, p.flaw())
		}
	}
	return flaws, nil
}

// ReadFault is why some file could not be read when it was last checked, if any could not.
func (s *Store) ReadFault() error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, seg := range s.index.segments {
		if seg.readFault != nil {
			return seg.readFault
		}
	}
	return nil
}

func cutShort(from, to int64) string {
	return fmt.Sprintf("%s, from %d bytes to %d", store.CutShort, from, to)
}

// flaw describes a piece that is not whole.
func (p piece) flaw() string {
	if p.kind == 0 {
		return fmt.Sprintf("bytes %d to %d are unreadable", p.off, p.end)
	}
	return store.DamagedRecord(p.key)
}
