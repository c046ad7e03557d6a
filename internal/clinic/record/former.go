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
}

// Has is asked of each of a chain's entries in turn.
func (o *Openers) Has(i int, e *event.Entry) bool {
	former, returned := e.Former()
	if returned && (o.earliest.Seq == 0 || former.Before(o.earliest)) {
		o.earliest = former
		return true
	}
	return i == 0
}
