package handover

import (
	"encoding/binary"

	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// A Head is a file's first record.
type Head struct {
	_           struct{} `cbor:",toarray"`
	Phone       trust.Key
	Saved       int64 // Unix milliseconds, by the phone's idea of the site's time
	Roster      []roster.Piece
	Checkpoints []checkpoint.Issue
	// Signature covers the file's sealed key, and so every record: only its maker and the servers can seal one.
	Signature trust.Signature
}

// message is what the phone signs.
func (h Head) message(preamble []byte) []byte {
	h.Signature = trust.Signature{}
	return pack.Encode([]any{preamble, h})
}

// A Record has one of its fields. Runs come first, then shares, then its own writes and those of others, then parts of the
// directory, and the end.
type Record struct {
	Run     *run.Run        `cbor:"1,keyasint,omitempty"`
	Share   *share.Share    `cbor:"2,keyasint,omitempty"`
	Writes  []event.Event   `cbor:"3,keyasint,omitempty"` // of the outbox, oldest first
	End     *End            `cbor:"4,keyasint,omitempty"`
	Carried *Carried        `cbor:"5,keyasint,omitempty"`
	Part    *directory.Part `cbor:"6,keyasint,omitempty"`
}

// Carried is some writes that the phone holds for another.
type Carried struct {
	_        struct{} `cbor:",toarray"`
	Stretch  stretch.Stretch
	HasRival bool // the file has a different write under one of these ids
}

// End shows that the file is all there.
type End struct {
	_          struct{} `cbor:",toarray"`
	Unreadable int      // runs, shares and writes that the phone could not read from its own disk
}

// A sequence numbers a file's records, so that none can be dropped, doubled or moved.
type sequence uint64

func (s *sequence) next() *[24]byte {
	var nonce [24]byte
	binary.BigEndian.PutUint64(nonce[:], uint64(*s))
	*s++
	return &nonce
}
