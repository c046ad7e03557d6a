package wire

import (
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

func (*Shares) kind() byte    { return 70 }
func (*Seals) kind() byte     { return 71 }
func (*AskSample) kind() byte { return 72 }
func (*Sample) kind() byte    { return 73 }
func (*Erase) kind() byte     { return 74 }
func (*Erased) kind() byte    { return 79 }

func init() {
	register[Shares]()
	register[Seals]()
	register[AskSample]()
	register[Sample]()
	register[Erase]()
	register[Erased]()
}

// Shares gives a phone shares to keep until it is released. Its next report says which it kept.
type Shares struct {
	_      struct{} `cbor:",toarray"`
	Shares []share.Share
}

// Seals lists the seal of every page that the server has. Until the term ends, the phone reports its shares of any
// other seal apart.
type Seals struct {
	_     struct{} `cbor:",toarray"`
	Seals []uint64
}

// AskSample asks for one symbol, to see that a phone has what it reports.
type AskSample struct {
	_      struct{} `cbor:",toarray"`
	Block  share.Block
	Number int
}

// Sample answers AskSample.
type Sample struct {
	_      struct{} `cbor:",toarray"`
	Symbol []byte   // empty if the phone does not have it
}

// Erase tells a revoked phone which of its positions are safe without it. It erases its runs and shares of them.
type Erase struct {
	_       struct{} `cbor:",toarray"`
	Release event.Spans
	// Last is for a retiring phone, which erases nothing unless this frees it of everything.
	Last bool
	// Reported goes with Last. It is what the server took the phone to hold when it decided.
	Reported runstore.Holdings
}

// Erased says that a retiring phone has erased its records, and will take no more writes.
type Erased struct {
	_ struct{} `cbor:",toarray"`
}
