// Package ledger is what a server's runs add up to: which entries are known and held, in what order, and where to
// find them by entity. It knows nothing of sync or of medicine.
//
// Pages are packed for the air, in order of time, and one takes about 50 ms to decode. A chart has entries in many.
// So each page is decoded once, and kept as a decodedPage: a summary in memory, and the entries, grouped by entity, in the
// file cache. To absorb a run is to add it to its decodedPage. The ledger decides which page to absorb next (absorb.go),
// and how little of it need be decoded (merge.go, gather.go). It also stamps new events (stamp.go), and reads charts (view.go).
//
// Little stays in memory for an old page. Postings say which pages name an entity (postings.go), and the order keeps the
// ends of each stretch of one phone's stamps (stamps.go). The rest is read from the page's file when it is needed
// (contents.go). What does stay in memory is stored for each 32 pages as a digest, which is all that a start reads (digest.go).
//
// Its invariants:
//  1. All of it can be recomputed from the runs. So a file that is lost or damaged costs time, and never an answer.
//  2. A body is called held only once it is proved by a seal and can be read. A reader waits for a page's decoding only
//     at the end of a rebuild (deferred.go).
//  3. A decoded page only gains. If one cannot be made again in full, the ledger says so, and must be opened afresh.
//  4. Only the page that is being stamped ever changes in place. The others are replaced, so a View is a snapshot that
//     any goroutine may read.
//  5. Whatever takes time in proportion to a page is a Job, except for entering in the order its outside writes,
//     its second stamps, and the former positions of an import over lost pages.
package ledger

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// A Job is work that may run on any goroutine. What it returns must be called back on the ledger's.
type Job = func() (finish func())

const (
	// A replaced decoded page's file stays this long, for the readers that still have it in view.
	retireAfter = 2 * time.Minute
	// A finished job's memory stays long enough for the next page of a rebuild.
	keepSpareFor = 500 * time.Millisecond
)

// A Ledger has one decoded page for each page that any run touches.
type Ledger struct {
	runStore      *runstore.Store
	files         *files
	decodedPages  map[event.Span]*decodedPage
	sorted        []*decodedPage // the same, in order
	known         event.Spans
	returned      event.Spans
	awaited       awaited
	newlyReturned []event.Span // not yet merged into returned
	stamps        *order.Index
	writers       writers
	open          *openTerm
	album         album
	unfiled       int // the bytes of stamped entries that are only in memory

	undecoded      map[event.Span]*work
	queue          []event.Span // pages with work that has not started
	postponed      []event.Span // pages whose ordinary bodies wait for a spare core, the next last
	backlog        backlog
	toHold         []event.Span  // those that have been postponed since HoldPostponed last looked
	sparedAt       time.Duration // when a job last started on one of them
	readers        atomic.Int32
	running        int
	inJobs         []event.Span // the pages that are being absorbed
	bytesInJobs    int64        // the size of those jobs' pages
	gathered       []event.Span // pages with a gathering
	slicesExpected bool
	spare          []*workspace // the memory of finished jobs, the least recent first
	retired        []retiredFile
	now            time.Duration
	fitContentsAt  time.Duration
	version        uint64
	pagesVersion   uint64
	watch          *Watch
	faults         []Fault

	undigested   map[event.Position]time.Duration // when each volume last changed, if it has since its digest
	digesting    bool
	nextDigestAt time.Duration
}

type retiredFile struct {
	page event.Span
	name string
	at   time.Duration
}

// Options say how a ledger indexes entities.
type Options struct {
	// Kinship is the same for the entities that Kin gives together. If it is nil, each stands alone.
	Kinship func(event.Entity) event.Entity
	// Refers gives the records that a body names. If it is nil, none does.
	Refers func(kind string, body []byte) []event.ID
	// Release is the program's. Indexes that another release stored are made again.
	Release string
}

// Open reads what it can of the decoded pages that still match the run store, and queues every other page to be absorbed.
func Open(st *runstore.Store, fileCache store.FileCache, options Options) *Ledger {
	l := &Ledger{
		runStore: st, files: &files{fileCache: fileCache, runStore: st, options: options},
		decodedPages: map[event.Span]*decodedPage{}, undecoded: map[event.Span]*work{}, writers: writers{}, undigested: map[event.Position]time.Duration{},
	}
	l.backlog.pages = map[event.Span]directory.SealedPage{}
	l.files.contents, l.files.authors = newCache[*contents](mostContents), newCache[map[event.ID]author](mostAuthors)
	l.files.times = newCache[[]uint64](mostSummed)
	l.files.contentSums = newCache[[]uint64](mostSummed)
	l.stamps = order.NewIndexOn(l.readStretch)
	unused := fileCache.List()
	var volume event.Position
	for _, page := range st.Pages() {
		if start, _ := volumeOf(page); start != volume {
			if volume = start; l.openDigest(volume, unused) {
				delete(unused, digestName(volume))
			}
		}
		if l.decodedPages[page] == nil {
			l.openPage(page, unused)
		}
		for _, f := range l.decodedPages[page].files() {
			delete(unused, f.name)
		}
	}
	for name := range unused {
		if !strings.HasPrefix(name, store.KeptPrefix) {
			fileCache.Delete(name)
		}
	}
	return l
}

// openPage is for a page that no digest has.
func (l *Ledger) openPage(page event.Span, sizes map[string]int) {
	items := slices.Clone(l.runStore.InPage(page))
	if d, err := l.files.reopen(page, items, sizes); err == nil {
		l.install(d)
		return
	}
	if d := l.files.reopenPostponed(page, items, sizes); d != nil {
		l.install(d)
		l.AbsorbFetched(items[0])
		return
	}
	for _, it := range items {
		l.Absorb(it)
	}
}

// install puts a decoded page in place of its last version.
func (l *Ledger) install(d *draft) {
	s := d.decodedPage
	old := l.decodedPages[s.page]
	if old == nil || !slices.Equal(old.known, s.known) { // bodies alone bring no stamps
		l.enterStamps(&d.stamps, s.page.Term)
		l.takeNotes(s, &d.notes)
	} else {
		l.followPagesEdges(s.page, &d.notes)
	}
	volume, bit := volumeOf(s.page)
	if len(d.postings.Tags) > 0 {
		l.files.postings.add(volume, bit, d.postings)
	}
	if old != nil {
		l.unfiled -= old.stampedBytes
		l.files.noteReplacement(s)
	}
	l.retire(old, s)
	l.put(s)
	if s.base != nil {
		l.fileStamps(&d.stamps)
	}
	l.undigested[volume] = l.now
	l.files.recent.forget(s.page)
	l.known = l.known.Union(s.known)
}

func (l *Ledger) put(s *decodedPage) {
	l.version++
	l.pagesVersion++
	l.album.note(s)
	l.backlog.note(s)
	l.decodedPages[s.page] = s
	if i, found := findPage(l.sorted, s.page); found {
		l.sorted[i] = s
	} else {
		l.sorted = slices.Insert(l.sorted, i, s)
	}
}

// retire keeps the files of a page's last version for a while, and deletes those of any before it. A reader that has
// one of those in view reads the newest in its place.
func (l *Ledger) retire(old, next *decodedPage) {
	uses := func(s *decodedPage, name string) bool {
		return slices.ContainsFunc(s.files(), func(f *file) bool { return f.name == name })
	}
	l.retired = slices.DeleteFunc(l.retired, func(r retiredFile) bool {
		if r.page == next.page && !uses(next, r.name) {
			l.files.fileCache.Delete(r.name)
		}
		return r.page == next.page
	})
	for _, f := range old.files() {
		if !uses(next, f.name) {
			l.retired = append(l.retired, retiredFile{next.page, f.name, l.now})
		}
	}
}

// Tick deletes retired files, and has decoded pages that a reader found damaged made again.
func (l *Ledger) Tick(now time.Duration) {
	for l.now = now; len(l.retired) > 0 && now-l.retired[0].at > retireAfter; l.retired = l.retired[1:] {
		l.files.fileCache.Delete(l.retired[0].name)
	}
	l.files.recent.tick(now)
	l.files.readers.tick(now)
	l.fitContents()
	l.spare = slices.DeleteFunc(l.spare, func(w *workspace) bool { return now-w.usedAt > keepSpareFor })
	l.endGatherings()
	for _, page := range l.files.takeDamaged() {
		l.files.recent.forget(page) // it may have failed
		l.schedule(page)
	}
}

// Version changes whenever anything in the ledger does.
func (l *Ledger) Version() uint64 { return l.version }

// Known is the positions whose entries are named.
func (l *Ledger) Known() event.Spans { return l.known }

// Page is how much of one page the ledger has.
func (l *Ledger) Page(bounds event.Span) Page {
	if s := l.decodedPages[bounds]; s != nil {
		return s.describe()
	}
	return Page{Bounds: bounds}
}

// HeldIn is the positions of one page whose bodies are held.
func (l *Ledger) HeldIn(page event.Span) event.Spans {
	if s := l.decodedPages[page]; s != nil {
		return s.held
	}
	return nil
}

// Held is those of the given positions whose bodies are held.
func (l *Ledger) Held(set event.Spans) (held event.Spans) {
	for piece := range set.ByPage() {
		for _, s := range l.HeldIn(piece.Page()).Within(piece) {
			held = held.Extend(s)
		}
	}
	return held
}

// CountHeld is the length of Held. It does not visit the thousands of stretches of each page that has only its essentials.
func (l *Ledger) CountHeld(set event.Spans) (n int) {
	for piece := range set.ByPage() {
		s := l.decodedPages[piece.Page()]
		switch {
		case s == nil || s.heldCount == 0:
		case piece == s.page || piece.Covers(s.held.Hull()):
			n += s.heldCount
		default:
			n += s.held.CountWithin(piece)
		}
	}
	return n
}

// Holds reports whether the body at a position is held.
func (l *Ledger) Holds(at event.Position) bool { return l.HeldIn(at.Page()).Has(at) }

// Stamps is every position of an event, the earliest first.
func (l *Ledger) Stamps(id event.ID) []event.Position { return l.stamps.Stamps(id) }

// HasEvent reports whether an event is held, body and all.
func (l *Ledger) HasEvent(id event.ID) bool { return slices.ContainsFunc(l.Stamps(id), l.Holds) }

// LastOfOtherBoots is the order's.
func (l *Ledger) LastOfOtherBoots(skip order.Skip) event.Position {
	return l.stamps.LastOfOtherBoots(skip)
}

// HasBoot reports whether any event of an id's boot is stamped.
func (l *Ledger) HasBoot(id event.ID) bool { return l.stamps.HasBoot(id) }

// StampedTwice is the events with more than one position, in no order.
func (l *Ledger) StampedTwice() []event.ID { return l.stamps.Twice() }
