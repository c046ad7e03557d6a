package ledger

import (
	"slices"
	"time"

	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// While no more pages than this are waiting, decoding is keeping up with the air, and need not use every core.
const keepingUp = 2

// MaxBytesInJobs bounds the size of the pages that one kind of job works on at once. A job holds its page in
// memory two or three times over. Ordinary pages are far smaller, so this holds back only pages of photos.
const MaxBytesInJobs = 32 << 20

// work is what remains to be done for one page.
type work struct {
	fresh     map[string]bool // keys of the items that are not in the decoded page
	queued    bool
	running   bool
	bytes     int64                // of the page, when its job began
	urgent    run.Parts            // the parts that somebody is waiting for
	fetched   bool                 // a rebuild brought it, so its ordinary bodies may wait (deferred.go)
	postponed bool                 // they are waiting, and it is not in the queue
	sealed    directory.SealedPage // what is waiting
	gathering *gathering
}

// A Fault is something that absorbing found broken.
type Fault struct {
	Item runstore.Item // it cannot be read, or does not match its seal
	Err  error
	// Shrank is set, with no item, if a damaged decoded page could not be made again in full. The ledger must be reopened.
	Shrank bool
}

// Absorb queues a new item to be decoded, and added to what is known of its page.
func (l *Ledger) Absorb(it runstore.Item) { l.schedule(it.Span.Page()).fresh[it.Key] = true }

// Hurry puts some parts of what is queued for a page ahead of other pages' work.
func (l *Ledger) Hurry(page event.Span, parts run.Parts) {
	if w := l.undecoded[page]; w != nil {
		w.urgent |= parts
		if w.postponed && parts.Has(run.Rest) {
			l.schedule(page)
		}
	}
}

func (l *Ledger) schedule(page event.Span) *work {
	w := l.undecoded[page]
	if w == nil {
		w = &work{fresh: map[string]bool{}}
		l.undecoded[page] = w
	}
	if w.postponed {
		w.postponed = false
		l.postponed = withoutPage(l.postponed, page)
	}
	if !w.queued {
		w.queued = true
		l.queue = append(l.queue, page)
	}
	return w
}

// Absorbing reports whether a page has items that are still to be decoded.
func (l *Ledger) Absorbing(page event.Span) bool { return l.undecoded[page] != nil }

// Decoding reports whether a page has items that no job has finished with. Once it has none, Lacking is up to date.
func (l *Ledger) Decoding(page event.Span) bool {
	w := l.undecoded[page]
	return w != nil && (w.queued || w.running || w.postponed)
}

// Behind reports whether the run store has any record that is not yet held. Pictures do not count.
func (l *Ledger) Behind() bool {
	behind := func(page event.Span) bool {
		has := l.Page(page)
		return l.Absorbing(page) &&
			slices.ContainsFunc(l.runStore.InPage(page), func(it runstore.Item) bool { return has.mayGainFrom(it) && !l.bringsPicture(it) })
	}
	return slices.ContainsFunc(l.toHold, behind) || l.anyInHand(behind)
}

// anyInHand tests the pages that have work and are not postponed. A long history has thousands that are, and these questions
// are asked at every turn of the server's loop.
func (l *Ledger) anyInHand(test func(page event.Span) bool) bool {
	return slices.ContainsFunc(l.inJobs, test) || slices.ContainsFunc(l.queue, test) || slices.ContainsFunc(l.gathered, test)
}

// mayGainFrom reports whether an item may have anything that the page lacks.
func (p Page) mayGainFrom(it runstore.Item) bool {
	switch {
	case it.Parts&(run.Rest|run.Sliced) != 0:
		return !p.Held.Covers(it.Span) && (!it.Parts.Has(run.Apart) || len(it.Carries().Minus(p.Held)) > 0)
	case it.Parts.Has(run.Essential):
		return !p.Essential.Covers(it.Span)
	}
	return !p.Known.Covers(it.Span)
}

// Queued is how many pages are waiting for a job.
func (l *Ledger) Queued() int { return len(l.queue) }

// Faults returns what has been found broken since the last call.
func (l *Ledger) Faults() []Fault {
	faults := l.faults
	l.faults = nil
	return faults
}

// Jobs starts work on queued pages, keeping no more than limit under way. Items that come for a page while it
// waits are absorbed together.
func (l *Ledger) Jobs(limit int) (jobs []Job) {
	// While decoding keeps up, one core is left to the links, since the channel stands idle when a request goes out late.
	for l.running < limit && l.bytesInJobs < MaxBytesInJobs && (l.running < max(1, limit-1) || len(l.queue) > keepingUp) {
		next := -1
		for i, page := range l.queue {
			if !l.undecoded[page].running && (next < 0 || l.sooner(page, l.queue[next])) {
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
	if l.running < limit {
		if job := l.digestJob(); job != nil {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// sooner puts first the pages that have been hurried, and last those that have only pictures to take in. Just before those
// go the ones that lack only ordinary bodies. Otherwise the newer goes first, since resent writes wait for it.
func (l *Ledger) sooner(a, b event.Span) bool {
	if urgent := l.undecoded[a].urgent != 0; urgent != (l.undecoded[b].urgent != 0) {
		return urgent
	}
	if records := l.recordsQueued(a); records != l.recordsQueued(b) {
		return records
	}
	if canWait := l.hasEssentialsOnly(b); canWait != l.hasEssentialsOnly(a) {
		return canWait
	}
	return event.CompareSpans(a, b) > 0
}

func (l *Ledger) hasEssentialsOnly(page event.Span) bool {
	s := l.decodedPages[page]
	return s != nil && s.heldCount < page.Len() && s.essential.Covers(page)
}

// A task is what one job is given, and what it finds.
type task struct {
	old          decodedPage
	fresh, items []runstore.Item
	mayGather    bool
	inTwoSteps   bool // it takes only the index and the essentials of its one fresh item

	assembly *run.Assembly
	slice    sliceState
	draft    *draft // nil if the job has failed, or has only gathered slices
	gathered bool   // the slices were only added to the assembly, and the decoded page is still to be made
	faults   []Fault
}

// freshItems is those of a page's items that no job has taken.
func (l *Ledger) freshItems(page event.Span) []runstore.Item {
	w := l.undecoded[page]
	return slices.DeleteFunc(slices.Clone(l.runStore.InPage(page)), func(it runstore.Item) bool { return !w.fresh[it.Key] })
}

func (l *Ledger) job(page event.Span) Job {
	w := l.undecoded[page]
	t := &task{old: decodedPage{page: page}, items: slices.Clone(l.runStore.InPage(page))}
	t.fresh = l.freshItems(page)
	if s := l.decodedPages[page]; s != nil {
		t.old = *s
	}
	// Two steps cost more than one, but where decoding is behind, other pages' essentials must not wait for these bodies.
	t.inTwoSteps = w.fetched && !w.urgent.Has(run.Rest) && len(l.queue) > keepingUp && len(t.old.known) == 0 && len(t.items) == 1 && len(t.fresh) == 1 && canWait(t.fresh[0])
	t.slice = t.old.slice
	t.mayGather = l.mayGather(w) && len(t.fresh) > 0 // a job with nothing fresh is there to make the decoded page
	if w.gathering != nil {
		t.assembly = w.gathering.assembly
	}
	clear(w.fresh)
	w.queued = false
	w.running = true
	l.inJobs = append(l.inJobs, page)
	w.bytes = l.PageBytes(page)
	l.bytesInJobs += w.bytes
	space := l.begin()
	return func() func() {
		l.files.absorb(space, t)
		return func() {
			l.finish(w, t)
			l.end(space)
		}
	}
}

func (l *Ledger) finish(w *work, t *task) {
	page := t.old.page
	w.running = false
	l.inJobs = withoutPage(l.inJobs, page)
	l.bytesInJobs -= w.bytes
	l.faults = append(l.faults, t.faults...)
	if t.gathered {
		if w.gathering == nil {
			w.gathering = &gathering{assembly: t.assembly, since: l.now}
			l.gathered = append(l.gathered, page)
		}
		w.gathering.slice = t.slice
		return
	}
	w.gathering = nil
	l.gathered = slices.DeleteFunc(l.gathered, func(other event.Span) bool { return other == page })
	if t.inTwoSteps && len(t.faults) == 0 {
		l.Absorb(t.fresh[0])
	}
	if !w.queued {
		delete(l.undecoded, page)
	}
	filling, _ := l.Filling()
	s := l.decodedPages[page]
	grown := s != nil && (s.heldCount != t.old.heldCount || s.known.Len() != t.old.known.Len())
	if t.draft != nil && page != filling && !grown {
		l.install(t.draft)
	}
	l.postpone(page)
}

// A workspace is the memory that a job works in. The ledger lends it to one job after another; a sync.Pool would keep
// twice as much.
type workspace struct {
	layout
	scratch run.Scratch // for the entries of a run
	loaded  loaded      // or those of a decoded page
	usedAt  time.Duration
}

// begin counts a job as running, and lends it memory.
func (l *Ledger) begin() *workspace {
	l.running++
	n := len(l.spare) - 1
	if n < 0 {
		return &workspace{}
	}
	w := l.spare[n]
	l.spare = l.spare[:n]
	return w
}

func (l *Ledger) end(w *workspace) {
	if l.running--; isCrowd(cap(w.entities)) {
		return // it is too large to stand idle
	}
	w.usedAt = l.now
	clear(w.members[:cap(w.members)]) // each points into some page that an earlier job read, and would keep all of it in memory
	l.spare = append(l.spare, w)
}
