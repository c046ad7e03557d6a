package wire

import "lifeboat/internal/model/event"

func (*LostWrite) kind() byte { return 195 }

func init() { register[LostWrite]() }

// LostWrite goes ahead of each Report of a phone whose disk has damaged its newest write before that was safe.
type LostWrite struct {
	_  struct{} `cbor:",toarray"`
	ID event.ID
}
