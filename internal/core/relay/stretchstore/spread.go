package stretchstore

import (
	"cmp"
	"errors"
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
)

// This file takes spread copies in, sheds them, and reads copies of either kind for other phones.

// longestBundled is the longest stretch, packed, that fits in a message beside others.
const longestBundled = wire.MaxMessage / 4

// passing is what the store remembers for its dealings with other phones. None of it outlives a restart.
type passing struct {
	ids     stretch.Ranges // see Passable
	apart   []Item         // see Apart
	known   bool           // those are up to date
	forgone stretch.Ranges
}

// Why a spread copy is declined.
var (
	ErrFull        = errors.New("no room for more copies")
	ErrAuthorsPart = errors.New("no room for more of one author's copies")
)

// AddSpread keeps a spread copy, if all that is carried then fits in limit, and its author's copies in half of that.
// Large bodies give way to any other copy, and have a half of their own. If the lock is not nil, the copy is stored locked.
func (s *Store) AddSpread(a Arrival, limit int64, lock *Lock) error {
	it := itemOf(a.Chain)
	it.Taken, it.Term, it.Spread = a.Wall-a.Age, a.Term, true
	it.came = packArrivals(arrival{it.IDs.To, a.Wall})
	same, rival := s.compare(a)
	covered := it.covers(spreadCopies(same))
	if rangesOf(same).Covers(it.IDs) && len(covered) < 2 { // or else it joins them, as the answer to Unjoined does
		return nil
	}
	it.Rival = rival
	record := pack.Record(a.Packed)
	if lock != nil {
		var err error
		if it, record, err = lock.apply(it, a.Packed); err != nil {
			return err
		}
	}
	size, room := it.sizeWith(len(record)), s.SpreadRoom(limit)
	if it.bulky() {
		room -= s.spread.bulkyBytes
	}
	if size > room {
		return ErrFull
	}
	alike := slices.DeleteFunc(slices.Clone(s.itemsOf(it.IDs.Phone)), func(other Item) bool { return other.bulky() != it.bulky() })
	if bytesIn(alike)+size > limit/2 || len(alike) >= wire.MaxCarriedRanges/2 {
		return ErrAuthorsPart
	}
	s.insert(it, record, covered)
	s.ShedBulky(s.AllBytes() - limit)
	return nil
}

// SpreadRoom is how many more bytes of spread copies the store takes, if it may have limit in all and sheds the large bodies.
func (s *Store) SpreadRoom(limit int64) int64 {
	if len(s.items) >= wire.MaxCarriedRanges {
		return 0
	}
	return limit - s.AllBytes() + s.spread.bulkyBytes
}

// Shed drops spread copies until all that is carried fits in limit or none is left. Large bodies go first.
func (s *Store) Shed(limit int64) {
	s.ShedBulky(s.AllBytes() - limit)
	if excess := s.AllBytes() - limit; excess > 0 && s.spread.items > 0 {
		s.shedOldest(spreadCopies(s.items), excess+limit/64) // a little more, so that the next first copy does not start this again
	}
}

// ShedBulky frees some bytes, as far as dropping spread copies of large bodies can.
func (s *Store) ShedBulky(bytes int64) {
	if bytes > 0 && s.spread.bulkyBytes > 0 {
		s.shedOldest(slices.DeleteFunc(spreadCopies(s.items), func(it Item) bool { return !it.bulky() }), bytes)
	}
}

func (s *Store) shedOldest(items []Item, excess int64) {
	slices.SortStableFunc(items, func(a, b Item) int { return cmp.Compare(a.Taken, b.Taken) })
	n := 0
	for ; n < len(items) && excess > 0; n++ {
		excess -= items[n].size
	}
	s.discard(items[:n])
}

// Forgone names writes of which the store wants no spread copy: it has shed one, or has been released from one.
func (s *Store) Forgone() stretch.Ranges { return s.passing.forgone }

// Forgo adds to those. If they become too many to list, it starts afresh.
func (s *Store) Forgo(ids stretch.Ranges) {
	p := &s.passing
	if p.forgone = p.forgone.Union(ids); len(p.forgone) > wire.MaxCarriedRanges/4 {
		p.forgone = nil
	}
}

// Passable names the writes that can go to another phone in a bundle. A locked one cannot go at all, since that phone could not check it.
func (s *Store) Passable() stretch.Ranges { return s.sorted().ids }

// Apart is the stretches that go to another phone one at a time, in pieces. The caller must not change it.
func (s *Store) Apart() []Item { return s.sorted().apart }

func (s *Store) sorted() *passing {
	p := &s.passing
	if !p.known {
		p.ids, p.known = rangesOf(slices.DeleteFunc(s.Items(), Item.unbundled)), true
		p.apart = slices.DeleteFunc(s.Items(), func(it Item) bool { return it.Locked || !it.unbundled() })
	}
	return p
}

func (it Item) unbundled() bool { return it.Locked || it.bulky() || it.size > longestBundled }

// Pass reads the passable stretches that have some writes, the newest first, for as long as take reports that it has room for more.
// Each starts at the first of those writes that it has.
func (s *Store) Pass(ids stretch.Ranges, take func(stretch.Chain) (more bool)) {
	items := slices.DeleteFunc(s.meeting(ids), Item.unbundled)
	slices.SortStableFunc(items, func(a, b Item) int { return cmp.Compare(b.Taken, a.Taken) })
	for _, it := range items {
		if chain, err := s.unpack(it); err == nil && !take(chain.From(stretch.Ranges{it.IDs}.Intersect(ids)[0].From)) {
			return
		}
	}
}

// Unjoined names the locked spread copies that would have been joined if they were readable. Getting them again, in one
// stretch, saves most of their room.
func (s *Store) Unjoined() stretch.Ranges {
	var all []stretch.Range
	for i, last := range s.items {
		if !last.Spread || !last.Locked || i+1 < len(s.items) && last.IDs.Precedes(s.items[i+1].IDs) {
			continue
		}
		for _, length := range slices.Backward(joinedLengths) {
			parts := s.leadingUpTo(last, length, last.Taken-joinWithin.Milliseconds())
			if ids := rangesOf(parts); last.IDs.Len() < length && ids.Len() >= length {
				all = append(all, ids...)
				break
			}
		}
	}
	return stretch.RangesOf(all...)
}
