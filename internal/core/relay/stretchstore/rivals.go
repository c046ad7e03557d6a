package stretchstore

import (
	"iter"
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
)

// A device that is cloned with its memory gives one id to two writes. A server may have one of them, and this store the other.

// ToProve gives, bare, the first of the stretches that a release has left. It leaves out rivals, which the server will ask for.
func (s *Store) ToProve(released Release) (bare []stretch.Stretch) {
	for _, st := range s.awaitingProof(released) {
		bare = append(bare, st.Bare())
	}
	return bare
}

// TakeProof drops those of them that are the same as the server's writes, and lists those that differ as rivals.
func (s *Store) TakeProof(released Release, proof *wire.ProvedCarried) {
	var same []Item
	for it, st := range s.awaitingProof(released) {
		switch mark := st.Mark(); {
		case slices.Contains(proof.Same, mark):
			same = append(same, it)
		case slices.Contains(proof.Differing, mark):
			s.markRival(it)
		}
	}
	s.discard(same)
	s.relist()
}

// awaitingProof yields as many stretches as one message may name.
func (s *Store) awaitingProof(released Release) iter.Seq2[Item, stretch.Stretch] {
	return func(yield func(Item, stretch.Stretch) bool) {
		left := wire.MaxProvedStretches
		for _, it := range s.released(released) {
			if it.Rival {
				continue
			}
			st, err := s.Read(it)
			if err != nil {
				continue
			}
			if left--; !yield(it, st) || left == 0 {
				return
			}
		}
	}
}

func (s *Store) markRival(old Item) {
	if old.Rival {
		return
	}
	if st, err := s.Read(old); err == nil {
		it := old
		it.Rival, it.Spread = true, false // it may be the only copy
		s.replace([]Item{old}, it, pack.Record(st))
		s.version++
	}
}
