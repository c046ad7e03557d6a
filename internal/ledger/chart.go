package ledger

import (
	"math"
	"slices"

	"lifeboat/internal/event"
)

// A Chart is one entity's entries.
type Chart struct {
	// Entries is in history order. Body is nil where an entry is known to be missing.
	Entries []event.Entry
	// Omitted is how many more there are, which a Thinner dropped.
	Omitted int
	// Fingerprint chains the heads of the entity's chains in term order, second stamps included.
	Fingerprint event.Hash
	// Doubtful is the positions that nothing names and that could be this entity's.
	Doubtful event.Spans
	// Seconds is the later stamps of events that were stamped twice, which Entries leaves out.
	Seconds []event.Entry
}

// A Thinner drops entries that a reader has no use for, so that a long chart need never be all in memory. It is called
// after each page with what it last returned, followed by that page's entries. It may reuse the slice.
// Entries that are out of position order are not shown to it, and are all kept.
type Thinner func([]event.Entry) []event.Entry

// Chart returns a function, safe on any goroutine, that reads a chart as it is now.
// The extent is every position that is known to have been stamped. With no thinner, it gives every entry.
func (l *Ledger) Chart(entity event.Entity, extent event.Spans, thin Thinner) func() (Chart, error) {
	number := l.numberOf(entity)
	v := l.viewOf(l.files.charts.within(l.inOrder(), number))
	return func() (Chart, error) {
		r := chartReader{View: v, entity: entity, number: number, unnamed: extent.Minus(v.known)}
		return r.read(thin)
	}
}

// A chartReader goes through one chart a page at a time.
type chartReader struct {
	*View
	entity  event.Entity
	number  chartNumber
	unnamed event.Spans

	chart   Chart
	moved   []event.Entry
	cleared event.Spans // no entry of the entity that is not named lies here
	last    event.Position
	count   uint32 // the last entry's
}

func (r *chartReader) read(thin Thinner) (Chart, error) {
	var entries []event.Entry
	if thin == nil {
		entries = make([]event.Entry, 0, r.lengthOf(r.number))
	}
	hasher := r.files.hashed.resume(r.View, r.number)
	for i, s := range r.sheets {
		from := len(entries)
		var err error
		if entries, err = r.files.chart(entries, s, r.entity, r.number); err != nil {
			return Chart{}, err
		}
		hasher.add(i, entries[from:])
		r.clear(entries[from:])
		entries = entries[:from+r.setAside(entries[from:], thin != nil)]
		if thin != nil && len(entries) > from {
			r.chart.Omitted += len(entries)
			entries = thin(entries)
			r.chart.Omitted -= len(entries)
		}
	}
	r.chart.Fingerprint = hasher.Sum()
	r.chart.Doubtful = r.unnamed.Minus(r.cleared)
	r.chart.Entries = r.order.Arrange(append(entries, r.moved...))
	return r.chart, nil
}

// clear narrows down the unnamed positions by the entries' counts: where an entry's count follows on from the last
// one's, nothing of the entity lies between them.
func (r *chartReader) clear(entries []event.Entry) {
	for i := 0; i < len(entries) && len(r.unnamed) > 0; i++ {
		e := &entries[i]
		if e.Position.Term != r.last.Term {
			r.last = event.Position{Term: e.Position.Term, Seq: 1}
			r.count = 0
		}
		count := e.Counts[slices.Index(e.Entities, r.entity)]
		if count == r.count+1 {
			r.cleared = r.cleared.Extend(event.Span{Term: r.last.Term, From: r.last.Seq, To: e.Position.Seq})
		}
		r.last = e.Position
		r.count = count
	}
}

// setAside takes out the second stamps, and if asked the moved entries. It says how many are left.
func (r *chartReader) setAside(entries []event.Entry, moved bool) int {
	if len(r.order.Seconds)+len(r.order.Moves) == 0 {
		return len(entries)
	}
	left := 0
	for i := range entries {
		e := &entries[i]
		_, away := r.order.Moves[e.Position]
		switch {
		case r.order.Seconds[e.Position]:
			r.chart.Seconds = append(r.chart.Seconds, *e)
		case away && moved:
			r.moved = append(r.moved, *e)
		default:
			entries[left] = *e
			left++
		}
	}
	return left
}

// Entries is Chart for a caller who needs only the entries.
func (l *Ledger) Entries(entity event.Entity) func() ([]event.Entry, error) {
	number := l.numberOf(entity)
	v := l.viewOf(l.files.charts.within(l.inOrder(), number))
	return func() ([]event.Entry, error) {
		entries, err := v.chain(entity, number)
		return v.order.Arrange(entries), err
	}
}

// numberOf gives an entity that has no chart a number that no sheet has.
func (l *Ledger) numberOf(entity event.Entity) chartNumber {
	if number, ok := l.files.charts.find(entity); ok && int(number) < len(l.versions) {
		return number
	}
	return math.MaxUint32
}

// chain is an entity's entries in position order.
func (v *View) chain(entity event.Entity, number chartNumber) (entries []event.Entry, err error) {
	entries = slices.Grow(entries, v.lengthOf(number))
	for _, s := range v.files.charts.within(v.sheets, number) {
		if entries, err = v.files.chart(entries, s, entity, number); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// lengthOf is how many entries to make room for: a chart's on the shelf, and if those are many, all that could be in
// memory. Growing a long list costs as much as reading it.
func (v *View) lengthOf(number chartNumber) int {
	filed, unfiled := 0, 0
	for _, s := range v.files.charts.within(v.sheets, number) {
		filed += s.lengthOf(number)
		unfiled += len(s.entries)
	}
	return filed + min(unfiled, filed/4)
}
