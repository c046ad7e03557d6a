package record

import (
	"lifeboat/internal/model/event"
)

// Place is the record's position in history. One that was imported over a lost page has the position that it first had.
func (r *Record) Place() event.Position {
	if r.Entry == nil {
		return r.Position
	}
	return r.Entry.FirstPlace()
}

// Returned reports whether the record was imported over a lost page.
func (r *Record) Returned() bool { return r.Place() != r.Position }

// Openers finds the entries that may be a chart's first record, which says how the key is spelt, and which ward a
// patient who was never placed is in.
type Openers struct {
	earliest event.Position
	written  int64 // the least time of those found so far
}

// Has is asked of each of a chain's entries in turn.
func (o *Openers) Has(i int, e *event.Entry) bool {
	soonest := i == 0 || e.Time <= o.written && e.Fields.WrittenWhile(event.NoServer)
	if soonest {
		o.written = e.Time
	}
	former, returned := e.Former()
	if returned && (o.earliest.Seq == 0 || former.Before(o.earliest)) {
		o.earliest = former
		return true
	}
	return soonest
}
