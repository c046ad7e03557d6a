package ledger

import (
	"errors"
	"slices"
	"sync"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// ErrStale means that a view can no longer be read. A new one can.
var ErrStale = errors.New("the history changed while it was being read")

// files reads and writes decoded pages. Its methods are safe on any goroutine.
type files struct {
	fileCache store.FileCache
	runStore  *runstore.Store
	charts    numbers
	hashed    hashed

	mutex   sync.Mutex
	damaged []event.Span
	latest  map[event.Span]*decodedPage // of each page that has been replaced
}

// writeBase puts a decoded page in the file cache. If the disk refuses it, the decoded page stays in memory.
func (f *files) writeBase(w *workspace, m *merger, items []runstore.Item, slice sliceState) *draft {
	entries := m.entries()
	name := baseName(m.page, items)
	w.layBase(entries, m.source())
	w.SliceSeal = slice.seal
	w.Lacking = slice.lacking
	err := f.fileCache.Put(name, w.write)
	d := w.baseDraft(name, m.page, items, &f.charts)
	d.decodedPage.slice = slice
	if err != nil {
		d.decodedPage.base = nil
		d.decodedPage.refused = true
		d.decodedPage.entries = copies(entries)
		*w = workspace{} // the decoded page keeps the bodies that lie in it
	}
	return d
}

// reopen reads the summaries of the decoded page that was made from exactly these items.
func (f *files) reopen(page event.Span, items []runstore.Item, sizes map[string]int) (*draft, error) {
	read := func(name string) (*summary, error) {
		return readSummary(sizes[name], func(offset, n int) ([]byte, error) { return f.fileCache.Read(name, offset, n) })
	}
	name := baseName(page, items)
	supplement, errSupplement := read(supplementName(page, items))
	if errSupplement == nil {
		name = supplement.Base
	}
	s, err := read(name)
	// A decoded page that knows more than its items can prove was made before one of them was lost.
	if err != nil || s.bloated() || errSupplement == nil && supplement.bloated() || len(s.Known.Minus(runstore.Sum(items).Index)) > 0 {
		return nil, store.ErrDamaged
	}
	if errSupplement != nil {
		return s.baseDraft(name, page, items, &f.charts), nil
	}
	if supplement.BaseFingerprint != s.Fingerprint || len(supplement.Ends) != len(s.Ends) {
		return nil, store.ErrDamaged
	}
	d := supplement.supplementDraft(s.baseDraft(name, page, items, &f.charts).decodedPage.base, page, items)
	d.authors = s.Authors
	return d, nil
}

// entries is every known entry of a decoded page, in order. The caller must not change them.
func (f *files) entries(s *decodedPage) ([]event.Entry, error) {
	if s.base == nil {
		return s.entries, nil
	}
	var page loaded
	if f.load(s, &page) != nil {
		if latest := f.successor(s); latest != nil {
			entries, err := f.entries(latest)
			return s.appendAsItWas(nil, entries), err
		}
		return f.recompute(s)
	}
	if len(s.known) == 1 {
		return page.entries, nil
	}
	return slices.DeleteFunc(page.entries, func(e event.Entry) bool { return e.Position.Seq == 0 }), nil
}

// loaded is a decoded page's files, read whole. Its memory can serve one page after another.
type loaded struct {
	entries []event.Entry // one for each position from the first known to the last; zero where none is known
	inBase  []bool        // for each of those, whether the base has its body
	base    []byte
	extra   []byte // the supplement
}

// load reads a decoded page's files, and puts its entries in order.
func (f *files) load(s *decodedPage, page *loaded) (err error) {
	if len(s.known) == 0 {
		return nil
	}
	hull := s.known.Hull()
	page.entries = slices.Grow(page.entries[:0], hull.Len())[:hull.Len()]
	page.inBase = slices.Grow(page.inBase[:0], hull.Len())[:hull.Len()]
	page.base, err = s.base.readAll(f.fileCache, page.base)
	if err != nil {
		return err
	}
	var r rowReader
	named := f.charts.all()
	for _, g := range s.base.groups {
		from, to := s.base.bounds(g.place)
		for r.start(page.base[from:to], named[g.chart:g.chart+1:g.chart+1]); r.more(); {
			flags, seq := r.head()
			if seq < hull.From || seq > hull.To {
				return store.ErrDamaged
			}
			if flags&isPointer != 0 {
				r.uvarint()
				continue
			}
			e := &page.entries[seq-hull.From]
			r.entry(e, flags, s.base)
			page.inBase[seq-hull.From] = e.Body != nil
		}
	}
	if s.supplement == nil || r.bad {
		return r.err()
	}
	return f.loadSupplement(s.supplement, hull, page)
}

func (f *files) loadSupplement(supplement *file, hull event.Span, page *loaded) (err error) {
	page.extra, err = supplement.readAll(f.fileCache, page.extra)
	if err != nil {
		return err
	}
	var r rowReader
	for place := range supplement.ends {
		from, to := supplement.bounds(uint32(place))
		for r.start(page.extra[from:to], nil); r.more(); {
			seq, body := r.body()
			if seq < hull.From || seq > hull.To {
				return store.ErrDamaged
			}
			page.entries[seq-hull.From].Body = body
		}
	}
	return r.err()
}

// chart appends one entity's entries of a decoded page.
func (f *files) chart(to []event.Entry, s *decodedPage, entity event.Entity, number chartNumber) ([]event.Entry, error) {
	if s.base != nil {
		g, ok := s.groupOf(number)
		if !ok {
			return to, nil
		}
		if longer, err := f.readChart(to, s, entity, g.place); err == nil {
			return longer, nil
		}
		if latest := f.successor(s); latest != nil {
			entries, err := f.chart(nil, latest, entity, number)
			return s.appendAsItWas(to, entries), err
		}
	}
	entries, err := f.entries(s)
	for i := range entries {
		elsewhere := i < len(s.stampedOn) && s.stampedOn[i] != number && s.stampedOn[i] != severalCharts
		if !elsewhere && slices.Contains(entries[i].Entities, entity) {
			to = append(to, entries[i])
		}
	}
	return to, err
}

func (f *files) readChart(to []event.Entry, s *decodedPage, entity event.Entity, place uint32) ([]event.Entry, error) {
	rows, err := s.base.readGroup(f.fileCache, place)
	if err != nil {
		return nil, err
	}
	next := len(to)
	var r rowReader
	shared := pointers{}
	for r.start(rows, []event.Entity{entity}); r.more(); {
		to = append(to, event.Entry{})
		if place, elsewhere := r.next(&to[len(to)-1], s.base); elsewhere {
			shared[place] = append(shared[place], len(to)-1)
		}
	}
	if err := shared.follow(f.fileCache, s.base, to); err != nil {
		return nil, err
	}
	if s.supplement == nil {
		return to, r.err()
	}
	rows, err = s.supplement.readGroup(f.fileCache, place)
	if err != nil {
		return nil, err
	}
	for r.start(rows, nil); r.more(); {
		seq, body := r.body()
		for next < len(to) && to[next].Position.Seq != seq {
			next++
		}
		if next == len(to) {
			return nil, store.ErrDamaged
		}
		to[next].Body = body
	}
	return to, r.err()
}

// recompute answers from the runs when a decoded page's file fails, and has the file written again.
func (f *files) recompute(s *decodedPage) ([]event.Entry, error) {
	f.mutex.Lock()
	if !slices.Contains(f.damaged, s.page) {
		f.damaged = append(f.damaged, s.page)
	}
	f.mutex.Unlock()
	m := newMerger(s.page)
	m.addItems(f.runStore, s.items)
	if !m.covers(s) {
		return nil, ErrStale
	}
	return m.copies(), nil
}

func (f *files) takeDamaged() []event.Span {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	pages := f.damaged
	f.damaged = nil
	return pages
}
