package wire

import (
	"errors"
	"fmt"

	"lifeboat/internal/model/pack"
)

// Version is the protocol's version.
const Version = 8

// Limits on what a peer may send.
const (
	MaxMessage  = 1 << 20
	MaxTransfer = 48 << 20 // a message that is carried in chunks
)

// A Message is a pointer to one of this package's message types.
type Message interface{ kind() byte }

func (*Hello) kind() byte      { return 1 }
func (*Challenge) kind() byte  { return 2 }
func (*Proof) kind() byte      { return 3 }
func (*Refusal) kind() byte    { return 4 }
func (*AskRoster) kind() byte  { return 5 }
func (*Roster) kind() byte     { return 6 }
func (*Welcome) kind() byte    { return 7 }
func (*Report) kind() byte     { return 8 }
func (*Ping) kind() byte       { return 9 }
func (*Submit) kind() byte     { return 10 }
func (*Waiting) kind() byte    { return 11 }
func (*SetAside) kind() byte   { return 12 }
func (*Runs) kind() byte       { return 13 }
func (*Ack) kind() byte        { return 14 }
func (*Safe) kind() byte       { return 15 }
func (*Ask) kind() byte        { return 16 }
func (*AskOutbox) kind() byte  { return 17 }
func (*Read) kind() byte       { return 18 }
func (*Chunk) kind() byte      { return 19 }
func (*Got) kind() byte        { return 20 }
func (*Plan) kind() byte       { return 21 }
func (*Synced) kind() byte     { return 22 }
func (*AskChart) kind() byte   { return 23 }
func (*Chart) kind() byte      { return 24 }
func (*AskSymbols) kind() byte { return 25 }
func (*Symbols) kind() byte    { return 26 }

var blank = map[byte]func() Message{}

func register[T any, P interface {
	*T
	Message
}]() {
	if _, taken := blank[P(nil).kind()]; taken {
		panic(fmt.Sprintf("%T has another message's kind", P(nil)))
	}
	blank[P(nil).kind()] = func() Message { return P(new(T)) }
}

func init() {
	for _, add := range []func(){
		register[Hello], register[Challenge], register[Proof], register[Refusal], register[AskRoster], register[Roster],
		register[Welcome], register[Report], register[Ping], register[Submit], register[Waiting], register[SetAside],
		register[Runs], register[Ack], register[Safe], register[Ask], register[AskOutbox], register[Read],
		register[Anchored],
		register[Chunk], register[Got], register[Plan], register[Synced], register[AskChart], register[Chart],
		register[AskSymbols], register[Symbols],
	} {
		add()
	}
}

// Encode gives one byte for the message's kind, then its fields as a CBOR array, which may be deflated.
func Encode(m Message) []byte { return append([]byte{m.kind()}, shrink(m, pack.Encode(m))...) }

// Decode reads what Encode wrote.
func Decode(data []byte) (Message, error) {
	if len(data) == 0 || blank[data[0]] == nil {
		return nil, errors.New("a message of an unknown kind")
	}
	m := blank[data[0]]()
	fields, err := expand(data[1:])
	if err == nil {
		err = pack.Decode(fields, m)
	}
	if err != nil {
		return nil, fmt.Errorf("a malformed %T: %w", m, err)
	}
	return m, nil
}
