package access

import (
	"encoding/binary"
	"errors"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

const keyPrefix = 'L'

// IsKey reports whether a store's key is that of a segment.
func IsKey(key string) bool { return key != "" && key[0] == keyPrefix }

func (l Label) key() string {
	key, _ := binary.Append([]byte{keyPrefix}, binary.BigEndian, l) // its size is fixed
	return string(key)
}

// An Item is a stored segment.
type Item struct {
	Label
	Size int // on disk
}

// Size is the bytes that a segment takes on disk.
func (s Segment) Size() int { return len(s.Label.key()) + len(s.Data) + store.Overhead }

// A Shelf is the segments in one store. Only Read may be called from other goroutines.
type Shelf struct {
	store store.Store
	items []Item // in order
	held  event.Spans
	bytes int64
}

// OpenShelf lists the segments of a store. It reads none of them.
func OpenShelf(st store.Store) *Shelf {
	s := &Shelf{store: st}
	for key, size := range st.List() {
		var label Label
		if !IsKey(key) {
			continue
		}
		if _, err := binary.Decode([]byte(key[1:]), binary.BigEndian, &label); err == nil && label.Span.Valid() {
			s.items = append(s.items, Item{Label: label, Size: len(key) + size + store.Overhead})
		}
	}
	s.recount()
	return s
}

func (s *Shelf) recount() {
	slices.SortFunc(s.items, func(a, b Item) int { return event.CompareSpans(a.Span, b.Span) })
	spans := make([]event.Span, len(s.items))
	s.bytes = 0
	for i, it := range s.items {
		spans[i] = it.Span
		s.bytes += int64(it.Size)
	}
	s.held = event.SpansOf(spans...)
}

// Items is every segment, in order. The list is valid until the next change.
func (s *Shelf) Items() []Item { return s.items }

// Held is the numbers of the entries in those.
func (s *Shelf) Held() event.Spans { return s.held }

// Bytes is what they take on disk.
func (s *Shelf) Bytes() int64 { return s.bytes }

// Add stores a segment in place of those that it covers. It reports false if the shelf would then be over a limit.
func (s *Shelf) Add(segment Segment, limit int64) bool {
	span := segment.Label.Span
	if !span.Valid() || s.held.Covers(span) {
		return true
	}
	covered := func(it Item) bool { return span.Covers(it.Span) }
	after := s.bytes + int64(segment.Size())
	for _, it := range s.items {
		if covered(it) {
			after -= int64(it.Size)
		}
	}
	if after > max(limit, s.bytes) {
		return false
	}
	s.store.Put(segment.Label.key(), segment.Data)
	s.remove(covered)
	s.items = append(s.items, Item{Label: segment.Label, Size: segment.Size()})
	s.recount()
	return true
}

func (s *Shelf) remove(test func(Item) bool) {
	s.items = slices.DeleteFunc(s.items, func(it Item) bool {
		if test(it) {
			s.store.Delete(it.key())
		}
		return test(it)
	})
}

// Clear deletes every segment.
func (s *Shelf) Clear() {
	s.remove(func(Item) bool { return true })
	s.recount()
}

// Read gets a segment.
func (s *Shelf) Read(it Item) (Segment, error) {
	data, err := store.Insist(s.store, it.key())
	return Segment{Label: it.Label, Data: data}, err
}

// Gather reads the segments that have any of some entries, the newest first, until it has about so many bytes.
// It deletes any that proves damaged, so that another copy is fetched.
func (s *Shelf) Gather(wanted event.Spans, bytes int) []Segment {
	segments, damaged := s.Gatherer(wanted, bytes)()
	s.Drop(damaged)
	return segments
}

// Gatherer returns the reading of Gather, which is safe on any goroutine. The caller must Drop what it finds damaged.
func (s *Shelf) Gatherer(wanted event.Spans, bytes int) func() (segments []Segment, damaged []Item) {
	items := slices.DeleteFunc(slices.Clone(s.items), func(it Item) bool { return !wanted.Overlaps(it.Span) })
	return func() (segments []Segment, damaged []Item) {
		for i := len(items) - 1; i >= 0 && bytes > 0; i-- {
			switch segment, err := s.Read(items[i]); {
			case err == nil:
				segments = append(segments, segment)
				bytes -= items[i].Size
			case !errors.Is(err, store.ErrUnreadable):
				damaged = append(damaged, items[i])
			}
		}
		return segments, damaged
	}
}

// Drop deletes some segments, if they are still here.
func (s *Shelf) Drop(items []Item) {
	if len(items) > 0 {
		s.remove(func(it Item) bool { return slices.Contains(items, it) })
		s.recount()
	}
}
