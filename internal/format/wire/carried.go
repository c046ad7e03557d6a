package wire

import (
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// This file has the messages by which a holder hands other phones' writes to a server.

func (*Carrying) kind() byte    { return 153 }
func (*AskCarried) kind() byte  { return 154 }
func (*Carried) kind() byte     { return 155 }
func (*DropCarried) kind() byte { return 156 }
func (*Taken) kind() byte       { return 170 }
func (*Unlock) kind() byte      { return 171 }
func (*Convert) kind() byte     { return 172 }
func (*Placed) kind() byte      { return 173 }

func init() {
	register[Carrying]()
	register[AskCarried]()
	register[Carried]()
	register[DropCarried]()
	register[Taken]()
	register[Unlock]()
	register[Convert]()
	register[Placed]()
}

const (
	// MaxCarriedRanges bounds the ranges that one phone carries, so that Carrying always fits in a message.
	MaxCarriedRanges = 16384
	// MaxCarriedBytes bounds the unpacked bodies of one Carried, but for its last stretch.
	MaxCarriedBytes = 8 << 20
	// MaxLocks bounds the keys that one holder has opened. It makes about eight a day.
	MaxLocks = 256
	// MaxBacklogRanges bounds the ranges in which a phone lists its own waiting writes.
	MaxBacklogRanges = 64
)

// Carrying lists all the writes that a phone holds for others. It goes ahead of the phone's first Report in a term, and
// again after each change.
type Carrying struct {
	_ struct{} `cbor:",toarray"`
	// IDs is those that it has vouched for to their authors, and Spread those of which it has a further copy. They may overlap.
	IDs, Spread stretch.Ranges
	// Rivals is those of the ids for which it has two different writes.
	Rivals stretch.Ranges
	// Since is the highest term that the phone knew of when it took the oldest of them.
	Since event.Term
	// Locks is the keys of the stretches that it has locked.
	Locks []stretch.SealedKey
	// OnlyChanges says that IDs and Spread have only what the phone has gained or lost since its last list on this connection.
	OnlyChanges bool
}

// ShortenedAfter gives a whole list with OnlyChanges, if that is shorter. The last list must be whole too.
func (m Carrying) ShortenedAfter(last Carrying) *Carrying {
	changes := m.toggled(last)
	if len(changes.IDs)+len(changes.Spread) < len(m.IDs)+len(m.Spread) {
		changes.OnlyChanges = true
		return &changes
	}
	return &m
}

// WholeAfter undoes ShortenedAfter. The ranges must be valid.
func (m Carrying) WholeAfter(last Carrying) Carrying {
	if m.OnlyChanges {
		m = m.toggled(last)
		m.OnlyChanges = false
	}
	return m
}

// toggled has the ids that are in just one of two lists.
func (m Carrying) toggled(other Carrying) Carrying {
	m.IDs = m.IDs.Minus(other.IDs).Union(other.IDs.Minus(m.IDs))
	m.Spread = m.Spread.Minus(other.Spread).Union(other.Spread.Minus(m.Spread))
	return m
}

// AskCarried asks for the first stretches that have any of some writes. The answer is a transfer of one Carried.
type AskCarried struct {
	_    struct{} `cbor:",toarray"`
	Read Read
	IDs  stretch.Ranges
	// Whole asks for the pictures among them with their blobs. Otherwise they come bare, unless the holder cannot open them.
	Whole bool
}

// Carried is long stretches as their holder stores them, and short ones in a bundle.
type Carried struct {
	_         struct{} `cbor:",toarray"`
	Stretches []stretch.Stretch
	Bundle    stretch.Bundle
}

// DropCarried releases a holder from writes that are safe without it.
type DropCarried struct {
	_ struct{} `cbor:",toarray"`
	// IDs is for its first copies, and Spread for its spread ones.
	IDs, Spread stretch.Ranges
	// Unproved is those of them that the server knows only to have the same ids as its own. The holder keeps those until it
	// has sent ProveCarried, and has the answer.
	Unproved stretch.Ranges
}

// Taken tells a phone that the server has some of its waiting writes already. The phone treats them as sent.
type Taken struct {
	_    struct{} `cbor:",toarray"`
	IDs  stretch.Ranges
	Last bool // the server will ask for no more, so later writes go unasked
	// Contents is the sum of their event.Event.ContentSum. If the phone's have another, it sends them after all.
	Contents uint64
}

// Placed is a receipt with no index, for writes that are on three phones already.
type Placed struct {
	_    struct{} `cbor:",toarray"`
	Lots stretch.Lots
}

// Unlock lets a holder read its locked stretches for as long as the connection lasts.
type Unlock struct {
	_    struct{} `cbor:",toarray"`
	Keys []stretch.Key
}

// Convert asks a holder to make runs of writes that it carries, and to keep them as its duty. It answers as it does Runs.
// If it cannot make every one, it declines, and keeps nothing of the message.
type Convert struct {
	_        struct{}  `cbor:",toarray"`
	Earlier  []run.Run // the indexes that it must have before it is shown those positions
	Outlines []run.Outline
}
