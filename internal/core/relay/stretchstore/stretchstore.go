// Package stretchstore stores the writes that a phone holds for other phones until a server has made them safe.
//
// A *first copy* is one that the phone has vouched for to its author. A *spread copy* is a further one, of which no author knows.
//
// Its invariants:
//  1. Add reports true only if every write of the stretch is in a first copy, byte for byte. An author counts copies on that word.
//  2. A first copy leaves only through Drop or TakeProof, which follow a server's release, or when its record is found damaged.
//     A spread copy may also be shed, to make room. A store that is full declines new stretches.
//  3. Two different writes under one id are both kept.
//  4. A record that replaces others is put before they are deleted, so a power cut leaves too much and never too little.
package stretchstore

import (
	"errors"
	"slices"
	"sort"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
)

// A Store is one phone's carried stretches. It keeps only their descriptions in memory.
type Store struct {
	store   store.Store
	items   []Item // in order of their first ids
	version int
	damaged int // writes lost to damage since TakeDamaged

	first, spread class
	ids           stretch.Ranges // of both
	passing       passing
}

// A class is the totals of the first copies, or of the spread ones.
type class struct {
	ids        stretch.Ranges
	bytes      int64
	bulkyBytes int64 // the part of those that is large bodies
	items      int
}

func (s *Store) classOf(it Item) *class {
	if it.Spread {
		return &s.spread
	}
	return &s.first
}

// count adds a stretch to the totals, or with a sign of -1 takes it out.
func (s *Store) count(it Item, sign int) {
	c := s.classOf(it)
	c.bytes += int64(sign) * it.size
	c.items += sign
	if it.bulky() {
		c.bulkyBytes += int64(sign) * it.size
	}
	s.passing.known = false
}

// Open lists the stretches in a store. It reads none of them.
func Open(st store.Store) *Store {
	s := &Store{store: st}
	for key, size := range st.List() {
		if it, ok := parseItem(key, size); ok {
			s.items = append(s.items, it)
			s.count(it, +1)
		}
	}
	slices.SortFunc(s.items, Item.compare)
	s.relist()
	return s
}

// IDs names every write that is carried.
func (s *Store) IDs() stretch.Ranges { return s.ids }

// FirstIDs names those that are in first copies.
func (s *Store) FirstIDs() stretch.Ranges { return s.first.ids }

// Items describes the stretches, in order of their first ids.
func (s *Store) Items() []Item { return slices.Clone(s.items) }

// Bytes is the room that the first copies take on the disk.
func (s *Store) Bytes() int64 { return s.first.bytes }

// AllBytes has the spread copies too.
func (s *Store) AllBytes() int64 { return s.first.bytes + s.spread.bytes }

// Version rises whenever a stretch is added or dropped.
func (s *Store) Version() int { return s.version }

// Listing is what the phone tells a server that it carries.
func (s *Store) Listing() *wire.Carrying {
	m := &wire.Carrying{Locks: s.sealedKeys()}
	m.IDs, m.Spread = s.first.ids, s.spread.ids // only now, since reading the keys may have found damage
	for i, it := range s.items {
		if i == 0 || it.Term < m.Since {
			m.Since = it.Term
		}
		if it.Rival {
			m.Rivals = m.Rivals.Union(stretch.Ranges{it.IDs})
		}
	}
	return m
}

// An Arrival is a stretch that has been checked, and when it came.
type Arrival struct {
	Packed       stretch.Stretch
	Chain        stretch.Chain
	Site, Author trust.Key
	Wall         int64      // the holder's clock, in Unix milliseconds
	Age          int64      // of a spread copy's oldest write, in milliseconds, by its author's word
	Term         event.Term // the highest that the holder knows of
}

// RoomFor is how many more bytes of an author's the store takes, if it may have limit in all. No author gets over half of
// those, so one faulty or stolen phone cannot crowd out the rest.
func (s *Store) RoomFor(author event.PhoneID, limit int64) int64 {
	return min(limit-s.first.bytes, limit/2-bytesIn(firstCopies(s.itemsOf(author))))
}

// Add keeps a first copy, if there is room for it beside the other first copies. The caller must then Shed.
func (s *Store) Add(a Arrival, limit int64) (kept bool) {
	it := itemOf(a.Chain)
	it.Taken, it.Term, it.came = a.Wall, a.Term, packArrivals(arrival{it.IDs.To, a.Wall})
	same, rival := s.compare(a)
	if rangesOf(firstCopies(same)).Covers(it.IDs) {
		return true
	}
	record := pack.Record(a.Packed)
	if it.sizeWith(len(record)) > s.RoomFor(it.IDs.Phone, limit) || s.first.items >= wire.MaxCarriedRanges {
		return false
	}
	it.Rival = rival
	s.insert(it, record, it.covers(same))
	return true
}

// insert stores a new stretch, in place of some that it has all the writes of.
func (s *Store) insert(it Item, record []byte, covered []Item) {
	it = s.replace(covered, it, record)
	c := s.classOf(it)
	c.ids, s.ids = c.ids.Union(stretch.Ranges{it.IDs}), s.ids.Union(stretch.Ranges{it.IDs})
	s.version++
	if slices.ContainsFunc(covered, func(old Item) bool { return old.Spread != it.Spread }) {
		s.relist()
	}
	if !it.Locked {
		s.joinUpTo(it)
	}
}

func firstCopies(items []Item) []Item {
	return slices.DeleteFunc(slices.Clone(items), func(it Item) bool { return it.Spread })
}

func spreadCopies(items []Item) []Item {
	return slices.DeleteFunc(slices.Clone(items), func(it Item) bool { return !it.Spread })
}

// compare finds the stored stretches that share ids with an arrival and agree with it, and reports whether any disagrees.
// One that cannot be read does neither, and one that is locked can only agree.
func (s *Store) compare(a Arrival) (same []Item, rival bool) {
	chain, ids := a.Chain, a.Chain.IDs()
	for _, it := range s.meeting(stretch.Ranges{ids}) {
		if it.Locked {
			if s.repeatsLocked(a, it) {
				same = append(same, it)
			}
			continue
		}
		stored, err := s.unpack(it)
		if err != nil {
			continue
		}
		agrees := true
		for n := max(ids.From, it.IDs.From); n <= min(ids.To, it.IDs.To) && agrees; n++ {
			agrees = stretch.Digest(&chain.Events[n-ids.From]) == stretch.Digest(&stored.Events[n-it.IDs.From])
		}
		if agrees {
			same = append(same, it)
		}
		rival = rival || !agrees
	}
	return same, rival
}

// Recognises gives ranges with those of some writes that the store has, and that Add would find here already. It can tell
// that of a locked stretch only from all its writes.
func (s *Store) Recognises(ids stretch.Ranges) []stretch.Range {
	var locked, readable []stretch.Range
	for _, it := range firstCopies(s.meeting(ids)) {
		if it.Locked {
			locked = append(locked, it.IDs)
		} else {
			readable = append(readable, it.IDs)
		}
	}
	return append(stretch.RangesOf(readable...).Intersect(ids), locked...)
}

// repeatsLocked reports whether an arrival has all the writes of a locked stretch, whose signatures are not locked.
func (s *Store) repeatsLocked(a Arrival, it Item) bool {
	ids := a.Chain.IDs()
	if !(stretch.Ranges{ids}).Covers(it.IDs) {
		return false
	}
	stored, err := s.Read(it)
	return err == nil && stored.SignedAs(a.Site, a.Author, a.Chain.Events[it.IDs.From-ids.From:][:it.IDs.Len()])
}

func (s *Store) meeting(ids stretch.Ranges) (items []Item) {
	for i, r := range ids {
		if i > 0 && r.Phone == ids[i-1].Phone {
			continue
		}
		for _, it := range s.itemsOf(r.Phone) {
			if ids.Overlaps(it.IDs) {
				items = append(items, it)
			}
		}
	}
	return items
}

// itemsOf is one author's part of the store's own list.
func (s *Store) itemsOf(author event.PhoneID) []Item {
	from := sort.Search(len(s.items), func(i int) bool { return s.items[i].IDs.Phone >= author })
	to := sort.Search(len(s.items), func(i int) bool { return s.items[i].IDs.Phone > author })
	return s.items[from:to]
}

func bytesIn(items []Item) (bytes int64) {
	for _, it := range items {
		bytes += it.size
	}
	return bytes
}

// replace stores a record that has all the writes of some old ones, and deletes those.
func (s *Store) replace(old []Item, it Item, record []byte) Item {
	if it.came == "" { // it is made of the old ones
		it.came = earliestArrivals(it.IDs, old)
	} else if len(old) > 0 {
		it.came = earliestArrivals(it.IDs, append(slices.Clip(old), it))
	}
	for _, o := range old {
		it.Taken, it.Term, it.Rival = min(it.Taken, o.Taken), min(it.Term, o.Term), it.Rival || o.Rival
	}
	it.size = it.sizeWith(len(record))
	s.store.Put(it.key(), record)
	for _, o := range old {
		if !o.is(it) {
			s.remove(o)
		}
	}
	s.unlist(it)
	i, _ := slices.BinarySearchFunc(s.items, it, Item.compare)
	s.items = slices.Insert(s.items, i, it)
	s.count(it, +1)
	return it
}

func (s *Store) remove(it Item) {
	s.store.Delete(it.key())
	s.unlist(it)
}

func (s *Store) unlist(it Item) {
	if i, listed := slices.BinarySearchFunc(s.items, it, Item.compare); listed {
		s.count(s.items[i], -1)
		s.items = slices.Delete(s.items, i, i+1)
	}
}

func (s *Store) relist() {
	s.first.ids, s.spread.ids = rangesOf(firstCopies(s.items)), rangesOf(spreadCopies(s.items))
	s.ids = s.first.ids.Union(s.spread.ids)
	s.version++
}

// A Release is a server's leave to drop the first copies of some writes, and the spread copies of some.
type Release struct{ First, Spread stretch.Ranges }

// Minus is the release without some writes.
func (r Release) Minus(ids stretch.Ranges) Release {
	return Release{r.First.Minus(ids), r.Spread.Minus(ids)}
}

// released is the stretches whose writes are all in a release.
func (s *Store) released(r Release) []Item {
	return slices.DeleteFunc(s.meeting(r.First.Union(r.Spread)), func(it Item) bool {
		if it.Spread {
			return !r.Spread.Covers(it.IDs)
		}
		return !r.First.Covers(it.IDs)
	})
}

// Drop deletes the stretches whose writes are all released.
func (s *Store) Drop(r Release) { s.discard(s.released(r)) }

// discard deletes some stretches, and remembers not to want them again.
func (s *Store) discard(items []Item) {
	if len(items) == 0 {
		return
	}
	for _, it := range items {
		s.remove(it)
	}
	// A first copy is released as soon as three phones keep the write, which may then still have to be spread.
	s.Forgo(rangesOf(slices.DeleteFunc(slices.Clone(items), func(it Item) bool { return !it.Spread })))
	s.relist()
}

// Read gives a stretch as it is stored. If the record is damaged, the store stops claiming to carry it.
func (s *Store) Read(it Item) (st stretch.Stretch, err error) {
	err = pack.Load(s.store, it.key(), &st)
	if err != nil && !errors.Is(err, store.ErrUnreadable) {
		s.remove(it)
		s.relist()
		s.damaged += it.IDs.Len()
	}
	return st, err
}

func (s *Store) unpack(it Item) (stretch.Chain, error) {
	st, err := s.Read(it)
	if err != nil {
		return stretch.Chain{}, err
	}
	return st.Unpack()
}

// TakeDamaged counts the writes that have been lost to damage since it was last called.
func (s *Store) TakeDamaged() (writes int) {
	writes, s.damaged = s.damaged, 0
	return writes
}
