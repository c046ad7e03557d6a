package codec

import "encoding/binary"

// A coder is a range coder that works in either direction, so that each model is written once: a method takes the
// value to encode, ignores it when decoding, and returns the value either way.
type coder struct {
	decoding bool
	failed   bool   // the data is malformed, or its allowance is spent; methods go on returning harmless values
	low      uint64 // how far into the interval the data points; an encoder takes what it has yet to write as all ones
	shifted  uint64 // low after the last shift; if an encoder's is higher now, it has wrapped and owes a carry
	width    uint64 // at least 1<<32 between calls
	data     []byte // written so far, or still to read
	work     int    // what has been remembered, in units of up to about 32 bytes
	allowed  int
}

// Limits on work, which bound a decoder's memory by the size of its input.
const (
	maxWork     = 1 << 22
	freeWork    = 1 << 14
	workPerByte = 64
)

const allOnes = 1<<64 - 1

func allowance(size int) int { return min(maxWork, freeWork+workPerByte*size) }

func newEncoder() coder {
	return coder{low: allOnes, shifted: allOnes, width: allOnes, allowed: maxWork}
}

func newDecoder(data []byte) coder {
	c := coder{decoding: true, data: data, allowed: allowance(len(data))}
	c.shift()
	c.shift()
	c.width = allOnes
	return c
}

// require marks the data as malformed unless ok, and reports whether all is still well.
func (c *coder) require(ok bool) bool {
	c.failed = c.failed || !ok
	return !c.failed
}

// spend accounts for memory before it is used, and reports whether all is still well.
func (c *coder) spend(work int) bool {
	c.work += work
	return c.require(c.work <= c.allowed)
}

// narrow keeps size of the interval, starting at from. It is small enough to be inlined.
func (c *coder) narrow(from, size uint64) {
	c.low -= from
	c.width = size
	if size < 1<<32 {
		c.shift()
	}
}

// shift moves four bytes out or in. Data is followed by endless zeros.
func (c *coder) shift() {
	var next [4]byte
	switch {
	case !c.decoding:
		c.carry()
		c.data = binary.BigEndian.AppendUint32(c.data, uint32(^c.low>>32))
		next = [4]byte{0xff, 0xff, 0xff, 0xff}
	case len(c.data) >= len(next):
		next = [4]byte(c.data)
		c.data = c.data[len(next):]
	default:
		c.data = c.data[copy(next[:], c.data):]
	}
	c.low = c.low<<32 | uint64(binary.BigEndian.Uint32(next[:]))
	c.width <<= 32
	c.shifted = c.low
}

// carry adds one to the bytes already written, if that is owed.
func (c *coder) carry() {
	for i, owed := len(c.data)-1, c.low > c.shifted; owed; i-- {
		c.data[i]++
		owed = c.data[i] == 0
	}
}

// flush ends an encoder's data with as few bytes as point into the interval, and as many as earn the work done.
func (c *coder) flush() []byte {
	mask := uint64(allOnes)
	for (c.low+1)&mask >= c.width {
		mask >>= 8
	}
	c.low -= (c.low + 1) & mask
	c.carry()
	for rest := ^c.low; rest != 0 || allowance(len(c.data)) < min(c.work, maxWork); rest <<= 8 {
		c.data = append(c.data, byte(rest>>56))
	}
	return c.data
}

// divide splits the interval into total units. When decoding, point is the unit that the data points to.
func (c *coder) divide(total uint32) (unit uint64, point uint32) {
	unit = c.width / uint64(total)
	if c.decoding {
		point = uint32(min(c.low/unit, uint64(total-1)))
	}
	return unit, point
}

// uniform codes one of total equally likely values.
func (c *coder) uniform(v, total uint32) uint32 {
	unit, point := c.divide(total)
	if c.decoding {
		v = point
	}
	c.narrow(unit*uint64(v), unit)
	return v
}

// bits codes the low n bits of v as they are.
func (c *coder) bits(v uint64, n int) (out uint64) {
	for n > 0 {
		step := min(n, 16)
		n -= step
		out = out<<step | uint64(c.uniform(uint32(v>>n)&(1<<step-1), 1<<step))
	}
	return out
}
