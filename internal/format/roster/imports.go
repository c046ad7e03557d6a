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
	// InPlace is the former positions whose entries keep them here. Each is void until it is admitted.
	InPlace event.Spans `cbor:"300,keyasint,omitzero"`
	KeptOut KeptOut     `cbor:"236,keyasint,omitzero"`
	// BlindSpells is the former site's. Its phones cannot be heard here, so only a check of each chart ends their cautions.
	BlindSpells []BlindSpell `cbor:"301,keyasint,omitempty"`
	// Awaited goes with Ended: some of what other files were still to bring when their imports stopped. Those have not ended.
	Awaited event.Spans `cbor:"304,keyasint,omitzero"`
	// DamagedBy is set if the file came from a damaged disk: what that lost was written before this time, in Unix milliseconds.
	DamagedBy int64 `cbor:"303,keyasint,omitempty"`
	// Begun is set before a file's first line is taken, and an Ended record must follow. 0.8.0 wrote that only if there were gaps.
	Begun bool `cbor:"302,keyasint,omitempty"`
}

// LockedWrites is writes that an export knew of and lacked. The positions of a made-up term stand for them, in order.
type LockedWrites struct {
	_        struct{} `cbor:",toarray"`
	IDs      stretch.Ranges
	StandIns event.Term
}

// LockedWrites is those of every import.
func (r *Roster) LockedWrites() (all []LockedWrites) {
	for _, record := range r.allImports().records {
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
	keptOut         KeptOut
	toldBy          map[event.PhoneID]Import // of each of its phones
	ended           []Import                 // the latest such record of each former site
	begun           []Import                 // those that no such record has ended
}

func (all *imports) add(record Import) {
	all.records = append(all.records, record)
	all.keptOut = all.keptOut.Union(record.KeptOut)
	all.noteRevokedPhones(record)
	all.found = all.found.Union(record.Found)
	all.expected = all.expected.Union(record.Extent).Union(record.Inherited).Minus(all.found)
	if record.Ended {
		all.ended = slices.DeleteFunc(all.ended, func(earlier Import) bool { return earlier.sharesTermWith(record.Extent) })
		all.ended = append(all.ended, record)
		all.begun = slices.DeleteFunc(all.begun, func(earlier Import) bool {
			return earlier.sharesTermWith(record.Extent) && len(earlier.Expected().Intersect(record.Awaited)) == 0
		})
	} else if (record.Begun || len(record.InPlace) > 0) && len(record.Extent) > 0 {
		all.begun = append(all.begun, record)
	}
}

// allImports adds the held imports to the valid ones. Nothing else says what their records lack, so they count until they are
// dismissed. They are folded apart, or a thief could close a valid import's gaps.
func (r *Roster) allImports() imports {
	var void imports
	if slices.ContainsFunc(r.held, func(act Act) bool { return act.Change.Import != nil }) {
		for _, act := range r.undismissed() {
			if record := act.Change.Import; r.ImportCounts(act) && (!record.Ended || void.has(record.Extent)) {
				void.add(*record)
			}
		}
	}
	if len(void.records) == 0 {
		return r.imports
	}
	return imports{
		records:  slices.Concat(r.imports.records, void.records),
		expected: r.imports.expected.Union(void.expected.Minus(r.imports.found)),
		ended:    slices.Concat(r.imports.ended, void.ended),
	}
}

// ImportCounts reports whether a held act is an import that is in force meanwhile.
func (r *Roster) ImportCounts(held Act) bool {
	return held.Change.Import != nil && !r.isOutOfKit(held.Record)
}

// ValidFormerExtent is FormerExtent without the held imports.
func (r *Roster) ValidFormerExtent() event.Spans { return r.imports.expected }

func (all *imports) has(former event.Spans) bool {
	return slices.ContainsFunc(all.records, func(record Import) bool { return !record.Ended && record.sharesTermWith(former) })
}

// Expected is all the former positions that a record names.
func (record Import) Expected() event.Spans { return record.Extent.Union(record.Inherited) }

func (record Import) sharesTermWith(former event.Spans) bool {
	return slices.ContainsFunc(record.Extent, func(s event.Span) bool { return len(former.OfTerm(s.Term)) > 0 })
}

// AfterFormerGaps has, for each former site that was imported with gaps, the position here that follows the last of them.
// A dose could be missing just before it, so an order with no later dose is not known to be due. An import that has not come
// to its end may lack anything up to that, and what it has stamped here does not count as later: see [Unended].
func (r *Roster) AfterFormerGaps() (positions event.Spans) {
	for _, record := range r.imports.begun {
		last := record.Start
		if len(record.InPlace) > 0 {
			last = event.Position{Term: record.Extent[len(record.Extent)-1].Term, Seq: event.MaxSeq}
		}
		positions = positions.Union(event.Spans{last.Span()})
	}
	for _, record := range r.allImports().ended {
		if record.LastGap.Seq != 0 {
			positions = positions.Union(event.Spans{record.LastGap.Span()})
		}
	}
	return positions
}

// Unended is what the imports that have not come to their ends were to bring.
type Unended struct {
	Former event.Spans
	Unsent stretch.Ranges // the writes that had no position
}

// Brought reports whether an entry is among that. It may then have a new position, and still be older than what is to come.
func (u Unended) Brought(e *event.Entry) bool {
	return len(u.Former) > 0 && (u.Unsent.Has(e.ID) || slices.ContainsFunc(e.FormerPositions(), u.Former.Has))
}

// Unended is empty unless an import is running, or has stopped.
func (r *Roster) Unended() (u Unended) {
	for _, record := range r.imports.begun {
		u.Former = u.Former.Union(record.Expected())
	}
	for _, record := range r.imports.records {
		if record.Locked != nil && len(u.Former.OfTerm(record.Locked.StandIns)) > 0 {
			u.Unsent = u.Unsent.Union(record.Locked.IDs)
		}
	}
	return u
}

// StillAwaited is given the positions that are missing, less those of a file that has ended. It picks one of them for each import
// that has not ended, and was to bring any.
func (r *Roster) StillAwaited(missing event.Spans) (awaited event.Spans) {
	for _, record := range r.imports.begun {
		if its := record.Expected().Intersect(missing); len(its) > 0 {
			awaited = awaited.Union(event.Spans{its[len(its)-1].Last().Span()})
		}
	}
	return awaited
}

// EndedWithGaps reports whether the last import of the former site that had some positions is among AfterFormerGaps.
func (r *Roster) EndedWithGaps(former event.Spans) bool {
	return slices.ContainsFunc(r.allImports().ended, func(record Import) bool { return record.LastGap.Seq != 0 && record.sharesTermWith(former) })
}

// FormerExtent is the positions of former sites that the notes on imported entries should account for.
func (r *Roster) FormerExtent() event.Spans { return r.allImports().expected }

// ImportStart returns where the first import of any of some former positions' terms began.
func (r *Roster) ImportStart(former event.Spans) (start event.Position, imported bool) {
	for _, record := range r.allImports().records {
		if record.sharesTermWith(former) && (!imported || record.Start.Before(start)) {
			start, imported = record.Start, true
		}
	}
	return start, imported
}

// ImportedWith returns the recorded extent of the former site that had some positions.
func (r *Roster) ImportedWith(former event.Spans) (extent event.Spans) {
	for _, record := range r.allImports().records {
		if record.sharesTermWith(former) {
			extent = extent.Union(record.Extent)
		}
	}
	return extent
}

// DamagedBy is the latest such time among the imports that had any of some former positions' terms, or zero.
func (r *Roster) DamagedBy(former event.Spans) (latest int64) {
	for _, record := range r.allImports().records {
		if record.sharesTermWith(former) {
			latest = max(latest, record.DamagedBy)
		}
	}
	return latest
}

// Docketed is the events that were imported for review, decided or not. It is not to be changed.
func (r *Roster) Docketed() stretch.Ranges { return r.docketed }
