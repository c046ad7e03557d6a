package post

import (
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/silence"
	"lifeboat/internal/model/trust"
)

// Limits on a Word.
const (
	MaxListed    = 64
	MaxCalls     = 8
	MaxWordBytes = 4 << 10
)

// A Word is an author's own account of what it has posted. A reader that has it can tell whether a hub has kept any of that back.
type Word struct {
	_      struct{} `cbor:",toarray"`
	Phone  event.PhoneID
	Boot   uint64
	Number uint32   // it rises with each of the boot's words
	Calls  []uint64 // the numbers of the last calls that it has had, which show their callers that the word is new
	// Unposted is the last position of its writes that a server has made safe, and that it does not post.
	Unposted event.Position
	Listed   []Listed // its newest records of care
	Visit    silence.Visit
	Earlier  []uint32 // the low bits of the phone's last few boots, whose visits this word takes the place of
}

// Listed names one post on one topic.
type Listed struct {
	_       struct{} `cbor:",toarray"`
	Topic   Topic
	Boot    uint64
	Counter uint32
}

// A SignedWord is a Word as it is sent.
type SignedWord []byte

// Sign signs the word with its phone's key.
func (w *Word) Sign(site trust.Key, author trust.Secret) SignedWord {
	encoded := pack.Encode(w)
	signature := author.Sign(trust.ForWord, slices.Concat(site[:], encoded))
	return slices.Concat(signature[:], encoded)
}

// Open checks and decodes a word.
func (s SignedWord) Open(site, author trust.Key) (w Word, err error) {
	if len(s) <= signatureBytes || len(s) > MaxWordBytes {
		return w, ErrMalformed
	}
	if !author.Signed(trust.ForWord, slices.Concat(site[:], s[signatureBytes:]), trust.Signature(s[:signatureBytes])) {
		return w, ErrForged
	}
	if pack.Decode(s[signatureBytes:], &w) != nil {
		return Word{}, ErrMalformed
	}
	return w, nil
}
