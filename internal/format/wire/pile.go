package wire

import (
	"lifeboat/internal/format/share"
	"lifeboat/internal/storage/store"
)

// Shares that are still too few to decode may be the last of their records, so mirrors keep those that their leader has.

func (*PileHeld) kind() byte { return 100 }
func (*AskPiled) kind() byte { return 101 }
func (*Piled) kind() byte    { return 102 }

func init() {
	register[PileHeld]()
	register[AskPiled]()
	register[Piled]()
}

// MaxPileNames is the most in one PileHeld.
const MaxPileNames = 4096

// PileHeld lists such shares that a mirror has. It follows each welcome, in as many messages as it takes, and each share
// that the mirror stores.
type PileHeld struct {
	_     struct{} `cbor:",toarray"`
	Names []share.Parked
}

// AskPiled starts a transfer of one of those. The answer is a Piled.
type AskPiled struct {
	_    struct{} `cbor:",toarray"`
	Read Read
	Name share.Parked
}

// Piled is one such share, which a sync brings to a mirror too. It is empty if the sender no longer has it.
type Piled struct {
	_       struct{} `cbor:",toarray"`
	Share   *share.Held
	Doubted bool
}

// ReadPiled makes the message for a share in a store.
func ReadPiled(st store.Store, name share.Parked) *Piled {
	held, ok := name.Read(st)
	if !ok {
		return &Piled{}
	}
	return &Piled{Share: &held, Doubted: name.Doubted}
}
