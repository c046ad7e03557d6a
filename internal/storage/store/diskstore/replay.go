package diskstore

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math"
	"os"
	"slices"

	"lifeboat/internal/storage/store"
)

const fileMissing = store.FileMissing

// replay builds the index from the segments, given how much of each the manifest says was synced.
// It returns the rest of the last one.
func (s *Store) replay(labels []label, m manifest) (unproven []byte, err error) {
	var buf []byte
	synced := maps.Clone(m.synced)
	// A log that only ends early, as a copy of a folder in use may, is as it once was. One with a hole is not.
	holed, unread := false, false
	snap := s.readSnapshot(labels, m)
	restored := s.index.restore(snap)
	for i, l := range labels {
		seg := cmp.Or(restored[l], &segment{label: l})
		delete(restored, l)
		start := seg.size // the snapshot has the records before this
		if start > 0 {
			s.unchecked = append(s.unchecked, unchecked{seg, start})
			s.snapshotNumber = snap.Segments[len(snap.Segments)-1].Number
		}
		if l.number < s.snapshotNumber && i < len(labels)-1 {
			s.addSegment(seg)
			delete(synced, l)
			continue
		}
		data, err := s.load(seg, buf)
		if err != nil {
			return nil, err
		}
		seg.size = int64(len(data))
		if seg.size < synced[l] && !seg.unread {
			s.report(seg, cutShort(synced[l], seg.size))
			holed = holed || i < len(labels)-1
		}
		proven := int64(math.MaxInt64) // a segment is synced before the next is begun
		if i == len(labels)-1 {
			proven = max(start, synced[l], lastDivider(data, l.salt))
		}
		// With neither a manifest nor a divider, as in a folder of 0.3.0, a flaw may lie far inside what was synced.
		// A reader of a failing disk cannot tell either.
		unsure := synced == nil && proven == 0 || s.lock == nil && len(s.damage) > 0
		if seg.unread {
			s.replayUnread(seg, data, start)
			seg.size = cmp.Or(synced[l], seg.size)
			s.head = nil
			unread = true
		} else {
			holed = s.replaySegment(seg, data, start, proven, unsure) || holed
			unproven = data[min(proven, seg.size):seg.size]
			s.head = seg
		}
		s.addSegment(seg)
		buf = data
		delete(synced, l)
	}
	for _, l := range slices.SortedFunc(maps.Keys(synced), func(a, b label) int { return int(a.number) - int(b.number) }) {
		s.report(&segment{label: l}, fileMissing)
		holed = holed || l.number < s.number
	}
	if m.absent && (len(labels) > 0 || s.markBlank) && s.lock == nil { // an owner writes it again
		s.damage = append(s.damage, manifestName+": "+fileMissing+", so others may be too, as in a copy that was stopped")
	}
	s.index.dropCompacted(restored)
	s.hideDamaged()
	spilled := s.readSpilled()
	if holed || unread {
		s.restoreVital(m, spilled)
		s.hideUncovered(m, unread)
	}
	return unproven, nil
}

func (s *Store) addSegment(seg *segment) {
	s.index.segments = append(s.index.segments, seg)
	s.index.size += seg.size
	s.number = seg.number
}

// replaySegment applies a segment's records from an offset on. A flaw before offset proven is damage. A later one is
// taken for a write that never finished: the segment ends there, since what follows may depend on what is lost.
// If unsure is set, whole puts beyond it are queued again, in case they had been confirmed.
// It reports whether any header was destroyed.
func (s *Store) replaySegment(seg *segment, data []byte, start, proven int64, unsure bool) (holed bool) {
	for p := range piecesFrom(data, seg.salt, start) {
		switch {
		case p.off >= seg.size:
			if unsure && p.whole && p.kind == kindPut {
				s.Put(p.key, bytes.Clone(p.value))
			}
		case p.whole:
			s.index.apply(seg, p.off, p.record)
		case p.off >= proven:
			seg.size = p.off
		case p.kind == 0:
			s.report(seg, p.flaw())
			holed = true
		default:
			s.report(seg, p.flaw())
			s.index.apply(seg, p.off, record{kindPut, p.key, p.value})
		}
	}
	return holed
}

// hideDamaged deletes each key whose last record is damaged, so that no older value takes its place.
// A read-only store goes on listing it, so that a checker can say what the key stood for.
// Either keeps the remains, by reading the record.
func (s *Store) hideDamaged() {
	if len(s.damage) == 0 {
		return
	}
	for key, at := range s.index.places {
		if _, queued := s.queue.find(key); at.segment.damaged && !queued {
			if _, err := s.read(key, at); errors.Is(err, store.ErrDamaged) && s.lock != nil {
				s.Delete(key)
			}
		}
	}
}

// contents reads a whole segment, into buf if it is large enough.
func (s *Store) contents(l label, buf []byte) ([]byte, error) {
	out := bytes.NewBuffer(buf[:0])
	err := s.open(l, func(file *os.File) error {
		if info, err := file.Stat(); err == nil {
			out.Grow(int(info.Size()) + bytes.MinRead)
		}
		_, err := out.ReadFrom(file)
		return err
	})
	return out.Bytes(), err
}
