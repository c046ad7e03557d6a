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
	// Fingerprint chains the heads of the entity's chains in term order, second stamps included.
	Fingerprint event.Hash
	// Doubtful is the positions that nothing names and that could be this entity's.
	Doubtful event.Spans
	// Seconds is the later stamps of events that were stamped twice, which Entries leaves out.
	Seconds []event.Entry
}

// Chart returns a function, safe on any goroutine, that reads a chart as it is now.
// The extent is every position that is known to have been stamped.
func (l *Ledger) Chart(entity event.Entity, extent event.Spans) func() (Chart, error) {
	v, number := l.View(), l.numberOf(entity)
	return func() (Chart, error) {
		entries, err := v.chain(entity, number)
		if err != nil {
			return Chart{}, err
		}
		chart := Chart{Fingerprint: fingerprint(entries), Doubtful: doubtful(entries, entity, extent.Minus(v.known))}
		for i := 0; i < len(entries) && len(v.order.Seconds) > 0; i++ {
			if v.order.Seconds[entries[i].Position] {
				chart.Seconds = append(chart.Seconds, entries[i])
			}
		}
		chart.Entries = v.order.Arrange(entries)
		return chart, nil
	}
}

// Entries is Chart for a caller who needs only the entries.
func (l *Ledger) Entries(entity event.Entity) func() ([]event.Entry, error) {
	v, number := l.View(), l.numberOf(entity)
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

// chain is an entity's entries in position order. Growing the list cost as much as reading it, so room is made for
// all the rest, going by the size of those already read.
func (v *View) chain(entity event.Entity, number chartNumber) (entries []event.Entry, err error) {
	var size, read int64
	for _, s := range v.sheets {
		size += s.bytesOf(number)
	}
	for _, s := range v.sheets {
		if entries, err = v.files.chart(entries, s, entity, number); err != nil {
			return nil, err
		}
		if read += s.bytesOf(number); read > 0 {
			entries = slices.Grow(entries, int(int64(len(entries))*(size-read)/read))
		}
	}
	return entries, nil
}

func fingerprint(entries []event.Entry) event.Hash {
	var f event.Fingerprint
	for i := range entries {
		f.Add(&entries[i])
	}
	return f.Sum()
}

// doubtful narrows down the unnamed positions by the entries' counts: where an entry's count follows on from the
// last one's, nothing of the entity lies between them.
func doubtful(entries []event.Entry, entity event.Entity, unnamed event.Spans) event.Spans {
	if len(unnamed) == 0 {
		return nil
	}
	var cleared event.Spans
	var last event.Position
	var lastCount uint32
	for i := range entries {
		e := &entries[i]
		if e.Position.Term != last.Term {
			last, lastCount = event.Position{Term: e.Position.Term, Seq: 1}, 0
		}
		count := e.Counts[slices.Index(e.Entities, entity)]
		if count == lastCount+1 {
			cleared = cleared.Extend(event.Span{Term: last.Term, From: last.Seq, To: e.Position.Seq})
		}
		last, lastCount = e.Position, count
	}
	return unnamed.Minus(cleared)
}
