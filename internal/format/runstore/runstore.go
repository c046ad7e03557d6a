package runstore

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// A Store is the runs in one store. Only Read and Readable may be called from other goroutines.
type Store struct {
	store store.Store
	pages map[event.Span][]Item // each in order
	reach map[event.Span]uint32 // no item of the page ends later
	bytes int64
	count int
	// suspended items are in the store, and in nothing above.
	suspended []Item
	// So are withheld ones.
	withheld []Item
	apart    apart

	// items and holdings are cached until the next change.
	items    []Item
	holdings *Holdings
	version  uint64
}

// Open lists the runs in a store. It reads none of them.
func Open(st store.Store) *Store {
	s := &Store{store: st, pages: map[event.Span][]Item{}, reach: map[event.Span]uint32{}}
	for key, size := range st.List() {
		if it, ok := itemOf(key, size); ok && run.IsDocket(it.Span) {
			s.withheld = append(s.withheld, it)
		} else if ok {
			s.pages[it.Span.Page()] = append(s.pages[it.Span.Page()], it)
			s.changed(it, +1)
		}
	}
	for _, items := range s.pages {
		slices.SortFunc(items, compare)
	}
	slices.SortFunc(s.withheld, compare)
	return s
}

func compare(a, b Item) int {
	return cmp.Or(event.CompareSpans(a.Span, b.Span), cmp.Compare(a.Key, b.Key))
}

func (s *Store) changed(it Item, sign int) {
	s.bytes += int64(sign * it.Size)
	s.count += sign
	s.reach[it.Span.Page()] = max(s.reach[it.Span.Page()], it.Span.To)
	s.items = nil
	s.holdings = nil
	s.apart.changed(it, sign)
	s.version++
}

// Read gets a run, and checks its parts against its seal.
func (s *Store) Read(it Item) (r run.Run, err error) {
	if err = pack.Load(s.store, it.Key, &r); err != nil {
		return r, err
	}
	if keyOf(&r) != it.Key {
		return r, store.ErrDamaged
	}
	return r, r.Checkable().CheckParts()
}

// ErrNoIndex is returned for a run that cannot be read, because no copy of its index is held.
var ErrNoIndex = errors.New("the run's index is missing")

// Add keeps a verified run, joined with any parts already held under its seal, and drops what it makes redundant.
// It returns the item that now holds the run, and whether that is new.
func (s *Store) Add(r run.Run) (Item, bool, error) {
	page := r.Seal.Span().Page()
	rivals := s.pages[page]
	if r.Seal.From > s.reach[page] {
		rivals = nil // each commit extends its page, which can have thousands of items
	}
	for _, it := range rivals {
		if it.Seal != r.Seal.ID() || it.Parts&run.Page&^r.Parts() == 0 {
			continue
		}
		if held, err := s.Read(it); err == nil && held.Seal.Signature == r.Seal.Signature {
			r.Borrow(held)
		}
	}
	if !r.Parts().Has(run.Index) {
		return Item{}, false, ErrNoIndex
	}
	if r.Parts().Has(run.Whole) {
		r = r.Only(run.Whole)
	}
	added := ItemOf(r)
	if i := slices.IndexFunc(rivals, func(it Item) bool { return it.replaces(added) }); i >= 0 {
		return rivals[i], false, nil
	}
	added = s.put(r)
	if len(rivals) > 0 {
		s.drop(page, func(it Item) bool { return it.Key != added.Key && added.replaces(it) })
	}
	return added, true, nil
}

// Successor is the item that has made one redundant, if it is gone for that reason.
func (s *Store) Successor(gone Item) (Item, bool) {
	items := s.pages[gone.Span.Page()]
	i := slices.IndexFunc(items, func(it Item) bool { return it.replaces(gone) })
	if _, held := slices.BinarySearchFunc(items, gone, compare); held || i < 0 {
		return Item{}, false
	}
	return items[i], true
}

// Shrink replaces an item with a smaller copy of its run.
func (s *Store) Shrink(it Item, r run.Run) {
	if s.put(r).Key != it.Key {
		s.Remove(it)
	}
}

func (s *Store) put(r run.Run) Item {
	value := pack.Record(r)
	it, _ := itemOf(keyOf(&r), len(value))
	if s.insert(it) {
		s.store.Put(it.Key, value)
		s.supersede(it)
	}
	return it
}

// insert lists an item, and reports whether it is new.
func (s *Store) insert(it Item) bool {
	page := it.Span.Page()
	i, found := slices.BinarySearchFunc(s.pages[page], it, compare)
	if !found {
		s.pages[page] = slices.Insert(s.pages[page], i, it)
		s.changed(it, +1)
	}
	return !found
}

// Remove drops an item, and reports whether it was there.
func (s *Store) Remove(it Item) bool {
	before := s.count
	s.drop(it.Span.Page(), func(held Item) bool { return held.Key == it.Key })
	return s.count < before
}

func (s *Store) drop(page event.Span, test func(Item) bool) {
	for _, it := range s.take(page, test) {
		s.store.Delete(it.Key)
	}
}

// take stops listing some items of a page, and leaves the store alone.
func (s *Store) take(page event.Span, test func(Item) bool) (taken []Item) {
	s.pages[page] = slices.DeleteFunc(s.pages[page], func(it Item) bool {
		if !test(it) {
			return false
		}
		taken = append(taken, it)
		s.changed(it, -1)
		return true
	})
	if len(s.pages[page]) == 0 {
		delete(s.pages, page)
		delete(s.reach, page)
	}
	return taken
}

// InPage is the items of one page, in order. The slice is valid until the next change.
func (s *Store) InPage(page event.Span) []Item { return s.pages[page] }

// Pages is the bounds of every page with an item, in order.
func (s *Store) Pages() []event.Span {
	return slices.SortedFunc(maps.Keys(s.pages), event.CompareSpans)
}

// Items is every item, in order. The caller must not change the slice.
func (s *Store) Items() []Item {
	if s.items == nil {
		s.items = make([]Item, 0, s.count)
		for _, page := range s.Pages() {
			s.items = append(s.items, s.pages[page]...)
		}
	}
	return s.items
}

// Holdings is what the items add up to.
func (s *Store) Holdings() Holdings {
	if s.holdings == nil {
		s.holdings = new(Sum(s.Items()))
		for _, it := range s.suspended {
			*s.holdings = s.holdings.With(it.Span, run.Index)
		}
	}
	return *s.holdings
}

// Bytes is what the items take on disk.
func (s *Store) Bytes() int64 { return s.bytes }

// Len is how many items there are.
func (s *Store) Len() int { return s.count }

// Version changes whenever the items do.
func (s *Store) Version() uint64 { return s.version }
