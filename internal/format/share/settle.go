package share

import (
	"errors"
	"slices"

	"lifeboat/internal/storage/store"
)

// A crash can leave several lengths of one share, since a delete may be undone. The longest should have all that the
// others have, but it may be the one that is damaged, so none is deleted until it has been read.

// lengthsOf is a block's item and its spares, the longest first.
func (s *Store) lengthsOf(block Block) (lengths []Item) {
	if it, found := s.Find(block); found {
		lengths = append(lengths, it)
	}
	for _, spare := range s.spares {
		if spare.Block == block {
			lengths = append(lengths, spare)
		}
	}
	slices.SortFunc(lengths, func(a, b Item) int { return b.Count - a.Count })
	return lengths
}

// HasSpare reports whether a block has another length that could not be read yet, and may be better than its item.
func (s *Store) HasSpare(block Block) bool { return len(s.lengthsOf(block)) > 1 }

// Settle chooses among the lengths of each share that has several, and reports whether any item has changed.
func (s *Store) Settle(sound func(Share) bool) (changed bool) {
	for _, spare := range slices.Clone(s.spares) {
		if s.HasSpare(spare.Block) {
			before, _ := s.Find(spare.Block)
			changed = s.settle(spare.Block, sound) != before || changed
		}
	}
	return changed
}

// settle keeps the longest that is sound, or else the longest that can be read. One whose read fails stays as a spare,
// unless a longer one is sound.
func (s *Store) settle(block Block, sound func(Share) bool) Item {
	lengths := s.lengthsOf(block)
	var best, unread []Item
	for _, it := range lengths {
		share, err := s.Read(it)
		if err == nil && sound(share) {
			best = []Item{it}
			break
		}
		if err == nil && best == nil {
			best = []Item{it}
		}
		if errors.Is(err, store.ErrUnreadable) {
			unread = append(unread, it)
		}
	}
	kept := slices.Concat(best, unread)
	if len(kept) == 0 {
		kept = lengths[:1] // all are damaged, which whoever reads it next will report
	}
	for _, it := range lengths {
		if !slices.Contains(kept, it) {
			s.store.Delete(it.key())
		}
	}
	s.list(kept[0], kept[1:])
	return kept[0]
}
