package check

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/format/held"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// The promises. Every finding wraps one of them.
var (
	ErrLost      = errors.New("lost")
	ErrTwice     = errors.New("counted twice")
	ErrReordered = errors.New("reordered")
	ErrHidden    = errors.New("false claim")
	ErrWaited    = errors.New("care waited")
	ErrDiffers   = errors.New("two answers")
	ErrStranger  = errors.New("stranger")
)

// A Record is what really happened at one site.
type Record struct {
	now      func() time.Duration
	writes   map[event.ID]*write
	order    []*write
	stamps   map[event.Position]*write
	heads    map[event.Position][]byte // each stamp's canonical bytes, without the body
	times    map[event.Position]int64  // of each stamp, by its server's clock
	expected map[string]event.Event
	disks    []*Disk
	blocks   map[event.Span][]share.Block // by page: all that any phone has had symbols of
	leftOut  map[uint64]event.Spans       // by seal: the entries that a whole run has no body for
	pieces   held.Unwrapper
	broken   error

	wrappings []wrapping
}

type write struct {
	event.Event
	author        *Disk  // nil if no phone made it
	number        int    // in order of writing
	follows       *write // the author's write before it
	form          string
	state         event.State
	sent, safe    time.Duration // when it was made, and first called safe
	stamps        []event.Position
	served        bool // it has been durable on a server
	queued        bool // it has been durable in its author's outbox
	accepted      bool // from the review
	archived      bool // it is in an archive that has closed the mission
	leftToServers bool // it is a picture that a spare or a mirror keeps, and its author was let go
	carrying      carrying
	orphaned      bool                   // its author's copy was destroyed
	lost          map[event.PhoneID]bool // the enrolments whose copies were destroyed, or pruned without release
}

// New starts a record, on the simulator's clock.
func New(now func() time.Duration) *Record {
	return &Record{
		now: now, writes: map[event.ID]*write{}, stamps: map[event.Position]*write{}, heads: map[event.Position][]byte{},
		times:    map[event.Position]int64{},
		expected: map[string]event.Event{}, blocks: map[event.Span][]share.Block{}, leftOut: map[uint64]event.Spans{},
	}
}

// Err is the first promise that was broken as the record was kept.
func (r *Record) Err() error { return r.broken }

// Fail notes a finding, unless it is nil or there already is one.
func (r *Record) Fail(err error) {
	if r.broken == nil && err != nil {
		r.broken = fmt.Errorf("at %s: %w", r.now().Round(time.Millisecond), err)
	}
}

func finding(promise error, format string, args ...any) error {
	return fmt.Errorf("%w: %s", promise, fmt.Sprintf(format, args...))
}

func (w *write) String() string { return fmt.Sprintf("%.14s (%s, stamps %v)", w.Body, w.ID, w.stamps) }

// Wrote notes a phone's new write.
func (r *Record) Wrote(author *Disk, form string, e event.Event) {
	if old := r.writes[e.ID]; old != nil {
		r.Fail(finding(ErrLost, "a new write has the id of %s", old))
		return
	}
	w := r.add(e)
	w.author = author
	w.form = form
	w.follows = author.latest
	author.latest = w
	r.checkSeen(w)
	r.checkNamesBody(w)
	switch last := w.follows; {
	case last == nil || e.ID.Counter > 1 || e.After == last.ID:
	case !author.damaged:
		r.Fail(finding(ErrReordered, "%s is linked to %s, but the last write on its disk is %s", w, e.After, last))
	case last.state != event.Safe && (author.copies[last] == nil || !author.copies[last].outbox):
		w.follows = r.writes[e.After] // damage took the end of the outbox, as a restore would have
	}
}

func (r *Record) add(e event.Event) *write {
	w := &write{Event: e, sent: r.now(), number: len(r.order), lost: map[event.PhoneID]bool{}}
	r.writes[e.ID] = w
	r.order = append(r.order, w)
	return w
}

// Repeats reports whether a phone has answered a form with the id of an earlier write of it. It must, if it has
// called that one local and has lost nothing since.
func (r *Record) Repeats(author *Disk, form string, id event.ID) bool {
	if w := r.writes[id]; w != nil && w.form == form {
		return true
	}
	if w := author.latest; w != nil && w.form == form && w.author == author && !author.damaged {
		r.Fail(finding(ErrTwice, "the form of %s was filed again as %s", w, id))
	}
	return false
}

// Expect notes a write that no phone made. It is known by its body until a server gives it an id.
func (r *Record) Expect(e event.Event) { r.expected[string(e.Body)] = e }

// checkSeen holds what a write says its author had seen against what the author had really been given.
func (r *Record) checkSeen(w *write) {
	for _, span := range w.Seen.All.Union(w.Seen.Essential) {
		for at := span.First(); at.Seq <= span.To; at.Seq++ {
			other := r.stamps[at]
			if other == nil || w.author.shown[other] || !shareEntity(&w.Event, &other.Event) {
				continue
			}
			if w.Seen.All.Has(at) || event.NewReader(r.heads[at]).Entry().Essential {
				r.Fail(finding(ErrHidden, "%s says that its author had seen %s", w, other))
			}
		}
	}
}

func shareEntity(a, b *event.Event) bool {
	for _, entity := range a.Entities {
		if names(b, entity) {
			return true
		}
	}
	return false
}

// Told notes that a write's author was told of a state.
func (r *Record) Told(id event.ID, state event.State, at event.Position) {
	w := r.writes[id]
	switch {
	case w == nil:
		r.Fail(finding(ErrStranger, "a notice about %s, which nobody wrote", id))
	case state == event.Refused:
		r.Fail(finding(ErrWaited, "%s was set aside", w))
	case state != event.Local && r.stamps[at] != w:
		r.Fail(finding(ErrHidden, "%s was called %s at %s, where no disk has it", w, state, at))
	case state != event.Local && !w.served:
		r.Fail(finding(ErrHidden, "%s was called %s before any server had it durably", w, state))
	default:
		if w.state != event.Safe {
			w.state = state
			w.safe = r.now()
		}
		r.checkCopies(w)
	}
}

// Stamped notes entries that a disk or a reader has been given. No position may ever mean two things.
func (r *Record) Stamped(entries []event.Entry) {
	for _, e := range entries {
		w := r.writes[e.ID]
		if outside, ok := r.expected[string(e.Body)]; ok && w == nil && e.ID.Phone == 0 {
			outside.ID = e.ID
			w = r.add(outside)
		}
		if w == nil && e.IsWrapper() {
			w = r.addWrapper(e)
		}
		if w == nil || !sameEvent(r.asWritten(e.Event, w), w.Event) {
			r.Fail(finding(ErrStranger, "%s holds %s %.14s, which is not what was written", e.Position, e.ID, e.Body))
			return
		}
		e.Body = nil
		var scratch [usualIndexBytes]byte
		head := e.Append(scratch[:0])
		if r.stamps[e.Position] == nil {
			r.stamps[e.Position] = w
			r.heads[e.Position] = bytes.Clone(head)
			w.stamps = append(w.stamps, e.Position)
			r.times[e.Position] = e.Stamped
		} else if !bytes.Equal(head, r.heads[e.Position]) {
			r.Fail(finding(ErrReordered, "%s was given to %s, and again to %s", e.Position, r.stamps[e.Position], w))
		}
	}
}

// Accepted notes the events that an operator has asked to have in the history.
func (r *Record) Accepted(ids []event.ID) {
	for _, id := range ids {
		if w := r.writes[id]; w != nil {
			w.accepted = true
		}
	}
}

// asWritten takes a server's notes off an event. An acceptance may add to what the event had seen, but only positions that
// repeat it: each must have an event that its author named under another stamp. Any other addition is left in.
func (r *Record) asWritten(e event.Event, w *write) event.Event {
	written := *e.AsWritten()
	onlyRepeats := func(got, named event.Spans) bool {
		for _, span := range got.Minus(named) {
			for at := span.First(); at.Seq <= span.To; at.Seq++ {
				if other := r.stamps[at]; !w.accepted || other == nil || !slices.ContainsFunc(other.stamps, named.Has) {
					return false
				}
			}
		}
		return len(named.Minus(got)) == 0
	}
	if !onlyRepeats(e.Seen.All, w.Seen.All) || !onlyRepeats(e.Seen.Essential, w.Seen.Essential) {
		written.Seen = e.Seen
	}
	return written
}

// sameEvent compares all but an absent body. A server chooses the time of a write that no phone made.
func sameEvent(got, want event.Event) bool {
	if got.Body != nil && !bytes.Equal(got.Body, want.Body) {
		return false
	}
	got.Body = nil // bodies can be large, so they are not copied into the encodings
	want.Body = nil
	if want.ID.Phone == 0 {
		want.Time = got.Time
		want.Seen = got.Seen
	}
	var gotBytes, wantBytes [usualIndexBytes]byte
	return bytes.Equal(got.Append(gotBytes[:0]), want.Append(wantBytes[:0]))
}

// usualIndexBytes is room for most entries without their bodies, so that comparing them allocates nothing.
const usualIndexBytes = 256
