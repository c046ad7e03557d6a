package wire

import (
	"errors"

	"lifeboat/internal/format/predict"
)

// The short messages between a member and its hub are much like the last of their kind. Such a message may be sent as its
// kind, a byte of 1, and its fields as one batch of package predict. No CBOR array starts with that byte.
const (
	packedMark = 1
	// A longer message is mostly data that has been compressed already.
	mostPacked = 8 << 10
)

var errPacked = errors.New("a packed message that is out of turn or malformed")

// A Packer is one direction of one link between two phones. Both ends must see every packed message, in order.
type Packer struct {
	parcels, others predict.Stream
}

// IsPacked reports whether a message can be read only by its link's Packer.
func IsPacked(data []byte) bool { return len(data) > 1 && data[1] == packedMark }

// streamOf gives the stream for a kind of message, or nil if that is never packed. Only a holder is sent enough to fill a large model.
func (p *Packer) streamOf(m Message) (_ *predict.Stream, small bool) {
	switch m.(type) {
	case *Forwards:
		return &p.parcels, false
	case *Offer:
		return &p.parcels, true
	case *Replies, *Crew, *Calls, *Called, *Confirm, *Confirmed, *Table:
		return &p.others, true
	}
	return nil, false
}

// Encode is the package's Encode, but packs a message where that is worth doing.
func (p *Packer) Encode(m Message) []byte {
	data := Encode(m)
	stream, small := p.streamOf(m)
	if stream == nil || len(data) > mostPacked {
		return data
	}
	return append([]byte{m.kind(), packedMark}, stream.Pack([][]byte{data[1:]}, small)...)
}

// Decode reads a message, whether it is packed or not. After an error the link must be closed.
func (p *Packer) Decode(data []byte) (Message, error) {
	if !IsPacked(data) {
		return Decode(data)
	}
	stream, _ := p.streamOf(Blank(data[0]))
	if stream == nil {
		return nil, errPacked
	}
	fields, err := stream.Unpack(data[2:], mostPacked, 0)
	if err != nil || len(fields) != 1 {
		return nil, errPacked
	}
	return Decode(append([]byte{data[0]}, fields[0]...))
}
