// Package stretch is the form in which one phone's writes travel and wait on other phones while there is no server.
//
// A stretch is consecutive writes of one boot. Their author hashes them into a chain, and signs only the chain's last value:
//
//	head(n)   = event.Link(head(n-1), SHA-256('W' ‖ the canonical bytes of write n))
//	signature = Ed25519 over [the site's key, the id of the last write, head(last)]
//
// A stretch carries the head from before its first write, so it can be checked with no earlier write at hand. An author may
// begin a chain at any write, from a head of zeros. Where one stretch goes on from another, anyone can join the two and keep
// only the later signature. A holder thus stores two thousand writes under one signature, though each came with its own.
package stretch

import (
	"errors"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// Limits on one stretch. It may pass MaxBytes of bodies by its last write.
const (
	MaxWrites = 2048
	MaxBytes  = 512 << 10
	// MaxPacked bounds an encoded stretch. An honest author ends one long before that.
	MaxPacked = 4 << 20
)

// Why a stretch is refused.
var (
	ErrMalformed = errors.New("a malformed stretch of writes")
	ErrForged    = errors.New("a stretch of writes that its author did not sign")
)

// A Stretch is writes as they are stored and sent.
type Stretch struct {
	_        struct{} `cbor:",toarray"`
	IDs      Range
	Previous *event.Hash // nil where the chain begins
	// Index and Bodies are the writes, as package codec packs them. If Locked is set, it has both, and they are empty.
	Index, Bodies, Locked []byte
	Signature             trust.Signature
}

// A Chain is a stretch that is unpacked, and known to be its author's.
type Chain struct {
	Events         []event.Event // at least one
	Previous, Head event.Hash
	Signature      trust.Signature
}

// Sign makes a chain of an author's consecutive writes, going on from a head.
func Sign(site trust.Key, author trust.Secret, previous event.Hash, events []event.Event) Chain {
	c := Chain{Events: events, Previous: previous, Head: headOf(previous, events)}
	c.Signature = author.Sign(trust.ForStretch, c.message(site))
	return c
}

func headOf(head event.Hash, events []event.Event) event.Hash {
	for i := range events {
		head = event.Link(head, Digest(&events[i]))
	}
	return head
}

// Digest is the hash of one write. Two writes are the same only if their digests are.
func Digest(e *event.Event) event.Hash { return event.Digest(e.Append([]byte{'W'})) }

func (c Chain) message(site trust.Key) []byte {
	ids := c.IDs()
	return pack.Encode([]any{site, ids.Phone, ids.Boot, ids.To, c.Head})
}

// IDs names the chain's writes.
func (c Chain) IDs() Range {
	ids := Only(c.Events[0].ID)
	ids.To = c.Events[len(c.Events)-1].ID.Counter
	return ids
}

// BodyBytes is the size of the chain's bodies, unpacked.
func (c Chain) BodyBytes() (bytes int) {
	for i := range c.Events {
		bytes += len(c.Events[i].Body)
	}
	return bytes
}

// Join adds a chain that goes on from this one. It reports false, and changes nothing, if the other does not, or if the
// two would pass the limits on a stretch.
func (c *Chain) Join(next Chain) bool {
	fits := len(c.Events)+len(next.Events) <= MaxWrites && c.BodyBytes()+next.BodyBytes() <= MaxBytes
	if !fits || next.Previous != c.Head || !c.IDs().Precedes(next.IDs()) {
		return false
	}
	c.Events = append(c.Events, next.Events...)
	c.Head = next.Head
	c.Signature = next.Signature
	return true
}

// Pack compresses the chain.
func (c Chain) Pack() Stretch {
	s := Stretch{IDs: c.IDs(), Signature: c.Signature}
	s.Index, s.Bodies = codec.EncodeEvents(c.Events, codec.Best)
	if c.Previous != (event.Hash{}) {
		s.Previous = &c.Previous
	}
	return s
}

// Open unpacks a stretch that is not locked. It checks that every write is well formed, and that the author signed them.
func (s Stretch) Open(site, author trust.Key) (Chain, error) {
	c, err := s.Unpack()
	if err != nil {
		return Chain{}, err
	}
	if !author.Signed(trust.ForStretch, c.message(site), c.Signature) {
		return Chain{}, ErrForged
	}
	for i := range c.Events {
		if c.Events[i].Check() != nil {
			return Chain{}, ErrMalformed
		}
	}
	return c, nil
}

// Unpack is Open for a stretch that was checked before it was stored.
func (s Stretch) Unpack() (Chain, error) {
	if !s.IDs.Valid() || s.IDs.Len() > MaxWrites || s.Locked != nil {
		return Chain{}, ErrMalformed
	}
	events, err := codec.DecodeEvents(s.Index, s.Bodies, s.IDs.Len(), MaxBytes+event.MaxBody)
	if err != nil {
		return Chain{}, ErrMalformed
	}
	for i := range events {
		if events[i].ID != s.IDs.At(s.IDs.From+uint32(i)) {
			return Chain{}, ErrMalformed
		}
	}
	c := Chain{Events: events, Signature: s.Signature}
	if s.Previous != nil {
		c.Previous = *s.Previous
	}
	c.Head = headOf(c.Previous, events)
	return c, nil
}
