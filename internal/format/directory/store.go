package directory

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// Share is the fraction of a phone's budget that the parts may take.
const Share = 10

const keyPrefix = 'd'

// An item is one stored part. All but its size is in its key, so a store's listing says what is held.
type item struct {
	Prefix byte
	Kind   Kind
	Span   event.Span
	Signer event.Term
}

func (it item) key() string {
	key, _ := binary.Append(nil, binary.BigEndian, it) // it is of a fixed size
	return string(key)
}

func itemOf(key string) (it item, ok bool) {
	if key == "" || key[0] != keyPrefix {
		return it, false
	}
	n, err := binary.Decode([]byte(key), binary.BigEndian, &it)
	return it, err == nil && n == len(key) && it.Span.Valid()
}

// IsKey reports whether a store's key is that of a part.
func IsKey(key string) bool {
	_, ok := itemOf(key)
	return ok
}

// A Store is the parts that one phone keeps.
type Store struct {
	store store.Store
	items []item // by kind, and the oldest first
	sizes map[item]int64
	bytes int64
}

// Open lists the parts in a store. It reads none of them.
func Open(st store.Store) *Store {
	s := &Store{store: st, sizes: map[item]int64{}}
	for key, size := range st.List() {
		if it, ok := itemOf(key); ok {
			s.list(it, size)
		}
	}
	return s
}

func (s *Store) list(it item, size int) {
	at, _ := slices.BinarySearchFunc(s.items, it, compareItems)
	s.items = slices.Insert(s.items, at, it)
	s.sizes[it] = int64(len(it.key()) + size + store.Overhead)
	s.bytes += s.sizes[it]
}

func compareItems(a, b item) int {
	if a.Kind != b.Kind {
		return int(a.Kind) - int(b.Kind)
	}
	if a.Span != b.Span {
		return event.CompareSpans(a.Span, b.Span)
	}
	return event.Position{Term: a.Signer}.Compare(event.Position{Term: b.Signer})
}

// remove drops the items that pass a test, in order, and reports whether there were any.
func (s *Store) remove(test func(item) bool) bool {
	before := len(s.items)
	s.items = slices.DeleteFunc(s.items, func(it item) bool {
		if !test(it) {
			return false
		}
		s.store.Delete(it.key())
		s.bytes -= s.sizes[it]
		delete(s.sizes, it)
		return true
	})
	return len(s.items) < before
}

// Bytes is what the parts take on disk.
func (s *Store) Bytes() int64 { return s.bytes }

// Holding is what the parts cover. A restart can bring deleted sections back, so it names only the newest snapshot's:
// a server would ask for the others for ever, under a name that they do not have.
func (s *Store) Holding() (h Holding) {
	var newest item
	for _, it := range s.items {
		if it.Kind.IsSection() && compareSnapshots(it, newest) > 0 {
			newest = it
		}
	}
	for _, it := range s.items {
		switch {
		case it.Kind == OfVolume:
			h.Volumes = h.Volumes.Extend(it.Span)
		case it.Kind.IsSection() && compareSnapshots(it, newest) == 0:
			h.Snapshot = event.Spans{it.Span}
			h.Sections |= it.Kind.Section()
			h.Signer = it.Signer
		case it.Kind == OfCounts:
			h.Counts = h.Counts.Extend(it.Span)
		}
	}
	return h
}

// compareSnapshots orders two sections by when their snapshots were made.
func compareSnapshots(a, b item) int {
	return cmp.Or(cmp.Compare(a.Signer, b.Signer), event.CompareSpans(a.Span, b.Span))
}

// Keep stores a genuine part, in place of those that it supersedes.
func (s *Store) Keep(p Part) {
	added := item{Prefix: keyPrefix, Kind: p.Name.Kind, Span: p.Name.Span[0], Signer: p.Name.Signer}
	s.remove(func(it item) bool {
		ofAnotherSnapshot := it.Kind.IsSection() && added.Kind.IsSection() && compareSnapshots(it, added) != 0
		return ofAnotherSnapshot || it.Kind == added.Kind && added.Span.Covers(it.Span)
	})
	record := pack.Record(p)
	s.store.Put(added.key(), record)
	s.list(added, len(record))
}

// Fit drops parts until the rest take no more than some room: counts, then volumes, then the snapshot's sections, each in
// the phone's own order. It reports whether any went.
func (s *Store) Fit(room int64, phone event.PhoneID) bool {
	if s.bytes <= room {
		return false
	}
	expendable := map[Kind]int{OfVolume: 1, OfCounts: 2}
	items := slices.Clone(s.items)
	slices.SortStableFunc(items, func(a, b item) int {
		return cmp.Or(expendable[a.Kind]-expendable[b.Kind], cmp.Compare(rank(phone, a.Kind, a.Span), rank(phone, b.Kind, b.Span)))
	})
	for _, last := range slices.Backward(items) {
		s.remove(func(it item) bool { return it == last && s.bytes > room })
	}
	return true
}

// RoomForCounts is what the other parts leave of some room.
func (s *Store) RoomForCounts(room int64) int64 {
	for _, it := range s.items {
		if it.Kind != OfCounts {
			room -= s.sizes[it]
		}
	}
	return max(room, 0)
}

// DropRevoked drops what revoked servers signed, so that it is replaced, and reports whether there was any.
// A snapshot may have the only copies of lost entries, so that stays until a server sends another. So do the counts
// that the roster lists as relics, since only they say whose those entries were.
func (s *Store) DropRevoked(signers Signers) bool {
	return s.remove(func(it item) bool {
		if !revoked(signers, it.Signer) || it.Kind.IsSection() {
			return false
		}
		return it.Kind != OfCounts || len(signers.RelicSections(it.Signer, event.Spans{it.Span})) == 0
	})
}

// Read gives the parts that cover any of what is wanted. Those that prove damaged are dropped.
func (s *Store) Read(wanted Holding) (parts []Part) {
	s.remove(func(it item) bool {
		if !wanted.asksFor(it) {
			return false
		}
		var p Part
		err := pack.Load(s.store, it.key(), &p)
		if err == nil {
			parts = append(parts, p)
		}
		return err != nil && !errors.Is(err, store.ErrUnreadable)
	})
	return parts
}

func (h Holding) asksFor(it item) bool {
	switch {
	case it.Kind == OfVolume:
		return h.Volumes.Overlaps(it.Span)
	case it.Kind.IsSection():
		return h.Snapshot.Covers(it.Span) && h.Sections&it.Kind.Section() != 0
	}
	return h.Counts.Overlaps(it.Span)
}
