package wire

import (
	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
)

// Phones are given only so much of what awaits review, in wrappers. Spares and mirrors are sent the rest as it is.

func (*ForReview) kind() byte     { return 103 }
func (*HeldForReview) kind() byte { return 104 }

func init() {
	register[ForReview]()
	register[HeldForReview]()
}

// MaxHeldNames is the most in one HeldForReview.
const MaxHeldNames = 4096

// ForReview brings a mirror some records that are in no wrapper. It answers with a HeldForReview that is Asked.
type ForReview struct {
	_      struct{} `cbor:",toarray"`
	Copies []held.Copy
}

// HeldForReview lists such records that a mirror has stored. It also follows each welcome, in as many messages as it takes.
type HeldForReview struct {
	_     struct{} `cbor:",toarray"`
	IDs   []event.ID
	Asked bool
}
