package acts

import (
	"cmp"
	"math"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A write-off's record has its time only if two clocks agreed on that, and none had up to 0.8.0. Otherwise only the run of the
// server that made it knows when that was. Any other works it out: the record is in a term whose opening is dated,
// and it names the last position that had been stamped.
//
// Limits: if the record has no time, nothing was stamped between a phone's last write and its write-off, and the term was open before both, no other
// server can tell that the write came first. One that is handed that write within the hour waits for the phone again.
// A write that was not sent unasked is judged by its phone's clock. If that dates it before the write-off, only the next one ends it.

// A date is what is known of when an act was recorded, in Unix milliseconds.
type date struct {
	earliest, latest int64
	final            bool // no more of the history can make earliest any later
}

func (d *Desk) dateOf(act roster.Act) date {
	if at, here := d.recordedAt[act.Record]; here {
		return date{earliest: at, latest: at, final: true}
	}
	if asked := act.Change.Asked; asked != nil && d.unlessAhead(asked.Time) != 0 {
		return date{earliest: asked.Time, latest: asked.Time, final: true}
	}
	when := date{earliest: d.unlessAhead(d.history.Roster.OpenedBy(act.Record.Term)), latest: math.MaxInt64, final: true}
	stamped := act.Change.Stamped
	if len(stamped) == 0 {
		return when
	}
	last := stamped[len(stamped)-1].Last()
	before, after := neighbours(d.history.Ledger.Known(), last)
	when.earliest = max(when.earliest, d.unlessAhead(d.stampedBy(before)))
	when.latest = cmp.Or(d.stampedBy(after), when.latest)
	when.final = before == last
	return when
}

// neighbours gives a position alone if a set has it, and otherwise the nearest of the set on each side. Either may be zero.
func neighbours(set event.Spans, at event.Position) (before, after event.Position) {
	if set.Has(at) {
		return at, event.Position{}
	}
	for _, span := range set {
		if at.Before(span.First()) {
			return before, span.First()
		}
		before = span.Last()
	}
	return before, event.Position{}
}

// stampedBy is a time by which an entry had been stamped, or zero if it cannot be read.
func (d *Desk) stampedBy(at event.Position) int64 {
	if !at.Span().Valid() {
		return 0
	}
	read, _ := d.history.Ledger.Reader(at.Span())
	entries, err := read()
	if err != nil || len(entries) == 0 {
		return 0
	}
	return entries[0].Stamped*1000 + 999
}

// unlessAhead gives zero for a time that has yet to come. Its clock was fast, and would make new writes look old.
func (d *Desk) unlessAhead(at int64) int64 {
	if at/1000 > d.clock.Believed()/1000 {
		return 0
	}
	return at
}
