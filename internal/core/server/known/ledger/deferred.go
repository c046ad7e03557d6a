package ledger

import (
	"slices"
	"sync"
	"time"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// Three quarters of the work of decoding a page goes on its ordinary bodies, which care seldom needs once they are
// hours old. A seal covers the compressed bytes, so those bodies are proved as soon as they arrive. A rebuild therefore
// puts off decoding them:
//
//  1. A page is postponed once its index and essentials are decoded and the rest is stored under the same seal. Only
//     spare cores work on it, and readers do not see the rest yet.
//  2. When the rebuild has nothing else to wait for, the postponed pages are called held. The first reader of each
//     decodes it, unless a job has got there first. A chart in use is still read without them.
//
// A server says that it is rebuilding until each is decoded, or has its fingerprint listed in the directory (listed.go).

// A deferral is the decoding that a held page still needs. It is safe on any goroutine.
type deferral struct {
	before *decodedPage // the page without its ordinary bodies
	item   runstore.Item
	items  []runstore.Item

	once  sync.Once
	draft *draft
	err   error
}

// decode gives the page with all its bodies. Only the first caller does the work, and the others wait for it.
// A reader has no workspace of its own.
func (d *deferral) decode(f *files, w *workspace) (*draft, error) {
	d.once.Do(func() {
		if w == nil {
			w = f.readers.borrow()
			defer f.readers.mutex.Unlock()
		}
		d.draft, d.err = f.supplement(w, d.before, d.item, d.items)
	})
	return d.draft, d.err
}

// A readersSpace is the one workspace in which readers decode. Each takes some 20 MB, and any number of staff may be reading.
type readersSpace struct {
	mutex sync.Mutex
	space *workspace
}

// borrow waits for the workspace. The caller must unlock the mutex when it has finished.
func (r *readersSpace) borrow() *workspace {
	r.mutex.Lock()
	if r.space == nil {
		r.space = new(workspace)
	}
	r.space.usedAt = 0
	return r.space
}

// tick frees the workspace once nobody has used it for a moment.
func (r *readersSpace) tick(now time.Duration) {
	if !r.mutex.TryLock() {
		return
	}
	defer r.mutex.Unlock()
	switch {
	case r.space == nil:
	case r.space.usedAt == 0:
		r.space.usedAt = now
	case now-r.space.usedAt > keepSpareFor:
		r.space = nil
	}
}

// complete is the version of a page whose files have all that it holds.
func (f *files) complete(s *decodedPage) (*decodedPage, error) {
	if s.deferred == nil {
		return s, nil
	}
	d, err := s.deferred.decode(f, nil)
	if err != nil {
		return nil, err
	}
	return d.decodedPage, nil
}

// fingerprint is the hash of a page's entries. It may have to decode them.
func (f *files) fingerprint(s *decodedPage) (event.Hash, error) {
	if whole, err := f.complete(s); err == nil {
		return whole.fingerprint, nil
	}
	entries, err := f.recompute(s)
	var y layout
	y.describe(event.Pointers(entries))
	return y.Fingerprint, err
}

// AbsorbFetched is Absorb for a run that a rebuild has fetched. Its ordinary bodies may be decoded late.
func (l *Ledger) AbsorbFetched(it runstore.Item) {
	l.Absorb(it)
	page := it.Span.Page()
	l.undecoded[page].fetched = true
	l.postpone(page)
}

// canWait reports whether an item is a whole page. It may leave out large bodies, which come by themselves.
func canWait(it runstore.Item) bool { return it.Parts.Has(run.Whole | run.Paged) }

// restOf is the item with a page's ordinary bodies, if those are all that the page has still to take in.
// A page that is held already cannot wait for a second item: to decode that, a reader would need its one workspace twice.
func (l *Ledger) restOf(page event.Span) (runstore.Item, bool) {
	s, fresh := l.decodedPages[page], l.freshItems(page)
	if s == nil || s.deferred != nil || !s.completedBy(fresh) || !canWait(fresh[0]) || !s.essential.Covers(fresh[0].Span) {
		return runstore.Item{}, false
	}
	return fresh[0], true
}

// reopenPostponed finds the index and the essentials of a page that was postponed before a restart, or gives nil.
func (f *files) reopenPostponed(page event.Span, items []runstore.Item, sizes map[string]int) *draft {
	if len(items) != 1 || !canWait(items[0]) {
		return nil
	}
	for _, name := range []string{baseName(page, []runstore.Item{items[0].WithoutRest()}), essentialsName(page, items)} {
		if d, err := f.reopenBase(name, page, items, sizes); err == nil && d.decodedPage.completedBy(items) {
			return d
		}
	}
	return nil
}

// postpone takes a page out of the queue, if it can wait.
func (l *Ledger) postpone(page event.Span) {
	w := l.undecoded[page]
	if w == nil || !w.queued || !w.fetched || w.urgent.Has(run.Rest) || w.running || w.gathering != nil {
		return
	}
	if it, ok := l.restOf(page); ok {
		w.sealed = sealedPageOf(it)
		w.queued = false
		w.postponed = true
		l.queue = withoutPage(l.queue, page)
		i, _ := slices.BinarySearchFunc(l.postponed, page, l.comparePostponed)
		l.postponed = slices.Insert(l.postponed, i, page)
		l.toHold = append(l.toHold, page)
	}
}

// comparePostponed puts last, and so decodes first, the pages that are not listed, since the rebuild waits for those. Otherwise
// the newer is decoded first.
func (l *Ledger) comparePostponed(a, b event.Span) int {
	switch listed := l.isListed(a); {
	case listed == l.isListed(b):
		return event.CompareSpans(a, b)
	case listed:
		return -1
	}
	return +1
}

func (l *Ledger) isListed(postponed event.Span) bool {
	return l.backlog.lists(l.undecoded[postponed].sealed)
}

func withoutPage(pages []event.Span, page event.Span) []event.Span {
	i := slices.Index(pages, page)
	return slices.Delete(pages, i, i+1)
}

// SpareJobs starts on up to so many postponed pages, but on listed ones only up to a total of mostListed. It starts none
// while other pages are queued.
func (l *Ledger) SpareJobs(most, mostListed int) (jobs []Job) {
	for len(jobs) < most && len(l.queue) == 0 && len(l.postponed) > 0 && l.bytesInJobs < MaxBytesInJobs {
		last := len(l.postponed) - 1
		page := l.postponed[last]
		if len(jobs) >= mostListed && l.isListed(page) {
			break
		}
		l.postponed = l.postponed[:last]
		l.undecoded[page].postponed = false
		l.sparedAt = l.now
		jobs = append(jobs, l.job(page))
	}
	return jobs
}

// SinceSpareJob is how long ago SpareJobs last started one.
func (l *Ledger) SinceSpareJob() time.Duration { return l.now - l.sparedAt }

// BeginRead counts one more reader, until done is called on any goroutine.
func (l *Ledger) BeginRead() (done func()) {
	l.readers.Add(1)
	return func() { l.readers.Add(-1) }
}

// Readers is how many have begun, and are not done.
func (l *Ledger) Readers() int { return int(l.readers.Load()) }

// CanHoldMore reports whether any postponed page is not yet held, and no other is queued. A reader of a held page may
// take a core to decode it, which the queue needs more.
func (l *Ledger) CanHoldMore() bool {
	return len(l.toHold) > 0 && !slices.ContainsFunc(l.queue, l.recordsQueued)
}

// HoldPostponed calls the postponed pages' bodies held, and reports whether any were not.
func (l *Ledger) HoldPostponed() (gained bool) {
	for _, page := range l.toHold {
		if w := l.undecoded[page]; w == nil || !w.postponed {
			continue
		}
		if it, ok := l.restOf(page); ok {
			l.hold(l.decodedPages[page], it)
			gained = true
		} else if l.decodedPages[page].deferred == nil { // its run has been lost meanwhile
			l.schedule(page)
		}
	}
	l.toHold = nil
	return gained
}

// Running is how many pages jobs are working on.
func (l *Ledger) Running() int { return l.running }

func (l *Ledger) hold(before *decodedPage, it runstore.Item) {
	s := *before
	s.held = it.Carries()
	s.heldCount = s.held.Len()
	s.items = slices.Clone(l.runStore.InPage(s.page))
	s.deferred = &deferral{before: before, item: it, items: s.items}
	s.fingerprint = event.Link(before.fingerprint, before.fingerprint) // it only tells this version from the others
	l.install(&draft{decodedPage: &s})
}

// hurryDeferred has jobs help the reader of some pages. They take the newest first, and a reader takes the oldest.
func (l *Ledger) hurryDeferred(pages []*decodedPage) {
	for _, s := range pages {
		if s.deferred != nil {
			l.Hurry(s.page, run.Whole)
		}
	}
}

// AsDecoded takes out of a new view the bodies that are held and not yet decoded, and returns it.
func (v *View) AsDecoded() *View {
	for i, s := range v.decodedPages {
		v.decodedPages[i] = s.asDecoded()
	}
	return v
}

// asDecoded is a page without the bodies that are held and not yet decoded.
func (s *decodedPage) asDecoded() *decodedPage {
	if s.deferred != nil {
		return s.deferred.before
	}
	return s
}
