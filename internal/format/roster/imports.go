package roster

import (
	"slices"

	"lifeboat/internal/model/event"
)

// An Import says how much history a former site had, so that this one knows what its imports lack. Each imported entry
// notes its former position, and the positions that none of them accounts for are the gaps.
type Import struct {
	// Extent is every position that the former site is known to have stamped.
	Extent event.Spans `cbor:"1,keyasint,omitzero"`
	// Start is where the import began in this site.
	Start event.Position `cbor:"2,keyasint,omitzero"`
	// Inherited is the same as Extent, for sites that the former one had itself imported in part.
	Inherited event.Spans `cbor:"3,keyasint,omitzero"`
	// Found is former positions whose events were already here under others, and so have no note of them.
	Found event.Spans `cbor:"4,keyasint,omitzero"`
}

// imports is what the roster's Import records add up to.
type imports struct {
	records         []Import
	expected, found event.Spans
}

func (all *imports) add(record Import) {
	all.records = append(all.records, record)
	all.found = all.found.Union(record.Found)
	all.expected = all.expected.Union(record.Extent).Union(record.Inherited).Minus(all.found)
}

// FormerExtent is the positions of former sites that the notes on imported entries should account for.
func (r *Roster) FormerExtent() event.Spans { return r.imports.expected }

// ImportStart returns where the first import of any of some former positions' terms began.
func (r *Roster) ImportStart(former event.Spans) (start event.Position, imported bool) {
	for _, record := range r.imports.records {
		shared := slices.ContainsFunc(record.Extent, func(s event.Span) bool { return len(former.OfTerm(s.Term)) > 0 })
		if shared && (!imported || record.Start.Before(start)) {
			start, imported = record.Start, true
		}
	}
	return start, imported
}
