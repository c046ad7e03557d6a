package run

import (
	"bytes"

	"lifeboat/internal/codec"
	"lifeboat/internal/event"
	"lifeboat/internal/trust"
)

var bodyParts = [...]int{essentialPart, restPart}

// SealForAuthor makes a receipt for consecutive entries of one phone. It holds what a Witness does, but its seal covers
// the bodies too, uncompressed. The author has those already, so it can make the run whole with no more bytes sent.
func (s Signer) SealForAuthor(entries []event.Entry, effort codec.Effort) Run {
	r := s.Seal(entries, Witness, effort)
	for _, place := range bodyParts {
		if group := ofPart(nil, entries, place); len(group) > 0 {
			r.Seal.Hashes[place] = hashPart(place, codec.EncodeBodies(group, codec.Quick))
		} else {
			r.Seal.Empty |= 1 << place
		}
	}
	r.Seal.Signature = s.Secret.Sign(trust.ForSeal, r.Seal.message())
	return r
}

// SealsBodies reports whether the run's seal covers bodies that the run lacks.
func (r *Run) SealsBodies() bool {
	return len(r.Seal.Hashes[essentialPart])+len(r.Seal.Hashes[restPart]) > 0 && !r.Parts().Has(Whole)
}

// WithBodies is the run made whole from its entries' bodies, if they are the ones that SealForAuthor sealed.
func (r Run) WithBodies(entries []event.Entry) (Run, bool) {
	for _, place := range bodyParts {
		group := ofPart(nil, entries, place)
		if len(group) == 0 {
			continue
		}
		r.Data[place] = codec.EncodeBodies(group, codec.Quick)
		if !bytes.Equal(hashPart(place, r.Data[place]), r.Seal.Hashes[place]) {
			return Run{}, false
		}
	}
	return r, r.Parts().Has(Whole)
}
