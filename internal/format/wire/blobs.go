package wire

import "lifeboat/internal/model/event"

func (*AskBlob) kind() byte       { return 167 }
func (*KeptElsewhere) kind() byte { return 247 }

func init() {
	register[AskBlob]()
	register[KeptElsewhere]()
}

// AskBlob starts a transfer of a picture that the phone has sent bare. The answer is a Submit with that one event, whole, or
// with none if the phone no longer has it.
type AskBlob struct {
	_    struct{} `cbor:",toarray"`
	Read Read
	ID   event.ID
}

// KeptElsewhere lists those of a phone's stamped pictures that the phones have no room for, and that a spare, a mirror or a
// USB copy has stored. They are not safe. The list replaces the last one, and stands for as long as the connection and its term.
type KeptElsewhere struct {
	_         struct{} `cbor:",toarray"`
	Positions event.Spans
}
