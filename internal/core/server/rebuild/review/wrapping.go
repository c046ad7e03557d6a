package review

import (
	"maps"
	"slices"

	"lifeboat/internal/format/held"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// A held record outlives its server as any other does, because the server stamps it inside a wrapper. This file fills the queue
// from the wrappers in the history, and says which records still need theirs.

// Phones keep wrappers for good, so a thief must not be able to fill them. A record beyond these bounds stays on the servers and
// where it came from, until an acceptance makes room. What an operator has imported is wrapped in any case.
// Pictures have as much again, so that they take no record's room.
const (
	maxWrapped         = 32 << 20
	maxWrappedOfAuthor = 8 << 20
)

// wrapBytes is about how much is wrapped in one round, since the server does nothing else meanwhile.
const wrapBytes = 256 << 10

// wrapping knows a record by its stamp, whose position is zero for the event alone.
type wrapping struct {
	due      map[held.Stamp]bool
	done     map[held.Stamp]wrapped
	imported map[event.ID]bool
	pictures map[event.ID]bool // whether each record that has been read is one
	withBody map[event.ID]bool // the events that are in some wrapper, body and all
	news     bool              // something has become due since the last round

	unwrapper held.Unwrapper
	read      event.Spans // the wrappers that have been given to it
	reading   bool        // a job is under way
	readBytes int
	mended    [2]int // how many wrappers were holes, and how many records were stored, when that was last tried
	mendedAt  uint64 // the ledger's version of its pages when those were last counted

	strays     map[event.ID]event.Event // wrappers that came in excluded runs, until they are stamped again
	strayBytes int
	excluded   held.Unwrapper
}

type wrapped struct {
	at    event.Spans // of its wrappers
	bytes int
}

func (w *wrapping) noteDue(stamp held.Stamp) {
	if _, done := w.done[stamp]; !done {
		w.due[stamp], w.news = true, true
	}
}

// A line is the records that are due, and have not been found to lack room. It is made afresh only when a decision or a page may
// have changed that, so the records beyond the bounds cost a round nothing.
type line struct {
	stamps       []held.Stamp
	used         map[bool]usage
	pages        uint64 // the ledger's version of those
	onlyImported bool
}

// noteNewlyDue is for an event that has just been stored, and has no entry.
func (q *Queue) noteNewlyDue(stamp held.Stamp) {
	q.wrapping.noteDue(stamp)
	if t := q.tallied; t != nil && t.line != nil && q.wrapping.due[stamp] && !q.history.HasEvent(stamp.ID) {
		t.line.stamps = append(t.line.stamps, stamp)
	}
}

func (q *Queue) forgetLine() {
	if q.tallied != nil {
		q.tallied.line = nil
	}
}

// noteWrapped is for a record whose wrappers are in the history.
func (q *Queue) noteWrapped(stamp held.Stamp, done wrapped) {
	w, h := &q.wrapping, q.history
	w.done[stamp] = done
	delete(w.due, stamp)
	if id := stamp.ID; done.bytes > event.EntryWeight && !w.withBody[id] {
		if w.withBody[id] = true; q.tallied != nil && q.Has(id) && !h.HasEvent(id) && !h.Roster.Rejected(id) {
			q.tallied.unwrapped--
		}
	}
}

// unread is the wrappers whose bodies are here, and that have not been opened.
func (q *Queue) unread() event.Spans {
	l := q.history.Ledger
	return l.Held(l.Wrappers().Minus(q.wrapping.read))
}

// Unwrapping reports whether the history has records that the queue does not know of yet.
func (q *Queue) Unwrapping() bool { return q.wrapping.reading || len(q.unread()) > 0 }

// Wrappers is some that a job has read.
type Wrappers struct {
	asked   event.Spans
	entries []event.Entry
	err     error
}

// ReadWrappers returns a job that reads the next page's, or nil. The caller passes its result to Unwrap.
func (q *Queue) ReadWrappers() func() Wrappers {
	unread := q.unread()
	if q.wrapping.reading || len(unread) == 0 {
		return nil
	}
	asked := unread.Within(unread[0].Page())
	read, _ := q.history.Ledger.Reader(event.Span{Term: asked[0].Term, From: asked[0].From, To: asked[len(asked)-1].To})
	q.wrapping.reading = true
	return func() Wrappers {
		entries, err := read()
		return Wrappers{asked, slices.DeleteFunc(slices.Clone(entries), func(e event.Entry) bool { return !asked.Has(e.Position) }), err}
	}
}

// Unwrap holds the records that some wrappers complete, and gives them. If it fails they are read again.
func (q *Queue) Unwrap(read Wrappers) (records []event.Entry, _ error) {
	w := &q.wrapping
	if w.reading = false; read.err != nil {
		return nil, read.err
	}
	w.read = w.read.Union(read.asked)
	q.forgetLine()
	for i := range read.entries {
		w.readBytes += len(read.entries[i].Body)
		if e, at, complete := w.unwrapper.Add(&read.entries[i]); complete {
			q.noteWrapped(held.Stamp{At: e.Position, ID: e.ID}, wrapped{at, len(e.Body) + event.EntryWeight})
			w.pictures[e.ID] = e.IsPicture()
			records = append(records, q.holdUnwrapped(e))
		}
	}
	return records, nil
}

// holdUnwrapped gives the record under the id that it goes by, and at its void position if it has one.
func (q *Queue) holdUnwrapped(e event.Entry) event.Entry {
	if e.Position.Seq != 0 {
		e.ID = q.holdEntry(&e)
		return e
	}
	e.Position, _ = e.CutVoidStamp()
	if e.ID, _ = q.Hold(&e.Event); e.Position.Seq != 0 {
		q.NoteVoid(e.Position, e.ID)
	}
	return e
}

// holdStray takes a wrapper that a revocation excludes. It can only bring a record to review, so it is stamped again as it
// is, and its run can then be released.
func (q *Queue) holdStray(e *event.Entry) {
	w := &q.wrapping
	if w.strayBytes >= maxBytes || len(e.Body) >= run.LargeBody || q.history.HasEvent(e.ID) {
		return
	}
	if w.strayBytes += len(e.Body) + event.EntryWeight; w.readBytes+w.strayBytes < 4*maxWrapped {
		w.strays[e.ID], w.news = e.Event, true
	}
	if record, _, complete := w.excluded.Add(e); complete {
		q.holdUnwrapped(record)
	}
}

// NoteImported says that an operator has brought a held event, and waits for it to be safe.
func (q *Queue) NoteImported(id event.ID) {
	q.wrapping.imported[id], q.wrapping.news = true, true
	q.forgetLine()
}

func (q *Queue) isImported(id event.ID) bool {
	return q.wrapping.imported[id] || q.history.Roster.Docketed().Has(id)
}

// HasNews reports whether there may be more to wrap than at the last round.
func (q *Queue) HasNews() bool { return q.wrapping.news }

// Wrap has some of the records that are due stamped in wrappers, in the order in which they were stamped. It can be told
// to leave those that were not imported.
func (q *Queue) Wrap(onlyImported bool, stamp func(event.Event) event.Position) {
	w := &q.wrapping
	w.news = false
	if !onlyImported {
		q.restampStrays(stamp)
		q.mendWrappers(stamp)
	}
	if len(w.due) == 0 || onlyImported && len(w.imported)+len(q.history.Roster.Docketed()) == 0 {
		return
	}
	line, err := q.line(onlyImported)
	if err != nil {
		return
	}
	mustWait := func(id event.ID) bool {
		isPicture, known := w.pictures[id]
		return !q.isImported(id) && (onlyImported || known && line.used[isPicture].full(id.Phone))
	}
	var unread []held.Stamp // the next round tries these again, and Events finds one that is damaged
	for room := wrapBytes; len(line.stamps) > 0 && room > 0; line.stamps = line.stamps[1:] {
		s := line.stamps[0]
		if mustWait(s.ID) {
			continue
		}
		e, err := q.recordOf(s, q.firstVoid[s.ID])
		if err != nil {
			unread = append(unread, s)
			continue
		}
		done := wrapped{bytes: len(e.Body) + event.EntryWeight}
		room -= done.bytes
		if w.pictures[s.ID] = e.IsPicture(); mustWait(s.ID) {
			continue
		}
		for _, wrapper := range held.Wrap(&e) {
			done.at = done.at.Union(event.Spans{stamp(wrapper).Span()})
		}
		q.noteWrapped(s, done)
		w.read = w.read.Union(done.at)
		line.used[e.IsPicture()][s.ID.Phone] += done.bytes
	}
	w.news = w.news || len(line.stamps) > 0
	line.stamps = append(line.stamps, unread...)
}

func (q *Queue) line(onlyImported bool) (*line, error) {
	t, pages := q.tally(), q.history.Ledger.PagesVersion()
	if l := t.line; l != nil && l.onlyImported == onlyImported && (l.pages == pages || len(q.entries) == 0) {
		return l, nil
	}
	if err := q.loadFirstVoids(); err != nil {
		return nil, err
	}
	t.line = &line{stamps: q.dueForWrapping(), used: q.wrappedBytes(), pages: pages, onlyImported: onlyImported}
	return t.line, nil
}

// dueForWrapping is the held events, each as its entries if it has any with a body. It also has the entries that are borne out
// before any of those, which an acceptance will want.
func (q *Queue) dueForWrapping() (due []held.Stamp) {
	w, h := &q.wrapping, q.history
	var lastWaiting event.Position
	stamped := map[event.ID]bool{}
	for s, size := range q.entries {
		if q.Has(s.ID) && !h.HasEvent(s.ID) {
			stamped[s.ID] = stamped[s.ID] || size > q.sizes[held.Key(s.ID)]
			if lastWaiting.Before(s.At) {
				lastWaiting = s.At
			}
		}
	}
	for s := range w.due {
		switch inHistory := h.HasEvent(s.ID); {
		case s.At.Seq == 0 && (inHistory || stamped[s.ID]), s.At.Seq != 0 && h.Ledger.Known().Has(s.At):
			delete(w.due, s)
		case inHistory && s.At.Before(lastWaiting), !inHistory && q.Has(s.ID):
			due = append(due, s)
		}
	}
	slices.SortFunc(due, held.Stamp.Compare)
	return due
}

// usage is how many bytes of each author's are wrapped.
type usage map[event.PhoneID]int

func (u usage) full(author event.PhoneID) bool {
	total := 0
	for _, bytes := range u {
		total += bytes
	}
	return total >= maxWrapped || u[author] >= maxWrappedOfAuthor
}

// wrappedBytes gives the usage of pictures under true, and that of other records under false. It leaves out what has been accepted.
func (q *Queue) wrappedBytes() map[bool]usage {
	used := map[bool]usage{false: {}, true: {}}
	for s, done := range q.wrapping.done {
		if !q.history.Roster.Accepted(s.ID) && !q.history.Ledger.Known().Has(s.At) && !q.isImported(s.ID) {
			used[q.wrapping.pictures[s.ID]][s.ID.Phone] += done.bytes
		}
	}
	return used
}

// recordOf reads what is to be wrapped. An event whose entry is not known carries its void position, if it has one.
func (q *Queue) recordOf(s held.Stamp, void event.Position) (e event.Entry, err error) {
	if s.At.Seq != 0 {
		return held.ReadEntry(q.store, s)
	}
	if e.Event, err = held.Read(q.store, held.Key(s.ID)); void.Seq != 0 {
		e.NoteVoidStamp(void)
	}
	return e, err
}

func (q *Queue) restampStrays(stamp func(event.Event) event.Position) {
	for _, id := range slices.SortedFunc(maps.Keys(q.wrapping.strays), event.ID.Compare) {
		if !q.history.HasEvent(id) {
			stamp(q.wrapping.strays[id])
		}
	}
	clear(q.wrapping.strays)
}

// mendWrappers fills the holes of wrappers whose server died before they were copied. Such a record may need no wrapper by now,
// since its write has come into the history some other way, but the hole would be a gap for good.
func (q *Queue) mendWrappers(stamp func(event.Event) event.Position) {
	h := q.history
	wrappers := h.Ledger.Wrappers()
	holes := wrappers.Len() - h.Ledger.CountHeld(wrappers)
	if holes == 0 || holes == q.tally().mended && h.Ledger.PagesVersion() == q.wrapping.mendedAt {
		return
	}
	q.tally().mended, q.wrapping.mendedAt = holes, h.Ledger.PagesVersion()
	stamps := slices.Collect(maps.Keys(q.entries))
	for _, id := range h.Roster.EverReviewed() {
		if h.HasEvent(id) {
			stamps = append(stamps, held.Stamp{ID: id})
		}
	}
	state := [2]int{holes, len(stamps)}
	if state == q.wrapping.mended {
		return
	}
	q.wrapping.mended = state
	slices.SortFunc(stamps, held.Stamp.Compare)
	for _, s := range stamps {
		e, err := q.recordOf(s, event.Position{})
		if err != nil && s.At.Seq == 0 {
			e.Event, err = q.eventInHistory(s.ID)
			e.Event = *e.AsWritten()
		}
		for _, wrapper := range held.Wrap(&e) {
			if err == nil && len(h.Provable(wrapper.ID)) > 0 && !h.HasEvent(wrapper.ID) {
				stamp(wrapper)
			}
		}
	}
}

// wrappersOf gives the positions of the wrappers of a held event that has no entry, if it has them yet.
func (q *Queue) wrappersOf(id event.ID) (at event.Spans, done bool) {
	w, done := q.wrapping.done[held.Stamp{ID: id}]
	return w.at, done
}

// Uncopied counts the imported events that await review, and are not yet safe. The function that it is given says which of some
// positions are not.
func (q *Queue) Uncopied(unsafe func(event.Spans) event.Spans) int {
	w := &q.wrapping
	if len(w.imported) == 0 {
		return 0
	}
	waiting := unsafe(q.history.Ledger.Wrappers())
	safe := map[event.ID]bool{}
	for s, done := range w.done {
		safe[s.ID] = safe[s.ID] || len(done.at.Intersect(waiting)) == 0
	}
	n := 0
	for id := range w.imported {
		if !safe[id] && !q.history.HasEvent(id) {
			n++
		}
	}
	return n
}

// Unwrapped is the held events that are in no wrapper, in each author's order. No phone is given those.
func (q *Queue) Unwrapped() []event.ID {
	return slices.DeleteFunc(q.IDs(), func(id event.ID) bool { return q.wrapping.withBody[id] })
}
