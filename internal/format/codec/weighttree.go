package codec

// A symbol numbers the things of one vocabulary, in order of first appearance.
type symbol = uint32

const fanOut = 4 // find and before are written out for this many

// A weightTree gives each symbol a weight, and finds a symbol by its running total. Above the weights are levels of sums,
// each of fanOut below it, so that a change is cheap and a search short.
type weightTree struct {
	sums        []uint32 // the weights are at base and on, and sums[i] is part of sums[i/fanOut]
	base, top   uint32   // where the lowest level and the highest start; powers of two
	size, total uint32   // size is also the next new symbol
}

func (u *weightTree) weight(s symbol) uint32 { return u.sums[u.base+s] }

// push adds a symbol.
func (u *weightTree) push(weight uint32) {
	if u.size == u.base {
		u.grow()
	}
	u.size++
	u.add(u.size-1, weight)
}

// grow makes room for more symbols.
func (u *weightTree) grow() {
	u.base = max(fanOut*fanOut, 2*u.size)
	u.sums = resize(u.sums, int(2*u.base))
	copy(u.sums[u.base:], u.sums[u.size:2*u.size])
	clear(u.sums[:u.base])
	clear(u.sums[u.base+u.size:])
	for u.top = u.base; u.top > fanOut; u.top /= fanOut {
		for i := u.top; i < 2*u.top; i += fanOut {
			u.sums[i/fanOut] = sum(u.sums[i:][:fanOut])
		}
	}
}

// add changes a weight. Adding its negation undoes that.
func (u *weightTree) add(s symbol, weight uint32) {
	u.total += weight
	for sums, i := u.sums, u.base+s; i > 1; i /= fanOut {
		sums[i] += weight
	}
}

// before is the total weight of the symbols below s.
func (u *weightTree) before(s symbol) (total uint32) {
	for i := u.base + s; i > 1; i /= fanOut {
		first := max(i&^(fanOut-1), u.top)
		four := u.sums[first : first+fanOut]
		n := i - first
		total += four[0]*uint32(one(n > 0)) + four[1]*uint32(one(n > 1)) + four[2]*uint32(one(n > 2))
	}
	return total
}

func sum(weights []uint32) (total uint32) {
	for _, w := range weights {
		total += w
	}
	return total
}

// find is the symbol whose weight covers point, and the total before it. No branch depends on the point, as it
// would be mispredicted at every level.
func (u *weightTree) find(point uint32) (s symbol, before uint32) {
	rest := int64(point)
	for i := int64(u.top); ; i *= fanOut {
		four := u.sums[i : i+fanOut]
		a := int64(four[0])
		b := int64(four[1])
		c := int64(four[2])
		// Each of these is all ones, or zero.
		pastA := (a + ^rest) >> 63
		pastB := (a + b + ^rest) >> 63
		pastC := (a + b + c + ^rest) >> 63
		rest -= a&pastA + b&pastB + c&pastC
		i -= pastA + pastB + pastC
		if i >= int64(u.base) {
			return symbol(i) - u.base, point - uint32(rest)
		}
	}
}

// draw codes a symbol in proportion to its weight.
func (c *coder) draw(u *weightTree, s symbol) symbol {
	unit, before := c.divide(u.total)
	if c.decoding {
		s, before = u.find(before)
	} else {
		before = u.before(s)
	}
	c.narrow(unit*uint64(before), unit*uint64(u.weight(s)))
	return s
}

// empty removes every symbol, and leaves room for a few.
func (u *weightTree) empty() {
	*u = weightTree{sums: zeroed(u.sums, 2*fanOut*fanOut), base: fanOut * fanOut, top: fanOut}
}
