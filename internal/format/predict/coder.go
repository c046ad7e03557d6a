package predict

// A coder is a binary arithmetic coder that works in either direction, so that the model is written once: bit takes the
// value to encode, ignores it when decoding, and returns the value either way.
type coder struct {
	decoding  bool
	low, high uint32
	point     uint32 // when decoding, the next four bytes
	data      []byte // written so far, or still to read
	overrun   int    // how many zeros have been read after the data's end
}

// chanceBits is the precision of a chance, which is from 1 to certain-1.
const (
	chanceBits = 12
	certain    = 1 << chanceBits
)

func newEncoder() coder { return coder{high: 1<<32 - 1} }

func newDecoder(data []byte) coder {
	c := coder{decoding: true, data: data}
	for range 4 {
		c.shift()
	}
	return c
}

// bit codes a bit that has some chance of being 1.
func (c *coder) bit(chance int32, bit int32) int32 {
	middle := c.low + uint32(uint64(c.high-c.low)*uint64(chance)>>chanceBits)
	if c.decoding {
		bit = one(c.point <= middle)
	}
	if bit == 1 {
		c.high = middle
	} else {
		c.low = middle + 1
	}
	for c.low>>24 == c.high>>24 {
		c.shift()
	}
	return bit
}

// shift moves one byte out or in.
func (c *coder) shift() {
	c.point <<= 8
	switch {
	case !c.decoding:
		c.data = append(c.data, byte(c.low>>24))
	case len(c.data) > 0:
		c.point, c.data = c.point|uint32(c.data[0]), c.data[1:]
	default:
		c.overrun++
	}
	c.low, c.high = c.low<<8, c.high<<8|0xff
}

// finish ends the data with one byte, which points into the interval when zeros follow it.
func (c *coder) finish() []byte { return append(c.data, byte(c.high>>24)) }

// exhausted reports whether a decoder has read further than any encoder's data would take it.
func (c *coder) exhausted() bool { return c.overrun > 3 }

func one(b bool) int32 {
	if b {
		return 1
	}
	return 0
}
