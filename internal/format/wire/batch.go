package wire

import (
	"encoding/binary"
	"slices"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// A Batch is some stamped entries, in any order. They are coded as a run is, as if their positions followed on from the
// first. That takes about a third of the bytes of deflating them, and three times the work.
type Batch struct {
	_     struct{} `cbor:",toarray"`
	First event.Position
	Count int
	// Steps is deflated varints, two for each entry: what to add to the last one's term, and to its number in that.
	Steps         []byte
	Index, Bodies []byte
}

// MaxBatchBodies bounds the bytes of a batch's bodies.
const MaxBatchBodies = 8 << 20

// NewBatch codes from 1 to codec.MaxEntries entries, which have their bodies.
func NewBatch(entries []event.Entry) Batch {
	b := Batch{First: entries[0].Position, Count: len(entries)}
	b.First.Seq = min(b.First.Seq, event.MaxSeq-codec.MaxEntries)
	entries = slices.Clone(entries)
	var steps []byte
	last := b.First
	for i := range entries {
		at := entries[i].Position
		steps = binary.AppendVarint(steps, int64(at.Term-last.Term))
		steps = binary.AppendVarint(steps, int64(at.Seq)-int64(last.Seq))
		last, entries[i].Position = at, event.Position{Term: b.First.Term, Seq: b.First.Seq + uint32(i)}
	}
	b.Steps = pack.Deflate(steps)
	b.Index = codec.EncodeIndex(entries, codec.Best)
	b.Bodies = codec.EncodeBodies(event.Pointers(entries), codec.Best)
	return b
}

// Entries decodes the batch.
func (b Batch) Entries() ([]event.Entry, error) {
	if !b.First.Span().Valid() {
		return nil, event.ErrMalformed
	}
	entries, err := codec.DecodeIndex(b.Index, b.First, b.Count)
	if err != nil {
		return nil, err
	}
	if err := codec.DecodeBodies(b.Bodies, event.Pointers(entries), MaxBatchBodies); err != nil {
		return nil, err
	}
	steps, err := pack.Inflate(b.Steps, int64(len(entries))*2*binary.MaxVarintLen64)
	if err != nil {
		return nil, err
	}
	step := func() int64 {
		v, n := binary.Varint(steps)
		if n <= 0 {
			err = event.ErrMalformed
			return 0
		}
		steps = steps[n:]
		return v
	}
	at := b.First
	for i := range entries {
		at.Term += event.Term(step())
		at.Seq += uint32(step())
		if entries[i].Position = at; err != nil || !at.Span().Valid() {
			return nil, event.ErrMalformed
		}
	}
	return entries, nil
}
