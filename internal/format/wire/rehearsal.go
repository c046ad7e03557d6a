package wire

import "lifeboat/internal/model/event"

// In a rehearsal, a blank server that never opens a term talks to each phone through that phone's connection to the
// real one. What they say is the ordinary protocol, inside Relay messages.

func (*Rehearse) kind() byte { return 90 }
func (*Relay) kind() byte    { return 91 }
func (*Audit) kind() byte    { return 92 }

func init() {
	register[Rehearse]()
	register[Relay]()
	register[Audit]()
}

// Rehearse has a phone greet a rehearsal's server, and read through all that it keeps of some positions.
// It ends any earlier rehearsal. With no positions, that is all that it does.
type Rehearse struct {
	_     struct{} `cbor:",toarray"`
	Link  uint32   // names this conversation in each Relay
	Spans event.Spans
}

// Relay carries one message of a rehearsal, either way.
type Relay struct {
	_    struct{} `cbor:",toarray"`
	Link uint32
	Data []byte
}

// Audit goes in a Relay once a phone has read through its part. It says what the phone had undertaken to keep, and
// has found that it cannot give.
type Audit struct {
	_       struct{} `cbor:",toarray"`
	Entries int
	Shares  int
}

// Is reports whether an encoded message is of the same kind as another, without decoding it.
func Is(data []byte, like Message) bool { return len(data) > 0 && data[0] == like.kind() }
