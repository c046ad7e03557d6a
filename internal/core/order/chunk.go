package order

import (
	"cmp"
	"iter"

	"lifeboat/internal/model/event"
)

const chunkSize = 64

// A chunk is the earliest stamps of consecutive counters. There is one for every 64 events of the history, so it is
// small: its stamps nearly always share a term, which it keeps once, and mostly lie near each other.
type chunk struct {
	terms *[chunkSize]event.Term // nil while every stamp is in term
	term  event.Term
	// A stamp is kept as its distance from the origin, modulo 2³¹, which is zero only where there is no stamp.
	far    *[chunkSize]uint16 // the high half of each distance, or nil while those are all zero
	near   [chunkSize]uint16  // the low halves
	origin uint32
	// While it is known that the stamps rise with the counters, these are the places of the first and the last.
	low, high uint8
	rising    bool
	listed    bool // among its boot's changed chunks
}

// newChunk makes one whose stamps will be about a position, on either side.
func newChunk(about event.Position) *chunk {
	return &chunk{term: about.Term, origin: about.Seq - 1<<15}
}

func (c *chunk) distance(i uint32) uint32 {
	if c.far == nil {
		return uint32(c.near[i])
	}
	return uint32(c.far[i])<<16 | uint32(c.near[i])
}

// at is the stamp in one place, or the zero position.
func (c *chunk) at(i uint32) event.Position {
	distance := c.distance(i)
	if distance == 0 {
		return event.Position{}
	}
	at := event.Position{Term: c.term, Seq: (c.origin + distance) & event.MaxSeq}
	if c.terms != nil {
		at.Term = c.terms[i]
	}
	return at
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
	distance := cmp.Or((at.Seq-c.origin)&event.MaxSeq, event.MaxSeq+1)
	if c.far == nil && distance>>16 != 0 {
		c.far = new([chunkSize]uint16)
	}
	if c.far != nil {
		c.far[i] = uint16(distance >> 16)
	}
	c.near[i] = uint16(distance)
	c.rising = false
}

// stamps yields each place that has a stamp, in order.
func (c *chunk) stamps() iter.Seq2[uint32, event.Position] {
	return func(yield func(uint32, event.Position) bool) {
		for i := range uint32(chunkSize) {
			if c.distance(i) != 0 && !yield(i, c.at(i)) {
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
