package wire

import (
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// MaxVisitorLists is how many terms' lists of visitors a phone keeps and passes on.
const MaxVisitorLists = 4

// Visitors is a server's list of the phones that are in use, and have opened charts of other wards. Phones keep it, and
// pass it among themselves if that server is lost.
type Visitors struct {
	_      struct{} `cbor:",toarray"`
	Term   event.Term
	Number uint32 // it rises with each of the term's lists
	At     int64  // when it was made, by the site's time, in Unix milliseconds
	Phones []Visitor
}

// A Visitor is one of those.
type Visitor struct {
	_      struct{} `cbor:",toarray"`
	Phone  event.PhoneID
	Opened silence.Opened
	Knew   int64 // as in silence.Silence, if it is never heard again
}

func (*Visitors) kind() byte { return 244 }

func init() { register[Visitors]() }
