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

// paces[n] is how odds change after they have seen n bits: how far they move towards the next, in 65536ths,
// and what is added to n.
var paces = func() (p [maxSeen + 1]struct{ rate, count int32 }) {
	for n := range p {
		p[n].rate = int32(1 << 16 / (n + 2))
		p[n].count = int32(one(n < maxSeen))
	}
	return p
}()

// ones is the part of an interval that stands for 1.
func (o odds) ones(width uint64) uint64 { return width >> 24 * uint64(half+o.lean()) }

// towards is the odds after a bit. The goal is surest for a 1, and its negation for a 0.
func (o odds) towards(goal int64) odds {
	p := paces[o.seen()]
	return o + odds((goal-o.lean())*int64(p.rate)>>16<<8) + odds(p.count)
}

// flag codes a truth value, and learns from it.
func (c *coder) flag(o *odds, b bool) bool {
	ones := o.ones(c.width)
	if c.decoding {
		b = c.low < ones
	}
	if b {
		*o = o.towards(surest)
		c.narrow(0, ones)
		return true
	}
	*o = o.towards(-surest)
	c.narrow(ones, c.width-ones)
	return false
}

// one is 1 for true and 0 for false.
func one(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}
