// Package answer puts together the long messages that a server reads from its clients.
//
// An answer is known by the hash of its bytes, and not by who sends it or on which connection. So one mechanism lets a
// cut upload go on, lets a fast phone finish what a fading one began, and lets phones on several access points each
// send part of one page. The hash is checked when the last byte is in, so a sender that lies can spoil only that try.
package answer

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/format/wire"
)

// Answers that nobody is sending are kept for a while, in case somebody else can finish them.
const (
	mostIdle      = 64
	mostIdleBytes = wire.MaxTransfer
	keepIdleFor   = 5 * time.Minute
)

// ErrSpoiled is returned for an answer whose bytes do not have its hash.
var ErrSpoiled = errors.New("an answer that does not match its hash")

// A Range is some consecutive bytes.
type Range struct{ From, To int }

// Len is how many they are.
func (r Range) Len() int { return r.To - r.From }

// without is a sorted list of ranges, less one.
func without(list []Range, cut Range) (rest []Range) {
	for _, r := range list {
		if before := (Range{r.From, min(r.To, cut.From)}); before.Len() > 0 {
			rest = append(rest, before)
		}
		if after := (Range{max(r.From, cut.To), r.To}); after.Len() > 0 {
			rest = append(rest, after)
		}
	}
	return rest
}

// A Key names an answer.
type Key struct {
	Sum  wire.Sum
	Size int
	// Owner keeps apart an answer that only one sender may add to. It is nil for the others, and must be comparable.
	Owner any
}

// An Answer is a message of which some bytes have come.
type Answer struct {
	Key
	missing []Range
	asked   []Range // of those, the ones that are on their way
	parts   []part
	held    int
	senders []any
	readers int
	idle    time.Duration // since when it has had none
}

type part struct {
	from int
	data []byte
}

func (a *Answer) unasked() []Range {
	rest := a.missing
	for _, r := range a.asked {
		rest = without(rest, r)
	}
	return rest
}

// Unasked is how many bytes have neither come nor been asked for.
func (a *Answer) Unasked() (bytes int) {
	for _, r := range a.unasked() {
		bytes += r.Len()
	}
	return bytes
}

// Next is the first of those bytes: about so many, and a few more if that finishes a stretch.
func (a *Answer) Next(bytes int) (Range, bool) {
	unasked := a.unasked()
	if len(unasked) == 0 {
		return Range{}, false
	}
	r := unasked[0]
	if r.Len() > bytes+bytes/4 {
		r.To = r.From + bytes
	}
	return r, true
}

// Expect notes that some bytes are on their way.
func (a *Answer) Expect(r Range) { a.asked = append(a.asked, r) }

// Unexpect undoes Expect, when the bytes have come or never will.
func (a *Answer) Unexpect(r Range) {
	if i := slices.Index(a.asked, r); i >= 0 {
		a.asked = slices.Delete(a.asked, i, i+1)
	}
}

// Add takes some bytes from a sender, which must be comparable.
func (a *Answer) Add(sender any, from int, data []byte) {
	rest := without(a.missing, Range{from, from + len(data)})
	if len(data) == 0 || slices.Equal(rest, a.missing) {
		return
	}
	a.missing = rest
	a.parts = append(a.parts, part{from, data})
	a.held += len(data)
	if !slices.Contains(a.senders, sender) {
		a.senders = append(a.senders, sender)
	}
}

// Complete reports whether every byte has come.
func (a *Answer) Complete() bool { return len(a.missing) == 0 }

// Reopen makes a complete answer lack its last byte, which is then all that a sender who offers it again is asked for.
func (a *Answer) Reopen() { a.missing = []Range{{a.Size - 1, a.Size}} }

// Senders is those who have sent any of it.
func (a *Answer) Senders() []any { return a.senders }

// Message decodes a complete answer.
func (a *Answer) Message() (wire.Message, error) {
	whole := make([]byte, a.Size)
	for _, p := range a.parts {
		copy(whole[p.from:], p.data)
	}
	if wire.SumOf(whole) != a.Sum {
		return nil, ErrSpoiled
	}
	return wire.Decode(whole)
}

// A Set is the answers that have begun to come. The zero value is ready.
type Set struct {
	answers []*Answer // the oldest first
}

// Open is the answer with a key, as far as it has come. The caller must Close it.
func (s *Set) Open(key Key) *Answer {
	i := slices.IndexFunc(s.answers, func(a *Answer) bool { return a.Key == key && !a.Complete() })
	if i < 0 {
		i = len(s.answers)
		s.answers = append(s.answers, &Answer{Key: key, missing: []Range{{0, key.Size}}})
	}
	s.answers[i].readers++
	return s.answers[i]
}

// Close says that one of an answer's senders has stopped.
func (s *Set) Close(now time.Duration, a *Answer) {
	a.readers--
	a.idle = now
	s.Tidy(now)
}

// Tidy forgets the answers that are finished, and the idle ones that are old or too many.
func (s *Set) Tidy(now time.Duration) {
	count := 0
	bytes := 0
	for i, a := range slices.Backward(s.answers) {
		if a.readers > 0 {
			continue
		}
		if !a.Complete() {
			count++
			bytes += a.held
		}
		if a.Complete() || count > mostIdle || bytes > mostIdleBytes || now-a.idle > keepIdleFor {
			s.answers = slices.Delete(s.answers, i, i+1)
		}
	}
}
