package wire

import (
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// This file has the messages by which a holder hands other phones' writes to a server.

func (*Carrying) kind() byte    { return 153 }
func (*AskCarried) kind() byte  { return 154 }
func (*Carried) kind() byte     { return 155 }
func (*DropCarried) kind() byte { return 156 }

func init() {
	register[Carrying]()
	register[AskCarried]()
	register[Carried]()
	register[DropCarried]()
}

const (
	// MaxCarriedRanges bounds the ranges that one phone carries, so that Carrying always fits in a message.
	MaxCarriedRanges = 16384
	// MaxCarriedBytes bounds the unpacked bodies of one Carried, but for its last stretch.
	MaxCarriedBytes = 8 << 20
)

// Carrying lists all the writes that a phone holds for others. It goes ahead of the phone's first Report in a term, and
// again after each change.
type Carrying struct {
	_   struct{} `cbor:",toarray"`
	IDs stretch.Ranges
	// Rivals is those of the ids for which it has two different writes.
	Rivals stretch.Ranges
	// Since is the highest term that the phone knew of when it took the oldest of them.
	Since event.Term
}

// AskCarried asks for the first stretches that have any of some writes. The answer is a transfer of one Carried.
type AskCarried struct {
	_    struct{} `cbor:",toarray"`
	Read Read
	IDs  stretch.Ranges
}

// Carried is stretches as their holder stores them, in order of their first ids.
type Carried struct {
	_         struct{} `cbor:",toarray"`
	Stretches []stretch.Stretch
}

// DropCarried releases a holder from writes that are safe without it.
type DropCarried struct {
	_   struct{} `cbor:",toarray"`
	IDs stretch.Ranges
}
