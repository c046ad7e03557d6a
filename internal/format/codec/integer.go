package codec

import "math/bits"

// A tree learns how some integers are spread. It is the index of its root node, or zero until it is first used.
// An integer is a path: its sign, its length in bits, then those bits from the top.
type tree uint32

type node struct {
	odds
	next [2]tree
}

const (
	longLength = 15         // this length or more takes a second step
	lopsided   = 14000 << 8 // a lean that suggests that the bits below are worth learning too
	cautious   = odds(3)    // even, and slower to lean
)

func (m *model) newNode(o odds) tree {
	m.nodes = append(m.nodes, node{odds: o})
	m.spend(1)
	return tree(len(m.nodes) - 1)
}

// integer codes any value.
func (m *model) integer(t *tree, v int64) int64 {
	if *t == 0 {
		*t = m.newNode(0)
	}
	magnitude := uint64(v ^ v>>63)
	length := uint64(bits.Len64(magnitude))
	at, head := m.walk(*t, one(v < 0)<<4|min(length, longLength), 5, false)
	if head&longLength == longLength {
		at, length = m.walk(at, length, 6, false)
	} else {
		length = head & longLength
	}
	if length > 1 {
		_, magnitude = m.walk(at, magnitude, int(length-1), true)
		magnitude |= 1 << (length - 1)
	} else {
		magnitude = length
	}
	return int64(magnitude ^ -(head >> 4))
}

// walk codes the low n bits of path down from a node, growing the tree as it goes. If it is sparing, the tree grows
// only where values are many or alike, and the bits below it are coded as they are.
func (m *model) walk(at tree, path uint64, n int, sparing bool) (end tree, out uint64) {
	for n > 0 {
		if m.decoding {
			at, out, n = m.follow(at, out, n)
			m.narrow(0, m.width)
		} else {
			n--
			out = out<<1 | one(m.flag(&m.nodes[at].odds, path>>n&1 == 1))
		}
		last := &m.nodes[at]
		next := last.next[out&1]
		if next == 0 {
			if sparing && (n == 0 || last.seen() < maxSeen && max(last.lean(), -last.lean()) <= lopsided) {
				return 0, out<<n | m.bits(path, n)
			}
			next = m.newNode(cautious * odds(one(sparing)))
			m.nodes[at].next[out&1] = next
		}
		at = next
	}
	return at, out
}

// follow decodes up to n flags down a tree and shifts them into out. It stops early at the tree's edge, or when
// the coder must shift, and returns the last node that it used. Most of a decoder's flags are read here. With no calls
// the loop stays in registers, and it has masks in place of branches that would be mispredicted.
func (m *model) follow(at tree, out uint64, n int) (last tree, _ uint64, left int) {
	for nodes := m.nodes; ; {
		here := &nodes[at]
		o := here.odds
		ones := o.ones(m.width)
		isOne := -one(m.low < ones)
		next := here.next[0] ^ (here.next[0]^here.next[1])&tree(isOne)
		m.low -= ones &^ isOne
		m.width = ones + (m.width-2*ones)&^isOne
		here.odds = o.towards(int64(2*surest&isOne) - surest)
		out = 2*out - isOne
		n--
		if n == 0 || m.width>>32 == 0 || next == 0 {
			return at, out, n
		}
		at = next
	}
}

// count codes a value from 0 to limit.
func (m *model) count(t *tree, v, limit int) int {
	got := m.integer(t, int64(v))
	if !m.require(got >= 0 && got <= int64(limit)) {
		return 0
	}
	return int(got)
}

// near codes a value as its distance from a guess. Like all arithmetic here, it wraps.
func (m *model) near(t *tree, v, guess int64) int64 { return guess + m.integer(t, v-guess) }

// distanceBits is about how many bits a distance takes.
func distanceBits(d int64) int { return bits.Len64(uint64(max(d, -d))) }
