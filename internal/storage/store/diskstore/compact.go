package diskstore

import (
	"errors"
	"io/fs"
	"slices"

	"lifeboat/internal/storage/store"
)

// stepBytes bounds what one step of a compaction copies.
const stepBytes = 256 << 10

// A compaction copies what matters in a segment to the head of the log, then removes the segment.
// The copies are ordinary records, so a crash at any point leaves a log that reads the same.
type compaction struct {
	segment *segment
	rest    []piece           // whole records not yet considered
	moved   map[string]uint32 // the segment that each live put went to
}

// compact takes one step, and reports whether there was one to take.
func (s *Store) compact(short bool) (progress bool, err error) {
	if s.folder.closed.Load() {
		return false, fs.ErrClosed
	}
	if err := s.mend(); err != nil {
		return false, err
	}
	c := s.moving
	switch {
	case c == nil:
		return s.begin(short)
	case len(c.rest) > 0:
		return true, s.move(c)
	case c.segment.unread:
		c.segment.emptied = true
		s.moving = nil
		return true, nil
	case c.segment.live > 0:
		return true, s.bury(c.segment)
	}
	return true, s.finish(c)
}

func (s *Store) begin(short bool) (bool, error) {
	s.mu.RLock()
	seg := s.victim(short)
	s.mu.RUnlock()
	if seg == nil {
		return false, nil
	}
	c := &compaction{segment: seg, moved: map[string]uint32{}}
	if s.index.garbage(seg) < seg.size {
		read := s.contents
		if seg.unread {
			read = s.salvage
		}
		data, err := read(seg.label, nil)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !seg.unread {
			return false, err
		}
		c.rest = slices.DeleteFunc(slices.Collect(pieces(data, seg.salt)), func(p piece) bool { return !p.whole })
	}
	s.moving = c
	if seg == s.head {
		s.head = nil
	}
	return true, nil
}

// move copies the next records that still matter.
func (s *Store) move(c *compaction) error {
	var records []record
	n := 0
	for bytes := int64(0); n < len(c.rest) && bytes < stepBytes; n++ {
		if p := c.rest[n]; s.matters(c.segment, p) {
			records = append(records, p.record)
			bytes += p.size()
		}
	}
	for len(records) > 0 {
		written, err := s.write(records)
		if err != nil {
			return err
		}
		for _, r := range records[:written] {
			c.moved[r.key] = s.head.number
		}
		records = records[written:]
	}
	c.rest = c.rest[n:]
	return nil
}

// matters reports whether a record must be copied. The tombstone of a key that has been put again must
// not be, as it would overrule the new value; the key's next tombstone inherits its duty.
func (s *Store) matters(seg *segment, p piece) bool {
	at, live := s.index.places[p.key]
	if p.kind == kindPut {
		return at.segment == seg && int64(at.off) == p.off
	}
	needed := s.index.needed(seg, spanOf(p.value))
	if needed && live {
		at.since = min(at.since, spanOf(p.value).first)
		s.mu.Lock()
		s.index.places[p.key] = at
		s.mu.Unlock()
	}
	return needed && !live
}

// bury deletes the keys whose records are proved damaged or gone, so that no older value takes their place.
// It reads each once more, since the fault may have passed. Those that are remembered are written again.
func (s *Store) bury(seg *segment) error {
	var records []record
	for key, at := range s.index.places {
		if at.segment != seg {
			continue
		}
		if value, ok := s.recall(key); ok {
			records = append(records, record{kindPut, key, value})
			continue
		}
		switch value, err := s.read(key, at); {
		case err == nil:
			records = append(records, record{kindPut, key, value})
		case errors.Is(err, store.ErrDamaged), errors.Is(err, fs.ErrNotExist) && s.folder.inPlace():
			s.report(seg, store.DamagedRecord(key))
			records = append(records, record{kind: kindTombstone, key: key})
		default:
			return err
		}
	}
	return s.writeAll(records)
}

func (s *Store) writeAll(records []record) error {
	for len(records) > 0 {
		written, err := s.write(records)
		if err != nil {
			return err
		}
		records = records[written:]
	}
	return nil
}

// finish removes the segment, once the manifest no longer expects it.
func (s *Store) finish(c *compaction) error {
	c.segment.leaving = true
	if err := s.folder.overwrite(manifestName, encodeManifest(&s.index), true); err != nil {
		return err
	}
	if err := s.folder.remove(c.segment.name()); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.moving = nil
	s.index.segments = slices.DeleteFunc(s.index.segments, func(seg *segment) bool { return seg.leaving })
	s.index.size -= c.segment.size
	for key, number := range c.moved {
		if at, ok := s.index.places[key]; ok && at.since == c.segment.number {
			at.since = number
			s.index.places[key] = at
		}
	}
	return nil
}
