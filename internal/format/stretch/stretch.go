package stretch

import (
	"errors"
	"slices"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// Limits on one stretch. It may pass MaxBytes of bodies by its last write.
const (
	MaxWrites = 4096
	MaxBytes  = 1 << 20
	// MaxBreaks bounds the signatures that it takes to check one stretch.
	MaxBreaks = 256
	// MaxPacked bounds an encoded stretch. Only a picture brings one near that.
	MaxPacked = event.MaxPicture + 2*MaxBytes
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
	Breaks                []Break
}

// A Break is a place inside a stretch where one chain ends and another begins.
type Break struct {
	_         struct{} `cbor:",toarray"`
	To        uint32   // the counter of the earlier chain's last write
	Signature trust.Signature
	Next      *event.Hash // the head that the later chain goes on from, or nil for zeros
}

// A Chain is a stretch that is unpacked, and known to be its author's.
type Chain struct {
	Events         []event.Event // at least one
	Previous, Head event.Hash
	Signature      trust.Signature
	Breaks         []Break // in order
}

// Sign makes a chain of an author's consecutive writes, going on from a head.
func Sign(site trust.Key, author trust.Secret, previous event.Hash, events []event.Event) Chain {
	c := Chain{Events: events, Previous: previous, Head: headOf(previous, events)}
	c.Signature = author.Sign(trust.ForStretch, message(site, c.IDs(), c.Head))
	return c
}

func headOf(head event.Hash, events []event.Event) event.Hash {
	for i := range events {
		head = event.Link(head, Digest(&events[i]))
	}
	return head
}

// Digest is the hash of one write. Two writes are the same only if their digests are.
func Digest(e *event.Event) event.Hash { return event.Digest(e.AppendHashed([]byte{'W'})) }

func message(site trust.Key, ids Range, head event.Hash) []byte {
	return pack.Encode([]any{site, ids.Phone, ids.Boot, ids.To, head})
}

// packHead leaves out a head of zeros, and unpackHead puts it back.
func packHead(head event.Hash) *event.Hash {
	if head == (event.Hash{}) {
		return nil
	}
	return &head
}

func unpackHead(head *event.Hash) event.Hash {
	if head == nil {
		return event.Hash{}
	}
	return *head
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

// Join adds a chain that has the very next writes. It reports false, and changes nothing, if the other does not, or if the
// two would pass the limits on a stretch.
func (c *Chain) Join(next Chain) bool {
	breaks := slices.Clip(c.Breaks)
	if next.Previous != c.Head {
		breaks = append(breaks, Break{To: c.IDs().To, Signature: c.Signature, Next: packHead(next.Previous)})
	}
	breaks = append(breaks, next.Breaks...)
	fits := len(c.Events)+len(next.Events) <= MaxWrites && c.BodyBytes()+next.BodyBytes() <= MaxBytes && len(breaks) <= MaxBreaks
	if !fits || !c.IDs().Precedes(next.IDs()) {
		return false
	}
	c.Events = append(c.Events, next.Events...)
	c.Head = next.Head
	c.Signature = next.Signature
	c.Breaks = breaks
	return true
}

// Pack compresses the chain.
func (c Chain) Pack() Stretch {
	s := c.withoutWrites()
	s.Index, s.Bodies = codec.EncodeEvents(c.Events, codec.Best)
	return s
}

func (c Chain) withoutWrites() Stretch {
	return Stretch{IDs: c.IDs(), Previous: packHead(c.Previous), Signature: c.Signature, Breaks: c.Breaks}
}

// Open unpacks a stretch that is not locked. It checks that every write is well formed, and that the author signed them.
func (s Stretch) Open(site, author trust.Key) (Chain, error) {
	events, err := s.Events()
	if err != nil {
		return Chain{}, err
	}
	return s.check(site, author, events)
}

// SignedAs reports whether some writes, one for each id, are those that the stretch's signatures are for. It may be locked.
func (s Stretch) SignedAs(site, author trust.Key, events []event.Event) bool {
	if len(events) != s.IDs.Len() {
		return false
	}
	_, err := s.check(site, author, events)
	return err == nil
}

// Unpack is Open for a stretch that was checked before it was stored.
func (s Stretch) Unpack() (Chain, error) {
	events, err := s.Events()
	if err != nil {
		return Chain{}, err
	}
	return s.chain(events, func(Range, event.Hash, trust.Signature) error { return nil })
}

// Events decodes the writes of a stretch that is not locked, and checks nothing.
func (s Stretch) Events() ([]event.Event, error) {
	if !s.IDs.Valid() || s.IDs.Len() > MaxWrites || s.Locked != nil {
		return nil, ErrMalformed
	}
	events, err := codec.DecodeEvents(s.Index, s.Bodies, s.IDs.Len(), MaxBytes+event.MaxPicture)
	if err != nil {
		return nil, ErrMalformed
	}
	return events, nil
}

func (s Stretch) check(site, author trust.Key, events []event.Event) (Chain, error) {
	if slices.ContainsFunc(events, func(e event.Event) bool { return e.Bare() }) {
		return Chain{}, ErrMalformed
	}
	return s.checkAhead(site, author, events)
}

// checkAhead is check for writes whose pictures may be bare.
func (s Stretch) checkAhead(site, author trust.Key, events []event.Event) (Chain, error) {
	for i := range events {
		if events[i].CheckAhead() != nil {
			return Chain{}, ErrMalformed
		}
	}
	return s.chain(events, func(ids Range, head event.Hash, signature trust.Signature) error {
		if !author.Signed(trust.ForStretch, message(site, ids, head), signature) {
			return ErrForged
		}
		return nil
	})
}

// chain hashes the stretch's writes, and calls verify at each break and at the end.
func (s Stretch) chain(events []event.Event, verify func(Range, event.Hash, trust.Signature) error) (Chain, error) {
	for i := range events {
		if events[i].ID != s.IDs.At(s.IDs.From+uint32(i)) {
			return Chain{}, ErrMalformed
		}
	}
	c := Chain{Events: events, Previous: unpackHead(s.Previous), Signature: s.Signature, Breaks: s.Breaks}
	ids, previous := s.IDs, c.Previous
	for _, end := range append(slices.Clip(s.Breaks), Break{To: s.IDs.To, Signature: s.Signature}) {
		ids.To = end.To
		if ids.To < ids.From || ids.To > s.IDs.To || len(s.Breaks) > MaxBreaks {
			return Chain{}, ErrMalformed
		}
		c.Head = headOf(previous, events[:ids.Len()])
		if err := verify(ids, c.Head, end.Signature); err != nil {
			return Chain{}, err
		}
		events = events[ids.Len():]
		ids.From, previous = ids.To+1, unpackHead(end.Next)
	}
	return c, nil
}

// From is the end of the chain, from one of its counters on. The signatures that are left still cover it.
func (c Chain) From(counter uint32) Chain {
	for len(c.Breaks) > 0 && c.Breaks[0].To < counter {
		c.Events = c.Events[c.Breaks[0].To+1-c.IDs().From:]
		c.Previous = unpackHead(c.Breaks[0].Next)
		c.Breaks = c.Breaks[1:]
	}
	skipped := counter - c.IDs().From
	c.Previous = headOf(c.Previous, c.Events[:skipped])
	c.Events = c.Events[skipped:]
	return c
}
