package ledger

import (
	"cmp"
	"errors"
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// absorb makes the next version of a decoded page from the last one and some fresh items, unless it need only gather slices.
func (f *files) absorb(w *workspace, t *task) {
	others := t.assemble(f.runStore)
	if t.assembly != nil {
		named := t.old.known.Covers(t.assembly.Span())
		t.gathered = t.mayGather && named && len(others) == 0 && !t.assembly.Complete()
	} else if d := t.old.deferred; d != nil && len(others) == 1 && slices.Equal(d.items, t.items) {
		t.draft, _ = d.decode(f, w)
	} else if t.old.completedBy(others) {
		t.draft, _ = f.supplement(w, &t.old, others[0], t.items)
	}
	if !t.gathered && t.draft == nil {
		f.merge(w, t, others)
	}
}

// completedBy reports whether the fresh items are just the whole of the run that a decoded page's index came from. That is how
// nearly every page comes in a rebuild.
func (s *decodedPage) completedBy(fresh []runstore.Item) bool {
	if s.base == nil || len(fresh) != 1 || len(s.known) != 1 {
		return false
	}
	it := fresh[0]
	return it.Parts.Has(run.Whole) && it.Seal == s.base.source && it.Span == s.known[0] && s.heldCount < it.Span.Len()
}

// supplement decodes and files only the bodies that a decoded page lacks. Whatever fails here, merge finds again and reports.
func (f *files) supplement(w *workspace, old *decodedPage, it runstore.Item, items []runstore.Item) (*draft, error) {
	r, err := f.runStore.Read(it)
	if err != nil {
		return nil, err
	}
	if err := f.load(old, &w.loaded); err != nil {
		return nil, err
	}
	if old.essential.Covers(it.Span) {
		r = r.Only(run.Rest)
	}
	if err := r.OpenBodies(&w.scratch, w.loaded.entries); err != nil {
		return nil, err
	}
	entries := event.Pointers(w.loaded.entries)
	if anyShared(entries) {
		return nil, errShared
	}
	w.laySupplement(entries, old.base, w.loaded.inBase, f.options)
	if err := f.fileCache.Put(supplementName(old.page, items), w.write); err != nil {
		return nil, err
	}
	return w.supplementDraft(old.base, old.page, items), nil
}

// merge writes a new base, of all that the old decoded page, the assembly and some fresh items know.
func (f *files) merge(w *workspace, t *task, fresh []runstore.Item) {
	old := &t.old
	m := newMerger(old.page)
	m.scratch = &w.scratch
	m.withoutRest = t.inTwoSteps
	if len(old.known) > 0 && !t.assemblyReplacesOld() && old.worthReading(fresh) {
		if entries, err := f.entries(old); err == nil {
			m.add(entries)
		}
	}
	if t.assembly != nil {
		m.add(t.assembly.Entries)
	}
	t.faults = append(t.faults, m.addItems(f.runStore, fresh)...)
	if !m.covers(old) { // a fresh item has been replaced or damaged, or the old decoded page has
		if entries, err := f.entries(old); err == nil {
			m.add(entries)
		}
	}
	if !m.covers(old) {
		for _, file := range old.files() {
			f.fileCache.Delete(file.name) // or the reopened ledger would believe its summary again
		}
		t.faults = append(t.faults, Fault{Shrank: true, Err: ErrStale})
		return
	}
	t.draft = f.writeBase(w, m, t.baseName(), t.itemsRead(), t.slice)
}

// baseName names the new base. One that has only part of its item gets a name that says so.
func (t *task) baseName() string {
	if t.inTwoSteps {
		return essentialsName(t.old.page, t.items)
	}
	return baseName(t.old.page, t.itemsRead())
}

// worthReading reports whether the next version of a decoded page should start from this one. It need not if the fresh
// items have all that this has. But if they add nothing either, as when the server has just compacted the page, to read
// this one is quicker than to decode them.
func (s *decodedPage) worthReading(fresh []runstore.Item) bool {
	whole := runstore.Sum(fresh).Whole
	return s.base == nil || len(s.known.Minus(whole)) > 0 || len(whole.Minus(s.held)) == 0
}

// assemblyReplacesOld reports whether the old decoded page is only the index that the assembly has decoded too.
func (t *task) assemblyReplacesOld() bool {
	return t.assembly != nil && t.old.heldCount == 0 && t.old.base != nil && t.old.base.source == t.assembly.Seal()
}

// itemsRead is the items that went into the new decoded page. Its file is named after them, and a ledger that is opened
// later takes the name's word for what is in it. So the name must leave out any item that could not be read.
func (t *task) itemsRead() []runstore.Item {
	return slices.DeleteFunc(slices.Clone(t.items), func(it runstore.Item) bool {
		return slices.ContainsFunc(t.faults, func(fault Fault) bool { return fault.Item.Key == it.Key })
	})
}

// A merger joins what several runs know of one page.
type merger struct {
	page    event.Span
	slots   []*event.Entry
	added   int          // how many lists of entries have been
	seal    uint64       // of the last run added
	scratch *run.Scratch // if set, where the next run is opened

	withoutRest bool // the ordinary bodies are left undecoded
}

func newMerger(page event.Span) *merger {
	return &merger{page: page, slots: make([]*event.Entry, page.Len())}
}

// add never changes the entries.
func (m *merger) add(entries []event.Entry) {
	m.added++
	for i := range entries {
		e := &entries[i]
		if slot := &m.slots[e.Position.Seq-m.page.From]; *slot == nil || (*slot).Body == nil {
			*slot = e
		}
	}
}

func (m *merger) addItems(st *runstore.Store, items []runstore.Item) (faults []Fault) {
	for _, it := range items {
		if m.has(it.Span, true) {
			continue
		}
		r, err := st.Read(it)
		var entries []event.Entry
		if m.withoutRest {
			r = r.Only(run.Index | run.Essential)
		}
		if err == nil {
			entries, err = m.open(&r)
		}
		if err != nil {
			faults = append(faults, faultOf(it, err))
		}
		m.add(entries)
		m.seal = it.Seal
	}
	return faults
}

func faultOf(it runstore.Item, err error) Fault {
	if errors.Is(err, store.ErrMissing) {
		err = ErrStale
	}
	return Fault{Item: it, Err: err}
}

// source is the seal of the run that all the entries came from, or zero if they came from several.
func (m *merger) source() uint64 {
	if m.added > 1 {
		return 0
	}
	return m.seal
}

// open decodes a run. The first gets the job's scratch memory, and is nearly always the only one.
func (m *merger) open(r *run.Run) ([]event.Entry, error) {
	scratch := cmp.Or(m.scratch, new(run.Scratch))
	m.scratch = nil
	return r.OpenIn(scratch)
}

func (m *merger) has(span event.Span, bodies bool) bool {
	return !slices.ContainsFunc(m.slots[span.From-m.page.From:][:span.Len()], func(e *event.Entry) bool {
		return e == nil || bodies && e.Body == nil
	})
}

// covers reports whether nothing of a decoded page is absent.
func (m *merger) covers(s *decodedPage) bool {
	return !slices.ContainsFunc(s.known, func(span event.Span) bool { return !m.has(span, false) }) &&
		!slices.ContainsFunc(s.held, func(span event.Span) bool { return !m.has(span, true) })
}

func (m *merger) entries() []*event.Entry {
	return slices.DeleteFunc(slices.Clone(m.slots), func(e *event.Entry) bool { return e == nil })
}

func (m *merger) copies() []event.Entry { return copies(m.entries()) }

func copies(entries []*event.Entry) []event.Entry {
	out := make([]event.Entry, len(entries))
	for i, e := range entries {
		out[i] = *e
	}
	return out
}
