package roster

import (
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// KeptOut is what a site keeps out of its history. Its exports say so, since a later file from phones that never heard of
// a revocation has those records as ordinary lines.
type KeptOut struct {
	Void     event.Spans     `cbor:"1,keyasint,omitzero" json:",omitempty"`
	Held     stretch.Ranges  `cbor:"2,keyasint,omitzero" json:",omitempty"` // they await review
	Rejected stretch.Ranges  `cbor:"3,keyasint,omitzero" json:",omitempty"`
	Notices  []Notice        `cbor:"4,keyasint,omitzero" json:",omitempty"`
	Phones   []event.PhoneID `cbor:"5,keyasint,omitzero" json:",omitempty"` // revoked, and not by retiring
}

// An export names only so many of the latest void spans, and of the latest terms of which it lacks something.
const (
	MostVoidNamed  = 100
	MostTermsNamed = 500
)

// IsZero reports whether nothing is kept out.
func (k KeptOut) IsZero() bool {
	return len(k.Void)+len(k.Held)+len(k.Rejected)+len(k.Notices)+len(k.Phones) == 0
}

// Union is what either keeps out.
func (k KeptOut) Union(other KeptOut) KeptOut {
	more := other.Minus(k)
	return KeptOut{
		Void: k.Void.Union(more.Void), Held: k.Held.Union(more.Held), Rejected: k.Rejected.Union(more.Rejected),
		Notices: slices.Concat(k.Notices, more.Notices), Phones: slices.Concat(k.Phones, more.Phones),
	}
}

// Minus is what the other does not say.
func (k KeptOut) Minus(other KeptOut) KeptOut {
	return KeptOut{
		Void: k.Void.Minus(other.Void), Held: k.Held.Minus(other.Held), Rejected: k.Rejected.Minus(other.Rejected),
		Notices: slices.DeleteFunc(slices.Clone(k.Notices), func(n Notice) bool { return n.isIn(other.Notices) }),
		Phones:  slices.DeleteFunc(slices.Clone(k.Phones), func(phone event.PhoneID) bool { return slices.Contains(other.Phones, phone) }),
	}
}

// FormerKeptOut is what the imported sites kept out. A held import does not count, or a thief could close gaps by it.
func (r *Roster) FormerKeptOut() KeptOut { return r.imports.keptOut }

// KeptOutByRevocations is what this site's revocations keep out. It is given the positions that are known to be stamped.
func (r *Roster) KeptOutByRevocations(stamped event.Spans) KeptOut {
	return KeptOut{Void: event.SpansOf(r.beyondRevocations()...), Notices: r.notices(stamped), Phones: slices.Clip(r.unerased)}
}
