package ledger

import (
	"cmp"
	"errors"
	"slices"

	"lifeboat/internal/event"
	"lifeboat/internal/run"
	"lifeboat/internal/stock"
	"lifeboat/internal/store"
)

// keepingUp is how many pages may wait before every worker is used.
const keepingUp = 2

// work is what remains to be done for one page.
type work struct {
	fresh   map[string]bool // keys of the items that are not in the sheet
	queued  bool
	running bool
}

// A Fault is something that absorbing found broken.
type Fault struct {
	Item stock.Item // it cannot be read, or does not match its seal
	Err  error
	// Shrank is set, with no item, if a damaged sheet could not be made again in full. The ledger must be reopened.
	Shrank bool
}

// Absorb queues a new item to be decoded into its page's sheet.
func (l *Ledger) Absorb(it stock.Item) { l.schedule(it.Span.Page()).fresh[it.Key] = true }

func (l *Ledger) schedule(page event.Span) *work {
	w := l.backlog[page]
	if w == nil {
		w = &work{fresh: map[string]bool{}}
		l.backlog[page] = w
	}
	if !w.queued {
		w.queued, l.queue = true, append(l.queue, page)
	}
	return w
}

// Absorbing reports whether a page's sheet is behind its items.
func (l *Ledger) Absorbing(page event.Span) bool { return l.backlog[page] != nil }

// Behind reports whether any sheet lacks something that the stock has.
func (l *Ledger) Behind() bool {
	for page := range l.backlog {
		held := l.HeldIn(page)
		if slices.ContainsFunc(l.stock.InPage(page), func(it stock.Item) bool { return !held.Covers(it.Span) }) {
			return true
		}
	}
	return false
}

// Faults returns what has been found broken since the last call.
func (l *Ledger) Faults() []Fault {
	faults := l.faults
	l.faults = nil
	return faults
}

// Jobs starts work on queued pages, keeping no more than limit under way. Items that come for a page while it
// waits are absorbed together.
func (l *Ledger) Jobs(limit int) (jobs []Job) {
	// While it keeps up, it leaves one core to the links: a late grant idles the channel.
	for l.running < limit && (l.running < max(1, limit-1) || len(l.queue) > keepingUp) {
		next := -1
		for i, page := range l.queue {
			if !l.backlog[page].running && (next < 0 || l.sooner(page, l.queue[next])) {
				next = i
			}
		}
		if next < 0 {
			break
		}
		page := l.queue[next]
		l.queue = slices.Delete(l.queue, next, next+1)
		jobs = append(jobs, l.job(page))
	}
	return jobs
}

// sooner puts last the pages that lack only ordinary bodies. Otherwise the newer goes first, since resent writes wait for it.
func (l *Ledger) sooner(a, b event.Span) bool {
	if canWait := l.hasEssentialsOnly(b); canWait != l.hasEssentialsOnly(a) {
		return canWait
	}
	return event.CompareSpans(a, b) > 0
}

func (l *Ledger) hasEssentialsOnly(page event.Span) bool {
	s := l.sheets[page]
	return s != nil && s.heldCount < page.Len() && s.essential.Covers(page)
}

func (l *Ledger) job(page event.Span) Job {
	w, items := l.backlog[page], slices.Clone(l.stock.InPage(page))
	fresh := slices.DeleteFunc(slices.Clone(items), func(it stock.Item) bool { return !w.fresh[it.Key] })
	old := sheet{page: page}
	if s := l.sheets[page]; s != nil {
		old = *s
	}
	clear(w.fresh)
	w.queued, w.running = false, true
	y := l.begin()
	return func() func() {
		d, faults := l.files.absorb(y, &old, fresh, items)
		return func() {
			defer l.end(y)
			if w.running = false; !w.queued {
				delete(l.backlog, page)
			}
			l.faults = append(l.faults, faults...)
			if filling, _ := l.Filling(); d != nil && page != filling && (l.sheets[page] == nil || l.sheets[page].heldCount == old.heldCount) {
				l.install(d)
			}
		}
	}
}

// begin counts a job as running, and lends it memory. A sync.Pool would keep twice as much.
func (l *Ledger) begin() (y *layout) {
	l.running++
	if n := len(l.spare) - 1; n >= 0 {
		y, l.spare = l.spare[n], l.spare[:n]
		return y
	}
	return newLayout()
}

func (l *Ledger) end(y *layout) {
	l.running--
	l.spare, y.usedAt = append(l.spare, y), l.now
}

// absorb makes a page's next sheet from its last one and some fresh items.
func (f *files) absorb(y *layout, old *sheet, fresh, items []stock.Item) (*draft, []Fault) {
	m := newMerger(old.page)
	m.room = &y.room
	if len(old.known) > 0 && (old.name == "" || len(old.known.Minus(stock.Sum(fresh).Whole)) > 0) {
		if entries, err := f.entries(old); err == nil {
			m.add(entries)
		}
	}
	faults := m.addItems(f.stock, fresh)
	if !m.covers(old) { // a fresh item has been replaced or damaged, or the old sheet has
		if entries, err := f.entries(old); err == nil {
			m.add(entries)
		}
	}
	if !m.covers(old) {
		f.shelf.Delete(old.name) // or the reopened ledger would believe its summary again
		return nil, append(faults, Fault{Shrank: true, Err: ErrStale})
	}
	slice := old.slice
	if m.sliced != nil {
		slice = sliceState{m.sliced.Seal, run.Lacking(Between(m.copies(), m.sliced.Span))}
	}
	return f.write(y, old.page, items, m.entries(), slice), faults
}

// A merger joins what several runs know of one page.
type merger struct {
	page   event.Span
	slots  []*event.Entry
	sliced *stock.Item // the last slice added
	room   *run.Room   // if set, where the next run is opened
}

func newMerger(page event.Span) *merger {
	return &merger{page: page, slots: make([]*event.Entry, page.Len())}
}

// add never changes the entries.
func (m *merger) add(entries []event.Entry) {
	for i := range entries {
		e := &entries[i]
		if slot := &m.slots[e.Position.Seq-m.page.From]; *slot == nil || (*slot).Body == nil {
			*slot = e
		}
	}
}

func (m *merger) addItems(st *stock.Stock, items []stock.Item) (faults []Fault) {
	for _, it := range items {
		if m.has(it.Span, true) {
			continue
		}
		r, err := st.Read(it)
		var entries []event.Entry
		if err == nil {
			entries, err = m.open(&r)
		}
		if err == nil && it.Parts.Has(run.Sliced) {
			m.sliced = &it
		} else if err != nil {
			if errors.Is(err, store.ErrMissing) {
				err = ErrStale
			}
			faults = append(faults, Fault{Item: it, Err: err})
		}
		m.add(entries)
	}
	return faults
}

// open gives the room to the first run, which is nearly always the only one.
func (m *merger) open(r *run.Run) ([]event.Entry, error) {
	room := cmp.Or(m.room, new(run.Room))
	m.room = nil
	return r.OpenIn(room)
}

func (m *merger) has(span event.Span, bodies bool) bool {
	return !slices.ContainsFunc(m.slots[span.From-m.page.From:][:span.Len()], func(e *event.Entry) bool {
		return e == nil || bodies && e.Body == nil
	})
}

// covers reports whether nothing of a sheet is absent.
func (m *merger) covers(s *sheet) bool {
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
