package codec

import "encoding/binary"

// A coder is a range coder that works in either direction, so that each model is written once: a method takes the
// value to encode, ignores it when decoding, and returns the value either way.
type coder struct {
	decoding bool
	failed   bool   // the data is malformed, or the allowance is spent; methods go on returning harmless values
	low      uint64 // the interval's start or, when decoding, how far into the interval the data points
	width    uint64 // at least 1<<32 between calls
	data     []byte // written so far, or still to read
	work     int    // what the models have been made to remember
	allowed  int
}

// Limits on work, which bound a decoder's memory by the size of its input.
const (
	maxWork     = 1 << 22
	freeWork    = 1 << 14
	workPerByte = 64
)

func allowance(size int) int { return min(maxWork, freeWork+workPerByte*size) }

func newEncoder(header []byte) coder { return coder{width: 1<<64 - 1, data: header, allowed: maxWork} }

func newDecoder(data []byte) coder {
	c := coder{decoding: true, data: data, allowed: allowance(len(data))}
	c.shift()
	c.shift()
	c.width = 1<<64 - 1
	return c
}

// require marks the data as malformed unless ok, and reports whether all is still well.
func (c *coder) require(ok bool) bool {
	c.failed = c.failed || !ok
	return !c.failed
}

func (c *coder) spend(work int) {
	c.work += work
	c.require(c.work <= c.allowed)
}

// narrow keeps size of the interval, starting at from.
func (c *coder) narrow(from, size uint64) {
	if c.decoding {
		c.low -= from
	} else {
		c.raise(from)
	}
	if c.width = size; size < 1<<32 {
		c.shift()
	}
}

// raise adds to low, and carries into the bytes already written.
func (c *coder) raise(by uint64) {
	if c.low += by; c.low >= by {
		return
	}
	for i := len(c.data) - 1; ; i-- {
		if c.data[i]++; c.data[i] != 0 {
			return
		}
	}
}

// shift moves four bytes out or in. Data is followed by endless zeros.
func (c *coder) shift() {
	var next [4]byte
	if c.decoding {
		c.data = c.data[copy(next[:], c.data):]
	} else {
		c.data = binary.BigEndian.AppendUint32(c.data, uint32(c.low>>32))
	}
	c.low, c.width = c.low<<32|uint64(binary.BigEndian.Uint32(next[:])), c.width<<32
}

// finish returns the shortest data that points into the interval, or nil if a decoder would refuse it.
func (c *coder) finish() []byte {
	mask := uint64(1<<64 - 1)
	for -c.low&mask >= c.width {
		mask >>= 8
	}
	c.raise(-c.low & mask)
	for ; c.low != 0; c.low <<= 8 {
		c.data = append(c.data, byte(c.low>>56))
	}
	if !c.require(c.work <= allowance(len(c.data))) {
		return nil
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

// Odds are a learnt chance that a bit is 1. The zero value is even.
type odds struct {
	lean int16 // the chance in 65536ths, less a half
	seen uint8
	fine uint8 // eight more bits of lean
}

// rates[n] is how far, in 65536ths, odds move towards a bit after they have seen n others.
var rates = func() (r [256]int64) {
	for n := range r {
		r[n] = 1 << 17 / int64(2*n+4)
	}
	return r
}()

// bit codes b, which is 0 or 1, and learns from it.
func (c *coder) bit(o *odds, b uint64) uint64 {
	ones := c.width >> 16 * uint64(int64(o.lean)+1<<15|1)
	if c.decoding {
		b = one(c.low < ones)
	}
	zero := b - 1 // a mask, since a branch here would be mispredicted
	c.narrow(ones&zero, ones+(c.width-2*ones)&zero)
	lean := int64(o.lean)<<8 | int64(o.fine)
	lean += (1<<23 - 1 - int64(zero&(1<<24-1)) - lean) * rates[o.seen] >> 16
	*o = odds{lean: int16(lean >> 8), fine: uint8(lean), seen: o.seen + uint8(one(o.seen < 255))}
	return b
}

// flag codes a truth value.
func (c *coder) flag(o *odds, b bool) bool { return c.bit(o, one(b)) == 1 }

func one(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}
