package runstore

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/pack"
)

// A Mark names an item in few bytes. Two holders of the same parts of a run have the same mark for it.
type Mark uint64

// Mark names the item.
func (it Item) Mark() Mark {
	sum := sha256.Sum256([]byte(it.Key))
	return Mark(binary.BigEndian.Uint64(sum[:]))
}

// MarkOf names the item that holds a run.
func MarkOf(r run.Run) Mark { return Item{Key: keyOf(&r)}.Mark() }

// Withhold keeps the items that pass a test out of the run store, and puts back those that no longer do. A withheld item
// stays in the store, but is no copy of anything: it is in no holdings, replaces nothing, and is never pruned.
// A docket is always withheld. It reports whether anything changed.
func (s *Store) Withhold(test func(Item) bool) (changed bool) {
	before := s.version
	s.withheld = slices.DeleteFunc(s.withheld, func(it Item) bool {
		back := !test(it) && !run.IsDocket(it.Span)
		if back {
			s.insert(it)
		}
		return back
	})
	for _, page := range s.Pages() {
		s.withheld = append(s.withheld, s.take(page, test)...)
	}
	return s.version != before
}

// AddWithheld stores a run, and keeps it out of the run store.
func (s *Store) AddWithheld(r run.Run) {
	value := pack.Record(r)
	if it, ok := itemOf(keyOf(&r), len(value)); ok && !slices.Contains(s.withheld, it) {
		s.store.Put(it.Key, value)
		s.withheld = append(s.withheld, it)
	}
}

// Withheld is the items that are kept out of the run store.
func (s *Store) Withheld() []Item { return slices.Clone(s.withheld) }

// DeleteWithheld removes some withheld items from the store.
func (s *Store) DeleteWithheld(marks []Mark) {
	s.withheld = slices.DeleteFunc(s.withheld, func(it Item) bool {
		gone := slices.Contains(marks, it.Mark())
		if gone {
			s.store.Delete(it.Key)
		}
		return gone
	})
}
