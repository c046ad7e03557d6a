package share

import (
	"cmp"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

const (
	// K is how many pieces a block is cut into. Decoding costs about K² operations a byte of symbol, and a phone's
	// room is used in steps of 1/K of the history: journal/share-code.md has the figures.
	K = 256
	// Enough symbols fail to decode about once in sixteen million draws. K of them fail once in 255.
	Enough = K + 2
	// Quarter is the most symbols of a block that one phone is given, so that no three phones can read it.
	Quarter = Enough / 4
	// Half takes the place of Quarter at a site so small that two phones must be able to rebuild it.
	Half = Enough / 2
)

// A Layer is the parts of a page that are coded together.
type Layer uint8

// The layers, in the order that a rebuild needs them.
const (
	Essentials Layer = iota // the index and the essential bodies
	Rest                    // the other bodies
	Large                   // one large body that its page leaves out, as a run of its own
)

// LayerCount is how many there are.
const LayerCount = Large + 1

// Layers lists those of a page.
var Layers = [...]Layer{Essentials, Rest}

// Parts is what decoding the layer gives.
func (l Layer) Parts() run.Parts {
	switch l {
	case Essentials:
		return run.Index | run.Essential
	case Rest:
		return run.Rest
	default:
		return run.Whole
	}
}

// A Block is one layer of one sealed run. A page that is sealed again has other bytes, and so other blocks.
type Block struct {
	_     struct{} `cbor:",toarray"`
	Span  event.Span
	Seal  uint64
	Layer Layer
}

// BlockOf names a layer of the run with a seal.
func BlockOf(seal *run.Seal, layer Layer) Block {
	return Block{Span: seal.Span(), Seal: seal.ID(), Layer: layer}
}

// Compare orders blocks by position.
func (b Block) Compare(other Block) int {
	return cmp.Or(event.CompareSpans(b.Span, other.Span), cmp.Compare(b.Layer, other.Layer), cmp.Compare(b.Seal, other.Seal))
}

// A Share is one phone's first symbols of a block.
type Share struct {
	_       struct{} `cbor:",toarray"`
	Block   Block
	Width   int    // the bytes in one symbol
	Symbols []byte // end to end
	Proof   *Proof // nil where it has been left out to save airtime
}

// Valid reports whether a share that may have come from anyone has a possible shape.
func (s *Share) Valid() bool {
	span := s.Block.Span
	if !span.Valid() || !span.Page().Covers(span) || s.Block.Layer > Large {
		return false
	}
	return s.Width > 0 && len(s.Symbols)%s.Width == 0 && s.Count() > 0 && s.Count() <= Half
}

// Count is how many symbols the share has.
func (s *Share) Count() int { return len(s.Symbols) / s.Width }

// Symbol is one of them.
func (s *Share) Symbol(number int) []byte { return s.Symbols[number*s.Width:][:s.Width] }

// First is the share with no more than its first count symbols. Its proof, if it has one, still holds.
func (s Share) First(count int) Share {
	if count >= s.Count() {
		return s
	}
	if s.Proof != nil {
		proof := *s.Proof
		proof.Dropped = s.chainFrom(count, proof.Dropped)
		proof.Checksums = proof.Checksums[:min(len(proof.Checksums), count*ChecksumBytes)]
		s.Proof = &proof
	}
	s.Symbols = s.Symbols[:count*s.Width]
	return s
}
