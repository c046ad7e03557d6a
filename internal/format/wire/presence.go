package wire

import "lifeboat/internal/model/silence"

// A Stance is what a phone's silence would mean, if it began now.
type Stance uint8

// The stances. Each link begins InUse.
const (
	InUse  Stance = iota // staff may be recording on it, or it has writes that no server has
	Parked               // it is not in use, and is on a charger, so only a fault would end its link
	Away                 // it is not in use, and may sleep or leave with no further word
)

// Presence tells a server that a phone's stance has changed, or the charts that it has opened.
type Presence struct {
	_      struct{} `cbor:",toarray"`
	Stance Stance
	// Last says that the phone is stopping. It waits a moment for the server to send the message back.
	Last   bool
	Opened silence.Opened
}

func (*Presence) kind() byte { return 230 }

func init() { register[Presence]() }
