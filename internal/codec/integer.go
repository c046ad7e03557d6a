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
	at, head := m.walk(*t, one(v < 0)<<4|min(length, longLength), 5)
	if head&longLength == longLength {
		at, length = m.walk(at, length, 6)
	} else {
		length = head & longLength
	}
	return int64(m.magnitude(at, magnitude, int(length)) ^ -(head >> 4))
}

// walk codes the low n bits of path down from a node, growing the tree as it goes.
func (m *model) walk(at tree, path uint64, n int) (end tree, out uint64) {
	for n--; n >= 0; n-- {
		b := m.bit(&m.nodes[at].odds, path>>n&1)
		if m.nodes[at].next[b] == 0 {
			next := m.newNode(0)
			m.nodes[at].next[b] = next
		}
		out, at = out<<1|b, m.nodes[at].next[b]
	}
	return at, out
}

// magnitude codes a value of known length. The tree grows only where values are many or alike,
// and the bits below it are coded as they are.
func (m *model) magnitude(at tree, v uint64, length int) uint64 {
	out, n := one(length > 0), length-1
	for ; n > 0 && at != 0; n-- {
		b := m.bit(&m.nodes[at].odds, v>>(n-1)&1)
		o, next := m.nodes[at].odds, m.nodes[at].next[b]
		if next == 0 && n > 1 && (o.seen() == maxSeen || max(o.lean(), -o.lean()) > lopsided) {
			next = m.newNode(cautious)
			m.nodes[at].next[b] = next
		}
		out, at = out<<1|b, next
	}
	if n > 0 {
		out = out<<n | m.bits(v, n)
	}
	return out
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
