package stretchstore

import (
	"slices"
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/pack"
)

// A write that came alone takes some 500 bytes, and about 26 in a long stretch. So short stretches are joined each time that
// they add up to one of these lengths. No write is then compressed more than five times.
var joinedLengths = []int{16, 64, 256, 1024, 2048}

// A stretch is locked by its oldest write, and can then be passed to no other phone. So it takes on no write that is this
// much newer.
const joinWithin = 12 * time.Hour

// joinUpTo joins a stretch to the short ones that lead up to it, if together they are long enough.
func (s *Store) joinUpTo(last Item) {
	since := last.Taken - joinWithin.Milliseconds()
	for _, length := range joinedLengths {
		if last.IDs.Len() >= length {
			continue
		}
		parts := s.leadingUpTo(last, length, since)
		if rangesOf(parts).Len() < length {
			return
		}
		var ok bool
		if last, ok = s.merge(parts); !ok {
			return
		}
	}
}

// merge replaces consecutive stretches with one, if they can all be read.
func (s *Store) merge(parts []Item) (joined Item, ok bool) {
	chain, ok := s.join(parts)
	if !ok {
		return joined, false
	}
	joined = itemOf(chain)
	joined.Taken, joined.Term, joined.Spread = parts[0].Taken, parts[0].Term, parts[0].Spread
	return s.replace(parts, joined, pack.Record(chain.Pack())), true
}

// leadingUpTo is the consecutive stretches that end with last, in order, as far back as each is shorter than length and
// was taken since some time, and all fit in one stretch. They are all first copies or all spread, and all locked or all readable.
// A rival is joined only within its chain, or two different stretches could come to have one key.
func (s *Store) leadingUpTo(last Item, length int, since int64) []Item {
	parts := []Item{last}
	writes, bytes := last.IDs.Len(), int(last.BodyBytes)
	end, _ := slices.BinarySearchFunc(s.items, last, Item.compare)
	for _, it := range slices.Backward(s.items[:end]) {
		next := parts[len(parts)-1]
		if it.IDs.At(0) != next.IDs.At(0) {
			break
		}
		if !it.IDs.Precedes(next.IDs) || it.Spread != last.Spread || it.Head != next.Previous && (it.Rival || next.Rival) {
			continue
		}
		writes += it.IDs.Len()
		bytes += int(it.BodyBytes)
		unlike := it.Locked != last.Locked || it.bulky() || last.bulky() || it.Taken < since
		if unlike || it.IDs.Len() >= length || writes > stretch.MaxWrites || bytes > stretch.MaxBytes {
			break
		}
		parts = append(parts, it)
	}
	slices.Reverse(parts)
	return parts
}

func (s *Store) join(parts []Item) (chain stretch.Chain, ok bool) {
	chain, err := s.unpack(parts[0])
	if err != nil {
		return chain, false
	}
	for _, it := range parts[1:] {
		if next, err := s.unpack(it); err != nil || !chain.Join(next) {
			return chain, false
		}
	}
	return chain, true
}
