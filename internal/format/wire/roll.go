package wire

import (
	"lifeboat/internal/format/post"
	"lifeboat/internal/model/event"
)

// A phone that has only just left reach has not been missed yet. So a form for a dose calls the roll of the phones that
// could have given it: through the server with AskRoll, or through hubs with Call.

func (*AskRoll) kind() byte { return 218 }
func (*Roll) kind() byte    { return 219 }
func (*Call) kind() byte    { return 220 }
func (*AskEcho) kind() byte { return 221 }

func init() {
	register[AskRoll]()
	register[Roll]()
	register[Call]()
	register[AskEcho]()
}

// AskRoll asks whether some phones have handed over all that they wrote before a moment. The server asks those that are
// in use, and says at once what it knows so far.
type AskRoll struct {
	_      struct{} `cbor:",toarray"`
	Number uint64   // it comes back in the Roll
	Ago    int64    // how long ago the moment was, in milliseconds
	Phones []event.PhoneID
	Opened []uint32 // any phone that has opened one of these charts is called too; see silence.Opened
}

// AskEcho is a server's Echo that it wants back at once.
type AskEcho struct {
	_    struct{} `cbor:",toarray"`
	Sent int64
}

// Roll answers AskRoll.
type Roll struct {
	_       struct{} `cbor:",toarray"`
	Number  uint64
	Unheard []event.PhoneID
	Through event.Position // the last that the server knew of
}

// Call asks some phones each to sign a post.Word that has a number. Hubs pass it on.
type Call struct {
	_      struct{} `cbor:",toarray"`
	Number uint64   // it is random, so that no hub can have had it answered beforehand
	Phones []event.PhoneID
	Topics []post.Topic // the word lists the posts of these first, however old they are
}
