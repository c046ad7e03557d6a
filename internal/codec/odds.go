package codec

// Odds are a learnt chance that a bit is 1. The high 24 bits are how far it is from a half, and the low 8 count
// the bits seen, up to maxSeen. The zero value is even.
type odds int32

const (
	half    = 1 << 23
	surest  = half - 0x200 // the furthest that odds lean
	maxSeen = 255
)

func (o odds) lean() int64 { return int64(o >> 8) }
func (o odds) seen() uint8 { return uint8(o) }

// rates[n] is how far, in 65536ths, odds move towards a bit after they have seen n others.
var rates = func() (r [maxSeen + 1]uint16) {
	for n := range r {
		r[n] = uint16(1 << 16 / (n + 2))
	}
	return r
}()

// bit codes b, which is 0 or 1, and learns from it. It has masks in place of branches, which would be mispredicted.
func (c *coder) bit(o *odds, b uint64) uint64 {
	lean, seen := o.lean(), o.seen()
	ones := c.width >> 24 * uint64(half+lean)
	if c.decoding {
		b = one(c.low < ones)
		c.low -= ones & (b - 1)
	} else {
		c.raise(ones & (b - 1))
	}
	ifZero := b - 1
	lean += (surest - int64(2*surest&ifZero) - lean) * int64(rates[seen]) >> 16
	*o = odds(lean<<8) | odds(seen+uint8(one(seen < maxSeen)))
	if c.width = ones + (c.width-2*ones)&ifZero; c.width < 1<<32 {
		c.shift()
	}
	return b
}

// flag codes a truth value.
func (c *coder) flag(o *odds, b bool) bool { return c.bit(o, one(b)) == 1 }

// one is 1 for true and 0 for false.
func one(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}
