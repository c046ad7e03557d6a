package roster

import (
	"slices"

	"lifeboat/internal/format/stretch"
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
	// Ended is set once a file is all in. LastGap is then the position in this site that follows the former site's last
	// missing record, or zero if none is missing.
	Ended   bool           `cbor:"5,keyasint,omitempty"`
	LastGap event.Position `cbor:"6,keyasint,omitzero"`
	Locked  *LockedWrites  `cbor:"7,keyasint,omitempty"`
}

// LockedWrites is writes that a rescue knew of and could not read. The positions of a made-up term stand for them, in order.
type LockedWrites struct {
	_        struct{} `cbor:",toarray"`
	IDs      stretch.Ranges
	StandIns event.Term
}

// LockedWrites is those of every import.
func (r *Roster) LockedWrites() (all []LockedWrites) {
	for _, record := range r.imports.records {
		if record.Locked != nil {
			all = append(all, *record.Locked)
		}
	}
	return all
}

// imports is what the roster's Import records add up to.
type imports struct {
	records         []Import
	expected, found event.Spans
	ended           []Import // the latest such record of each former site
}

func (all *imports) add(record Import) {
	all.records = append(all.records, record)
	all.found = all.found.Union(record.Found)
	all.expected = all.expected.Union(record.Extent).Union(record.Inherited).Minus(all.found)
	if record.Ended {
		all.ended = slices.DeleteFunc(all.ended, func(earlier Import) bool { return earlier.sharesTermWith(record.Extent) })
		all.ended = append(all.ended, record)
	}
}

func (record Import) sharesTermWith(former event.Spans) bool {
	return slices.ContainsFunc(record.Extent, func(s event.Span) bool { return len(former.OfTerm(s.Term)) > 0 })
}

// AfterFormerGaps has, for each former site that was imported with gaps, the position here that follows the last of them.
// A dose could be missing just before it, so an order with no later dose is not known to be due.
func (r *Roster) AfterFormerGaps() (positions event.Spans) {
	for _, record := range r.imports.ended {
		if record.LastGap.Seq != 0 {
			positions = positions.Union(event.Spans{record.LastGap.Span()})
		}
	}
	return positions
}

// EndedWithGaps reports whether the last import of the former site that had some positions is among AfterFormerGaps.
func (r *Roster) EndedWithGaps(former event.Spans) bool {
	return slices.ContainsFunc(r.imports.ended, func(record Import) bool { return record.LastGap.Seq != 0 && record.sharesTermWith(former) })
}

// FormerExtent is the positions of former sites that the notes on imported entries should account for.
func (r *Roster) FormerExtent() event.Spans { return r.imports.expected }

// ImportStart returns where the first import of any of some former positions' terms began.
func (r *Roster) ImportStart(former event.Spans) (start event.Position, imported bool) {
	for _, record := range r.imports.records {
		if record.sharesTermWith(former) && (!imported || record.Start.Before(start)) {
			start, imported = record.Start, true
		}
	}
	return start, imported
}

// ImportedWith returns the recorded extent of the former site that had some positions.
func (r *Roster) ImportedWith(former event.Spans) (extent event.Spans) {
	for _, record := range r.imports.records {
		if record.sharesTermWith(former) {
			extent = extent.Union(record.Extent)
		}
	}
	return extent
}
