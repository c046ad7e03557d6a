package order

import (
	"iter"

	"lifeboat/internal/event"
)

const chunkSize = 64

// A chunk is the earliest stamps of consecutive counters. There is one for every 64 events of the history, so it is
// small: its stamps nearly always share a term, which it keeps once.
type chunk struct {
	terms *[chunkSize]event.Term // nil while every stamp is in term
	term  event.Term
	seqs  [chunkSize]uint32 // zero where there is no stamp
	// While it is known that the stamps rise with the counters, these are the places of the first and the last.
	low, high uint8
	rising    bool
	listed    bool // among its boot's changed chunks
}

// at is the stamp in one place, or the zero position.
func (c *chunk) at(i uint32) event.Position {
	switch {
	case c.seqs[i] == 0:
		return event.Position{}
	case c.terms != nil:
		return event.Position{Term: c.terms[i], Seq: c.seqs[i]}
	}
	return event.Position{Term: c.term, Seq: c.seqs[i]}
}

func (c *chunk) set(i uint32, at event.Position) {
	if c.terms == nil && at.Term != c.term {
		c.terms = new([chunkSize]event.Term)
		for i := range c.terms {
			c.terms[i] = c.term
		}
	}
	if c.terms != nil {
		c.terms[i] = at.Term
	}
	c.seqs[i] = at.Seq
	c.rising = false
}

// stamps yields each place that has a stamp, in order.
func (c *chunk) stamps() iter.Seq2[uint32, event.Position] {
	return func(yield func(uint32, event.Position) bool) {
		for i := range uint32(chunkSize) {
			if c.seqs[i] != 0 && !yield(i, c.at(i)) {
				return
			}
		}
	}
}

// rises reports whether the stamps are in the order of their counters. If so, first and last may be called.
func (c *chunk) rises() bool {
	if c.rising {
		return true
	}
	var last event.Position
	for i, at := range c.stamps() {
		if at.Before(last) {
			return false
		}
		if last.Seq == 0 {
			c.low = uint8(i)
		}
		c.high = uint8(i)
		last = at
	}
	c.rising = true
	return true
}

func (c *chunk) first() event.Position { return c.at(uint32(c.low)) }
func (c *chunk) last() event.Position  { return c.at(uint32(c.high)) }
