package wire

import (
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// This file has the messages by which a member and its hub reconcile what they carry, while neither has a server.

func (*Holding) kind() byte { return 222 }
func (*Spread) kind() byte  { return 223 }

func init() {
	register[Holding]()
	register[Spread]()
}

// Room is how much more a phone would carry.
type Room uint8

// The amounts, from the least.
const (
	RoomNone Room = iota
	RoomSome
	RoomPlenty // over half of what it may carry is free
)

// Holding tells a hub what its member has. It stands until the hub has something to send or to ask for, and answers with Spread.
type Holding struct {
	_ struct{} `cbor:",toarray"`
	// Fresh has the hub forget what it was told before. Otherwise the message only adds to that.
	Fresh bool
	// Passable is the writes that the member could hand over in a bundle, and Bulky those that would go in pieces. Others is
	// the rest of those that it has, or does not want.
	Passable, Bulky, Others stretch.Ranges
	// Again is those that it wants once more, in one stretch, because it has locked them in many.
	Again stretch.Ranges
	Room  Room
	// BulkyRoom is the length of the longest stretch that it would take in pieces.
	BulkyRoom int64
	// Relays says that it is a hub itself, and so wants every write.
	Relays bool
	// Slow is as in Hub. Such a phone is given spread copies only where its ward needs it.
	Slow bool
	// Left is the last other relay that it used, if it has lately used one.
	Left *Left
	// SyncedAt is when it last had a full sync, by that server's clock, in Unix milliseconds.
	SyncedAt int64

	// Answers is set if the message answers a Spread. The bundle is then some of what that wanted, and Rest is what did not fit.
	Answers bool
	Bundle  stretch.Bundle
	Rest    stretch.Ranges
	// Piece is the one that was fetched, unless it could not be read. Got is the offset of the next that the member needs.
	Piece *Piece
	Got   int
}

// Left is a relay that a phone no longer uses.
type Left struct {
	_       struct{}      `cbor:",toarray"`
	Relay   event.PhoneID // zero for a server
	Seconds uint32        // since it was last in touch
}

// Spread gives a member writes that it lacks, and asks for those that its hub lacks. The member answers with Holding.
type Spread struct {
	_      struct{} `cbor:",toarray"`
	Bundle stretch.Bundle
	Wanted stretch.Ranges
	More   bool // the hub has more for it
	Piece  *Piece
	Fetch  *Fetch
	// Saved is positions that the hub holds, and that the member's ward may lack. The member asks for those with AskMissed.
	Saved event.Spans
}

// PieceBytes is the length of every piece of a stretch but its last.
const PieceBytes = 32 << 10

// A Piece is part of an encoded stretch that is too bulky for a bundle, such as a picture's.
type Piece struct {
	_            struct{} `cbor:",toarray"`
	Sum          uint32   // the CRC-32 of all of it, by which a cut transfer goes on
	Offset, Size int
	Data         []byte
}

// A Fetch asks for a piece of the stretch that has some write.
type Fetch struct {
	_      struct{} `cbor:",toarray"`
	ID     event.ID
	Offset int
}
