package codec

// A symbol numbers the things of one vocabulary, in order of first appearance.
type symbol = uint32

const (
	fanBits = 4
	fanOut  = 1 << fanBits
)

// An urn gives each symbol a weight, and finds a symbol by its running total. Above the weights are levels of sums,
// each of fanOut below it, so that a change is cheap and a search short.
type urn struct {
	weights []uint32
	sums    [][]uint32
	total   uint32
}

// size is also the next new symbol.
func (u *urn) size() symbol { return symbol(len(u.weights)) }

// push adds a symbol.
func (u *urn) push(weight uint32) {
	s := u.size()
	u.weights = append(u.weights, 0)
	if s == fanOut<<(fanBits*len(u.sums)) {
		u.sums = append(u.sums, []uint32{u.total})
	}
	for level, sums := range u.sums {
		if int(s>>(fanBits*(level+1))) == len(sums) {
			u.sums[level] = append(sums, 0)
		}
	}
	u.add(s, weight)
}

// add changes a weight. Adding its negation undoes that.
func (u *urn) add(s symbol, weight uint32) {
	u.weights[s] += weight
	u.total += weight
	for _, sums := range u.sums {
		s >>= fanBits
		sums[s] += weight
	}
}

// before is the total weight of the symbols below s.
func (u *urn) before(s symbol) uint32 {
	total := sum(u.weights[s&^(fanOut-1) : s])
	for _, sums := range u.sums {
		s >>= fanBits
		total += sum(sums[s&^(fanOut-1) : s])
	}
	return total
}

func sum(weights []uint32) (total uint32) {
	for _, w := range weights {
		total += w
	}
	return total
}

// find is the symbol whose weight covers point, and the total before it.
func (u *urn) find(point uint32) (s symbol, before uint32) {
	rest := point
	for level := len(u.sums) - 1; level >= 0; level-- {
		for sums := u.sums[level]; sums[s] <= rest; s++ {
			rest -= sums[s]
		}
		s <<= fanBits
	}
	for ; u.weights[s] <= rest; s++ {
		rest -= u.weights[s]
	}
	return s, point - rest
}

// draw codes a symbol in proportion to its weight.
func (c *coder) draw(u *urn, s symbol) symbol {
	unit, before := c.divide(u.total)
	if c.decoding {
		s, before = u.find(before)
	} else {
		before = u.before(s)
	}
	c.narrow(unit*uint64(before), unit*uint64(u.weights[s]))
	return s
}

// empty removes every symbol.
func (u *urn) empty() { u.weights, u.sums, u.total = u.weights[:0], u.sums[:0], 0 }
