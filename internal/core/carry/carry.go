// Package carry stores the writes that a phone holds for other phones until a server has made them safe.
//
// Its invariants:
//  1. Add reports true only if every write of the stretch is in the store, byte for byte. An author counts copies on that word.
//  2. A write leaves only through Drop, which follows a server's release, or when its record is found damaged. A store that
//     is full declines new stretches.
//  3. Two different writes under one id are both kept.
//  4. A record that replaces others is put before they are deleted, so a power cut leaves too much and never too little.
package carry

import (
	"errors"
	"slices"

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
	ids     stretch.Ranges
	bytes   int64
	version int
	damaged int // writes lost to damage since TakeDamaged
}

// Open lists the stretches in a store. It reads none of them.
func Open(st store.Store) *Store {
	s := &Store{store: st}
	for key, size := range st.List() {
		if it, ok := parseItem(key, size); ok {
			s.items = append(s.items, it)
			s.bytes += it.size
		}
	}
	slices.SortFunc(s.items, Item.compare)
	s.relist()
	return s
}

// IDs names every write that is carried.
func (s *Store) IDs() stretch.Ranges { return s.ids }

// Items describes the stretches, in order of their first ids.
func (s *Store) Items() []Item { return slices.Clone(s.items) }

// Bytes is the room that the stretches take on the disk.
func (s *Store) Bytes() int64 { return s.bytes }

// Version rises whenever a stretch is added or dropped.
func (s *Store) Version() int { return s.version }

// Listing is what the phone tells a server that it carries.
func (s *Store) Listing() *wire.Carrying {
	m := &wire.Carrying{Locks: s.sealedKeys()}
	m.IDs = s.ids // only now, since reading the keys may have found damage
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
	Term         event.Term // the highest that the holder knows of
}

// RoomFor is how many more bytes of an author's the store takes, if it may have limit in all. No author gets over half of
// those, so one faulty or stolen phone cannot crowd out the rest.
func (s *Store) RoomFor(author event.PhoneID, limit int64) int64 {
	return min(limit-s.bytes, limit/2-s.bytesOf(author))
}

// Add keeps a stretch, if there is room for it.
func (s *Store) Add(a Arrival, limit int64) (kept bool) {
	it := itemOf(a.Chain)
	it.Taken, it.Term = a.Wall, a.Term
	same, rival := s.compare(a)
	if rangesOf(same).Covers(it.IDs) {
		return true
	}
	record := pack.Record(a.Packed)
	if sizeOf(len(record)) > s.RoomFor(it.IDs.Phone, limit) || len(s.items) >= wire.MaxCarriedRanges {
		return false
	}
	replaced := slices.DeleteFunc(same, func(old Item) bool { return !stretch.Ranges{it.IDs}.Covers(old.IDs) })
	it.Rival = rival
	it = s.replace(replaced, it, record)
	s.ids = s.ids.Union(stretch.Ranges{it.IDs})
	s.version++
	s.joinUpTo(it)
	return true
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
	for _, it := range s.meeting(ids) {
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
	for _, it := range s.items {
		if ids.Overlaps(it.IDs) {
			items = append(items, it)
		}
	}
	return items
}

func (s *Store) bytesOf(author event.PhoneID) (bytes int64) {
	for i := range s.items {
		if it := &s.items[i]; it.IDs.Phone == author {
			bytes += it.size
		}
	}
	return bytes
}

// replace stores a record that has all the writes of some old ones, and deletes those.
func (s *Store) replace(old []Item, it Item, record []byte) Item {
	for _, o := range old {
		it.Taken, it.Term, it.Rival = min(it.Taken, o.Taken), min(it.Term, o.Term), it.Rival || o.Rival
	}
	it.size = sizeOf(len(record))
	s.store.Put(it.key(), record)
	for _, o := range old {
		if o.Label != it.Label {
			s.remove(o)
		}
	}
	s.unlist(it)
	i, _ := slices.BinarySearchFunc(s.items, it, Item.compare)
	s.items = slices.Insert(s.items, i, it)
	s.bytes += it.size
	return it
}

func (s *Store) remove(it Item) {
	s.store.Delete(it.key())
	s.unlist(it)
}

func (s *Store) unlist(it Item) {
	if i, listed := slices.BinarySearchFunc(s.items, it, Item.compare); listed {
		s.bytes -= s.items[i].size
		s.items = slices.Delete(s.items, i, i+1)
	}
}

func (s *Store) relist() {
	s.ids = rangesOf(s.items)
	s.version++
}

// Drop deletes the stretches whose writes are all released.
func (s *Store) Drop(released stretch.Ranges) {
	before := len(s.items)
	for _, it := range s.meeting(released) {
		if released.Covers(it.IDs) {
			s.remove(it)
		}
	}
	if len(s.items) < before {
		s.relist()
	}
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
