// Package sequencer gives each write its place in the history.
//
// An Intake unpacks the batches that phones send. A Sequencer stamps their events: it gives each the next position of the
// open term, and a time. At the end of a batch of inputs, it seals and stores all that was stamped.
//
// Its invariants:
//  1. An event whose id has a position keeps it, and is not stamped again. So a phone may send a write any number of times.
//  2. A session's batches are stamped in the order that they came, however long each takes to unpack.
//  3. A phone's event is stamped only if it is well formed and that phone's own. Otherwise the phone is told why, and the
//     rest of its batch goes on.
//  4. A stamp is in the extent only once it is committed, and the server sends nothing that speaks of it before the
//     store is synced.
package sequencer

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// The last writes of a backlog are live ones if they were made since the server started, and this lately.
	liveFor = 15 * time.Second
	// A phone's clock may be out by this much for that.
	liveSlack = 1500 * time.Millisecond
)

// A Sequencer stamps in whichever term its history has open. It must not be asked to while there is none.
type Sequencer struct {
	clock       *sitetime.Clock
	history     *history.History
	essential   map[string]bool // the plain names of the kinds whose bodies a rebuild fetches first
	uncommitted event.Spans
	vouched     event.Spans // what callers have said was stamped
	timed       stampTime   // of the last stamp that went by the clock
	latest      stampTime   // of any stamp, imported ones too
}

type stampTime struct {
	term    event.Term
	seconds int64
}

// New makes a sequencer. It takes an essential kind however it is spelt, so that a rebuild fetches an "Allergy" as early
// as an "allergy".
func New(clock *sitetime.Clock, h *history.History, essential []string) *Sequencer {
	q := &Sequencer{clock: clock, history: h, essential: map[string]bool{}}
	for _, kind := range essential {
		q.essential[event.PlainName(kind)] = true
	}
	return q
}

// NeedsNewTerm reports whether the next term must be opened before an event is stamped: the page is full, or the clock has
// been set back. Times then never go back within a term, so a run that is old shows that all before it are.
func (q *Sequencer) NeedsNewTerm(e *event.Event) bool {
	return q.pageFull() || q.history.Term() == q.timed.term && q.clock.StampSeconds(e.Time, q.history.LatestPage()) < q.timed.seconds
}

// WouldGoBack is NeedsNewTerm for an imported stamp. A reader knows one by its being older than its term, and would take
// any other for the clock's.
func (q *Sequencer) WouldGoBack(seconds int64) bool {
	return q.history.Term() == q.latest.term && seconds < q.latest.seconds && !q.history.Backdated(q.latest.term, seconds)
}

// pageFull reports whether the open term can take no more.
func (q *Sequencer) pageFull() bool {
	page, bytes := q.history.Ledger.Filling()
	return bytes > history.MaxPageBytes || q.history.Ledger.Crowded() || page.To == event.MaxSeq
}

// Place stamps an event, unless it has a position already. If the body is missing there, it reports that this copy can
// fill the hole.
func (q *Sequencer) Place(e event.Event) (at event.Position, fillsHole bool) {
	return q.place(e, q.history.Ledger.Stamp)
}

// A stamper is one of the ledger's ways to stamp.
type stamper = func(e event.Event, seconds int64, essential bool) event.Position

func (q *Sequencer) place(e event.Event, stamp stamper) (at event.Position, fillsHole bool) {
	if stamps := q.history.Provable(e.ID); len(stamps) > 0 {
		return stamps[0], !q.history.Ledger.Holds(stamps[0])
	}
	q.timed.term = q.history.Term()
	q.timed.seconds = q.clock.StampSeconds(e.Time, q.history.LatestPage())
	return q.stampWith(stamp, e, q.timed.seconds), false
}

// Stamp gives an event the next position, at a time in Unix seconds.
func (q *Sequencer) Stamp(e event.Event, seconds int64) event.Position {
	return q.stampWith(q.history.Ledger.Stamp, e, seconds)
}

func (q *Sequencer) stampWith(stamp stamper, e event.Event, seconds int64) event.Position {
	at := stamp(e, seconds, q.essential[event.PlainName(e.Kind)])
	q.uncommitted = q.uncommitted.Extend(at.Span())
	if at.Term != q.latest.term || seconds > q.latest.seconds {
		q.latest = stampTime{at.Term, seconds}
	}
	return at
}

// Stamped is what became of a batch's events.
type Stamped struct {
	Lots    stretch.Lots // where each is
	Placed  event.Spans  // their positions
	Fresh   event.Spans  // those of them that are new
	Waited  event.Spans  // those of them that were not written just now, and that staff are not waiting on
	Refused []*wire.SetAside
	Fills   []event.Entry // events whose positions were holes
	// Cut is set if the next term must be opened before the end. The phone then sends the batch again.
	Cut bool
}

// StampBatch places a batch's events. It is told how long the server has been up with a roster.
func (q *Sequencer) StampBatch(b *Batch, uptime time.Duration) (result Stamped) {
	var live []event.Span
	before := slices.Clone(q.uncommitted)
	stamp := func(e event.Event, seconds int64, essential bool) event.Position {
		return q.history.Ledger.StampNew(e, seconds, essential, b.MadeSince)
	}
	for i := range b.Events {
		e := &b.Events[i]
		if err := b.fault(i); errors.Is(err, ErrNeedsBlob) {
			continue
		} else if err != nil {
			result.Refused = append(result.Refused, &wire.SetAside{Boot: e.ID.Boot, Counter: e.ID.Counter, Reason: err.Error()})
			continue
		}
		// A blob that has followed its stamp takes no position, and would have to cross the air again.
		if q.NeedsNewTerm(e) && (!e.Detached() || len(q.history.Provable(e.ID)) == 0) {
			result.Cut = true
			return result
		}
		at, fillsHole := q.place(*e, stamp)
		if fillsHole {
			result.Fills = append(result.Fills, event.Entry{Event: *e, Position: at})
		}
		result.Lots = result.Lots.With(e.ID, at)
		if len(b.Events)-i <= replication.LiveWrites && q.justWritten(e, uptime) {
			live = append(live, at.Span())
		}
	}
	result.Placed = result.Lots.Positions()
	result.Fresh = result.Placed.Intersect(q.uncommitted.Minus(before))
	result.Waited = result.Placed.Minus(event.SpansOf(live...))
	return result
}

// justWritten reports whether a write only had to wait behind its phone's backlog. A wrong clock costs nothing but the
// order of copies.
func (q *Sequencer) justWritten(e *event.Event, uptime time.Duration) bool {
	age := time.Duration(q.clock.Present()-e.Time) * time.Millisecond
	return age >= -liveSlack && age <= min(liveFor, uptime+liveSlack)
}

// Last is the position of the latest stamp, which must not have been committed yet.
func (q *Sequencer) Last() event.Position { return q.uncommitted[len(q.uncommitted)-1].Last() }

// Uncommitted is what has been stamped since the last Commit.
func (q *Sequencer) Uncommitted() event.Spans { return q.uncommitted }

// Recommit has some entries of the open term stored again, since their runs have been found damaged.
func (q *Sequencer) Recommit(set event.Spans) { q.uncommitted = q.uncommitted.Union(set) }

// Commit stores what has been stamped since the last one, and returns that. The host's next sync makes it durable.
func (q *Sequencer) Commit(signer run.Signer) event.Spans {
	committed := q.uncommitted
	q.uncommitted = nil
	for piece := range committed.ByPage() {
		read, _ := q.history.Ledger.Reader(piece)
		entries, _ := read() // they are in memory
		for _, r := range signer.SealAll(entries, run.Whole, codec.Quick) {
			_, _, _ = q.history.Runs.Add(r) // it fails only for a run with no index
		}
	}
	q.history.Committed(committed)
	return committed
}
