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
	news     bool              // something has become due since the last round

	unwrapper held.Unwrapper
	read      event.Spans // the wrappers that have been given to it
	reading   bool        // a job is under way
	readBytes int
	mended    [2]int // how many wrappers were holes, and how many records were stored, when that was last tried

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
	for i := range read.entries {
		w.readBytes += len(read.entries[i].Body)
		if e, at, complete := w.unwrapper.Add(&read.entries[i]); complete {
			stamp := held.Stamp{At: e.Position, ID: e.ID}
			w.done[stamp] = wrapped{at, len(e.Body) + event.EntryWeight}
			w.pictures[e.ID] = e.IsPicture()
			delete(w.due, stamp)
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
func (q *Queue) NoteImported(id event.ID) { q.wrapping.imported[id], q.wrapping.news = true, true }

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
	due := q.dueForWrapping()
	if len(due) == 0 {
		return
	}
	void, err := q.Voids()
	if err != nil {
		return
	}
	was, room := firstVoids(void), wrapBytes
	used := q.wrappedBytes()
	mustWait := func(id event.ID) bool {
		isPicture, known := w.pictures[id]
		return !q.isImported(id) && (onlyImported || known && used[isPicture].full(id.Phone))
	}
	for _, s := range due {
		if mustWait(s.ID) {
			continue
		}
		if room <= 0 {
			w.news = true
			return
		}
		e, err := q.recordOf(s, was[s.ID])
		if err != nil {
			continue // Events finds one that is damaged
		}
		done := wrapped{bytes: len(e.Body) + event.EntryWeight}
		room -= done.bytes
		if w.pictures[s.ID] = e.IsPicture(); mustWait(s.ID) {
			continue
		}
		for _, wrapper := range held.Wrap(&e) {
			done.at = done.at.Union(event.Spans{stamp(wrapper).Span()})
		}
		w.done[s], w.read = done, w.read.Union(done.at)
		delete(w.due, s)
		used[e.IsPicture()][s.ID.Phone] += done.bytes
	}
}

// dueForWrapping is the held events, each as its entries if it has any with a body. It also has the entries that are borne out
// before any of those, which an acceptance will want.
func (q *Queue) dueForWrapping() (due []held.Stamp) {
	w, h := &q.wrapping, q.history
	if len(w.due) == 0 {
		return nil
	}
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
	if holes == 0 {
		return
	}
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
	hasBody := map[event.ID]bool{}
	for s, done := range q.wrapping.done {
		hasBody[s.ID] = hasBody[s.ID] || done.bytes > event.EntryWeight
	}
	return slices.DeleteFunc(q.IDs(), func(id event.ID) bool { return hasBody[id] })
}
