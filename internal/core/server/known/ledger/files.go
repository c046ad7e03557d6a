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
	fileCache   store.FileCache
	runStore    *runstore.Store
	options     Options
	postings    postings
	contents    *cache[*contents]
	authors     *cache[map[event.ID]author]
	times       *cache[[]uint64]
	contentSums *cache[[]uint64]
	hashed      hashed
	byDigest    sync.Map // of each page's last hashByDigest
	recent      recentReads
	readers     readersSpace

	mutex   sync.Mutex
	damaged []event.Span
	latest  map[event.Span]*decodedPage // of each page that has been replaced
}

// writeBase puts a decoded page in the file cache. If the disk refuses it, the decoded page stays in memory.
func (f *files) writeBase(w *workspace, m *merger, name string, items []runstore.Item, slice sliceState) *draft {
	entries := m.entries()
	w.layBase(entries, m.source(), f.options)
	w.SliceSeal = slice.seal
	w.Lacking = slice.lacking
	err := f.fileCache.Put(name, w.write)
	d := w.baseDraft(name, m.page, items, f.postingsOf(m.page, w.entities))
	d.decodedPage.slice = slice
	if err != nil {
		d.decodedPage.base = nil
		d.decodedPage.refused = true
		d.decodedPage.entries = copies(entries)
		*w = workspace{} // the decoded page keeps the bodies that lie in it
	}
	return d
}

func (f *files) reader(name string) func(offset, n int) ([]byte, error) {
	return func(offset, n int) ([]byte, error) { return f.fileCache.Read(name, offset, n) }
}

// reopen reads the summaries of the decoded page that was made from exactly these items.
func (f *files) reopen(page event.Span, items []runstore.Item, sizes map[string]int) (*draft, error) {
	name, extra := baseName(page, items), supplementName(page, items)
	supplement, errSupplement := readSummary(sizes[extra], f.reader(extra))
	if errSupplement == nil {
		name = supplement.Base
	}
	d, err := f.reopenBase(name, page, items, sizes)
	if err != nil || errSupplement == nil && supplement.BaseFingerprint != d.decodedPage.fingerprint {
		return nil, store.ErrDamaged
	}
	if errSupplement == nil {
		d.decodedPage = supplement.supplementDraft(d.decodedPage.base, page, items).decodedPage
		d.notes.Referred = supplement.Notes.Referred
	}
	return d, nil
}

func (f *files) reopenBase(name string, page event.Span, items []runstore.Item, sizes map[string]int) (*draft, error) {
	s, err := readSummary(sizes[name], f.reader(name))
	if err != nil || !s.provedBy(items) {
		return nil, store.ErrDamaged
	}
	c, err := s.Contents.read(f.reader(name))
	if err != nil {
		return nil, err
	}
	return s.baseDraft(name, page, items, f.postingsOf(page, c.entities())), nil
}

// summaryOf reads a base's summary again. It fails if the file has been replaced.
func (f *files) summaryOf(b *base) (*summary, error) {
	s, err := readSummary(b.size, f.reader(b.name))
	if err != nil || s.Fingerprint != b.fingerprint {
		return nil, store.ErrDamaged
	}
	return s, nil
}

// baseContents fails for a page that is in memory, or whose file cannot be read. The caller should then go by its entries.
func (f *files) baseContents(s *decodedPage) (*contents, bool) {
	if s.base == nil {
		return nil, false
	}
	c, err := f.contentsOf(s, &s.base.file)
	return c, err == nil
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
	if s, err = f.complete(s); err != nil {
		return err
	}
	hull := s.known.Hull()
	page.entries = slices.Grow(page.entries[:0], hull.Len())[:hull.Len()]
	page.inBase = slices.Grow(page.inBase[:0], hull.Len())[:hull.Len()]
	c, err := f.contentsOf(s, &s.base.file)
	if err != nil {
		return err
	}
	page.base, err = c.readAll(f.fileCache, page.base)
	if err != nil {
		return err
	}
	var r rowReader
	named := make([]event.Entity, 0, min(len(c.Places), hull.Len())) // those that some entry is on alone
	for place := range uint32(len(c.Places)) {
		from, to := c.bounds(place)
		for r.start(page.base[from:to], nil); r.more(); {
			flags, seq := r.head()
			if seq < hull.From || seq > hull.To {
				return store.ErrDamaged
			}
			if flags&isPointer != 0 {
				r.uvarint()
				continue
			}
			if flags&hasSeveral == 0 && r.entity == nil {
				named = append(named, c.entityAt(place))
				r.entity = slices.Clip(named[len(named)-1:])
			}
			e := &page.entries[seq-hull.From]
			r.entry(e, flags, c)
			page.inBase[seq-hull.From] = e.Body != nil
		}
	}
	if s.supplement == nil || r.bad {
		return r.err()
	}
	return f.loadSupplement(s, hull, page)
}

func (f *files) loadSupplement(s *decodedPage, hull event.Span, page *loaded) error {
	supplement, err := f.contentsOf(s, s.supplement)
	if err != nil {
		return err
	}
	page.extra, err = supplement.readAll(f.fileCache, page.extra)
	if err != nil {
		return err
	}
	var r rowReader
	for place := range supplement.Ends {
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
func (f *files) chart(to []event.Entry, s *decodedPage, entity event.Entity) ([]event.Entry, error) {
	if s.base != nil {
		if longer, err := f.readChart(to, s, entity); err == nil {
			return longer, nil
		}
		if latest := f.successor(s); latest != nil {
			entries, err := f.chart(nil, latest, entity)
			return s.appendAsItWas(to, entries), err
		}
	}
	entries, err := f.entries(s)
	hash := hashOf(entity)
	for i := range entries {
		if s.mayName(i, hash) && slices.Contains(entries[i].Entities, entity) {
			to = append(to, entries[i])
		}
	}
	return to, err
}

func (f *files) readChart(to []event.Entry, s *decodedPage, entity event.Entity) ([]event.Entry, error) {
	c, err := f.contentsOf(s, &s.base.file)
	if err != nil {
		return nil, err
	}
	place, found := c.placeOf(entity)
	if !found {
		return to, nil
	}
	if s, err = f.complete(s); err != nil {
		return nil, err
	}
	rows, err := c.readGroup(f.fileCache, place)
	if err != nil {
		return nil, err
	}
	start := len(to)
	to = slices.Grow(to, int(c.Lengths[place]))
	var r rowReader
	shared := pointers{}
	for r.start(rows, []event.Entity{entity}); r.more(); {
		to = append(to, event.Entry{})
		if place, elsewhere := r.next(&to[len(to)-1], c); elsewhere {
			shared[place] = append(shared[place], len(to)-1)
		}
	}
	if err := shared.follow(f.fileCache, c, to); err != nil {
		return nil, err
	}
	if s.supplement == nil || r.bad {
		return to, r.err()
	}
	return to, f.readBodies(to[start:], s, place)
}

// readBodies gives the entries of one group the bodies that are in the supplement.
func (f *files) readBodies(entries []event.Entry, s *decodedPage, place uint32) error {
	c, err := f.contentsOf(s, s.supplement)
	if err != nil {
		return err
	}
	rows, err := c.readGroup(f.fileCache, place)
	if err != nil {
		return err
	}
	var r rowReader
	for r.start(rows, nil); r.more(); {
		seq, body := r.body()
		for len(entries) > 0 && entries[0].Position.Seq != seq {
			entries = entries[1:]
		}
		if len(entries) == 0 {
			return store.ErrDamaged
		}
		entries[0].Body = body
	}
	return r.err()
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
