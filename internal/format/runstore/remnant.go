package runstore

import (
	"encoding/binary"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// A Remnant names some of the bodies of a sealed run: its essentials, one slice, or both. Where the rest is lost, those
// lie in too many stretches to be named by position.
type Remnant struct {
	_         struct{} `cbor:",toarray"`
	Span      event.Span
	Seal      uint64
	Essential bool
	Slice     uint64 // the start of the slice's hash, or zero
}

// IsRemnant reports whether the item has essentials or a slice, and is not whole.
func (it Item) IsRemnant() bool {
	return !it.Parts.Has(run.Whole) && it.Parts&(run.Essential|run.Sliced) != 0
}

// Remnant names the bodies of an item that is one.
func (it Item) Remnant() Remnant {
	r := Remnant{Span: it.Span, Seal: it.Seal, Essential: it.Parts.Has(run.Essential)}
	if sum := it.Key[omittedAt:]; it.Parts.Has(run.Sliced) && len(sum) == binary.Size(r.Slice) {
		r.Slice = binary.BigEndian.Uint64([]byte(sum))
	}
	return r
}

// Includes reports whether the item has a remnant's bodies, or is a whole run that would take its place.
func (it Item) Includes(r Remnant) bool {
	if it.Parts.Has(run.Whole) {
		return it.Span.Covers(r.Span)
	}
	own := it.Remnant()
	return own.Seal == r.Seal && (own.Essential || !r.Essential) && (r.Slice == 0 || own.Slice == r.Slice)
}

// Bytes is what some items take on disk.
func Bytes(items []Item) (bytes int64) {
	for _, it := range items {
		bytes += int64(it.Size)
	}
	return bytes
}
