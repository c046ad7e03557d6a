package carry

import (
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
)

// A device that is cloned with its memory gives one id to two writes. A server may have one of them, and this store the other.

// MarkRivals compares the carried writes with a server's, by their times, and returns the ranges that differ. Their stretches
// are listed as rivals from now on, so that the server asks for them.
func (s *Store) MarkRivals(sums []wire.SumOfTimes, keys []stretch.Key) (differing stretch.Ranges) {
	times := map[Label][]int64{}
	for _, theirs := range sums {
		ids := stretch.Ranges{theirs.IDs}
		if sum, known := s.sumOfTimes(theirs.IDs, keys, times); !known || sum == theirs.Sum {
			continue
		}
		differing = differing.Union(ids)
		for _, it := range s.meeting(ids) {
			s.markRival(it)
		}
	}
	return differing
}

// sumOfTimes fails if any of the writes cannot be read. The map has the times of the stretches that have been.
func (s *Store) sumOfTimes(ids stretch.Range, keys []stretch.Key, times map[Label][]int64) (sum int64, known bool) {
	next, left := ids.From, ids.Len()
	for _, it := range s.meeting(stretch.Ranges{ids}) {
		if _, read := times[it.Label]; !read {
			st, _ := s.Read(it) // after any failure the stretch does not decode
			st, _ = st.UnlockWith(keys)
			times[it.Label] = st.Times()
		}
		for own := times[it.Label]; left > 0 && len(own) == it.IDs.Len() && it.IDs.Has(ids.At(next)); next, left = next+1, left-1 {
			sum += own[next-it.IDs.From]
		}
	}
	return sum, left == 0
}

func (s *Store) markRival(old Item) {
	if old.Rival {
		return
	}
	if st, err := s.Read(old); err == nil {
		it := old
		it.Rival = true
		s.replace([]Item{old}, it, pack.Record(st))
		s.version++
	}
}
