package roster

import (
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// KeptOut is what a site keeps out of its history. Its exports say so, since a later file from phones that never heard of
// a revocation has those records as ordinary lines.
type KeptOut struct {
	Void     event.Spans    `cbor:"1,keyasint,omitzero" json:",omitempty"`
	Held     stretch.Ranges `cbor:"2,keyasint,omitzero" json:",omitempty"` // they await review
	Rejected stretch.Ranges `cbor:"3,keyasint,omitzero" json:",omitempty"`
}

// MostVoidNamed is how many of the latest void spans an export names.
const MostVoidNamed = 100

// IsZero reports whether nothing is kept out.
func (k KeptOut) IsZero() bool { return len(k.Void)+len(k.Held)+len(k.Rejected) == 0 }

// Union is what either keeps out.
func (k KeptOut) Union(other KeptOut) KeptOut {
	return KeptOut{Void: k.Void.Union(other.Void), Held: k.Held.Union(other.Held), Rejected: k.Rejected.Union(other.Rejected)}
}

// Minus is what the other does not say.
func (k KeptOut) Minus(other KeptOut) KeptOut {
	return KeptOut{Void: k.Void.Minus(other.Void), Held: k.Held.Minus(other.Held), Rejected: k.Rejected.Minus(other.Rejected)}
}

// FormerKeptOut is what the imported sites kept out. A held import does not count, or a thief could close gaps by it.
func (r *Roster) FormerKeptOut() KeptOut { return r.imports.keptOut }

// Suspect is the positions at which an export's lines may be a thief's, although the export does not know it. It is given the
// export's extent, and the void positions that it knows of. A stolen server can restart, so a term is suspect too if
// those who know of the revocation have never heard of it.
func (r *Roster) Suspect(extent, knownVoid event.Spans) (suspect event.Spans) {
	add := func(void event.Spans, known func(event.Term) bool) {
		unnamed := func(s event.Span) bool {
			return len(knownVoid) >= MostVoidNamed && s.Last().Before(knownVoid[0].First())
		}
		if void = slices.DeleteFunc(slices.Clone(void.Minus(knownVoid)), unnamed); len(void) == 0 {
			return
		}
		suspect = suspect.Union(void)
		var unknown event.Spans
		for _, span := range extent {
			if !known(span.Term) && len(void.OfTerm(span.Term)) == 0 {
				unknown = append(unknown, span)
			}
		}
		if len(unknown) < len(extent) { // or the export is another site's
			suspect = suspect.Union(unknown)
		}
	}
	add(r.Void(), func(term event.Term) bool {
		_, opened := r.ServerOf(term)
		return opened
	})
	for _, record := range r.allImports().records {
		add(record.KeptOut.Void, func(term event.Term) bool { return len(record.Extent.OfTerm(term)) > 0 })
	}
	return suspect
}
