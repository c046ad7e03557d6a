package run

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// ErrForged is returned for a run that does not match its seal, or a seal that no server of the site made.
var ErrForged = errors.New("forged or damaged history")

// Parts is a set of a run's parts.
type Parts uint8

// The five sealed parts, then three marks that only describe a run.
const (
	Index     Parts = 1 << iota // the entries without their bodies
	Essential                   // the bodies of the essential kinds
	Rest                        // the other bodies
	Heads                       // the head of each entity's chain
	Authors                     // the head of each author's chain
	Sliced                      // some whole chains are held, in place of Essential and Rest
	Paged                       // the seal covers Heads, so the run can be sliced
	Apart                       // it is one large body or, if Paged, leaves some out

	// Whole is all that it takes to read every entry. Heads can be recomputed from it.
	Whole = Index | Essential | Rest
	// Naming is the parts that name entries, and let an author's batch be checked when it is sent again.
	Naming = Index | Authors
	// Page seals every part.
	Page = Whole | Heads | Authors
)

// Places of the parts in a run.
const (
	indexPart = iota
	essentialPart
	restPart
	headsPart
	authorsPart
	partCount
)

// Has reports whether every part of q is in p.
func (p Parts) Has(q Parts) bool { return p&q == q }

// A Seal is a server's signature over the bounds of a run and the hash of each encoded part.
type Seal struct {
	_         struct{} `cbor:",toarray"`
	Term      event.Term
	From, To  uint32
	By        event.Term // the term whose server signed; zero where that is Term
	Time      int64      // the last entry's stamp, in Unix seconds
	Empty     Parts      // parts with nothing in them, which everyone therefore holds; and the mark Apart
	Hashes    [partCount][]byte
	Signature trust.Signature
}

// Span is the positions that the seal covers.
func (s *Seal) Span() event.Span { return event.Span{Term: s.Term, From: s.From, To: s.To} }

// Signer is the term whose server signed.
func (s *Seal) Signer() event.Term { return max(s.By, s.Term) }

// ID tells one seal from another.
func (s *Seal) ID() uint64 { return binary.BigEndian.Uint64(s.Signature[:]) }

func (s Seal) message() []byte {
	s.Signature = trust.Signature{}
	return pack.Encode(s)
}

// A Run is a seal with whichever of its parts are held.
type Run struct {
	_     struct{} `cbor:",toarray"`
	Seal  Seal
	Data  [partCount][]byte
	Slice *Slice
}

// Parts says what is held.
func (r *Run) Parts() Parts {
	p := r.Seal.Empty & (Essential | Rest | Apart)
	for i, data := range r.Data {
		if len(data) > 0 {
			p |= 1 << i
		}
	}
	if r.Slice != nil {
		p |= Sliced
	}
	if len(r.Seal.Hashes[headsPart]) > 0 {
		p |= Paged
	}
	return p
}

// Only is the run with no more than the given parts.
func (r Run) Only(keep Parts) Run {
	for i := range r.Data {
		if !keep.Has(1 << i) {
			r.Data[i] = nil
		}
	}
	if !keep.Has(Sliced) {
		r.Slice = nil
	}
	return r
}

// Borrow takes the sealed parts that r lacks from another copy under the same seal.
func (r *Run) Borrow(other Run) {
	for i, data := range other.Data {
		if len(r.Data[i]) == 0 {
			r.Data[i] = data
		}
	}
}

// A Sealers says which key may seal a span for a term. A roster is one.
type Sealers interface {
	Sealer(by event.Term, s event.Span) (trust.Key, bool)
}

// Verify checks the seal and every part that is held. A slice is checked when it is opened.
func (r *Run) Verify(keys Sealers) error {
	span := r.Seal.Span()
	if !span.Valid() || !span.Page().Covers(span) {
		return fmt.Errorf("%w: impossible bounds", ErrForged)
	}
	key, ok := keys.Sealer(r.Seal.Signer(), span)
	if !ok || !key.Signed(trust.ForSeal, r.Seal.message(), r.Seal.Signature) {
		return fmt.Errorf("%w: the seal on %s to %d is not the site's", ErrForged, span.First(), span.To)
	}
	return r.CheckParts()
}

// CheckParts checks every part that is held against the seal.
func (r *Run) CheckParts() error {
	for i, data := range r.Data {
		if len(data) > 0 && !bytes.Equal(hashPart(i, r.asSealed(i)), r.Seal.Hashes[i]) {
			return fmt.Errorf("%w: part %d of %s to %d does not match its seal", ErrForged, i, r.Seal.Span().First(), r.Seal.To)
		}
	}
	return nil
}

// asSealed gives the bytes of a part that its seal covers. A phone may have squeezed them, but not those of a page or
// a large body: every copy of those must be the same, since shares are cut from it.
func (r *Run) asSealed(place int) []byte {
	if place > restPart || r.Parts()&(Paged|Apart) != 0 {
		return r.Data[place]
	}
	return codec.Expand(r.Data[place])
}

// hashPart is SHA-256('0' + place ‖ data).
func hashPart(place int, data []byte) []byte {
	h := sha256.New()
	h.Write([]byte{'0' + byte(place)})
	h.Write(data)
	return h.Sum(nil)
}
