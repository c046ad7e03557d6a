package codec

import "math/bits"

// A groupCoder codes the successors of sorted rows. Each is the last one again, another that its group has had,
// or one from outside. It knows how many of each symbol are still to come.
type groupCoder struct {
	*coder
	outside weightTree // what is left of each symbol that the group has not had
	inside  weightTree // by place in members: those that are neither the last nor used up
	members []member
	starts  []uint32 // of each symbol's group
	places  []uint32 // of each symbol in members, plus one

	repeats, returns uint32 // the group's latest answers to "again?" and "inside?", a bit each
	draws            uint32 // from inside

	again [16][8][3][2]odds
	stays [8][8][4]odds
}

// A member is a symbol that the group has had.
type member struct {
	symbol              symbol
	count, left, weight uint32
	end                 uint32 // of its own group
}

const (
	memberWeight = 3
	returnWeight = 4
	commonWeight = 256 // times a new member's share of what is outside
)

// codeGroups codes the successors of all rows, and links the rows. An encoder's rows come with their successors
// in place of next.
func (c *corpus) codeGroups(with *coder) {
	g := &c.groups
	*g = groupCoder{coder: with, outside: g.outside, inside: g.inside, members: g.members, starts: c.starts, places: zeroed(g.places, len(c.counts))}
	g.outside.empty()
	g.outside.push(sum(c.counts[:1+c.classes])) // each text ends once
	for s, n := range c.counts[1:] {
		g.outside.push(n * uint32(one(s >= c.classes)))
	}
	for s, n := range c.counts {
		if n > 0 {
			g.group(c.group(symbol(s)))
		}
	}
}

func (g *groupCoder) group(rows []link) {
	g.repeats = 0
	g.returns = 0
	g.draws = 0
	last := g.admit(symbol(rows[0].next))
	for i := range rows {
		if i > 0 && !g.isAgain(&g.members[last], symbol(rows[i].next), uint32(i)) {
			last = g.another(last, symbol(rows[i].next))
		}
		m := &g.members[last]
		// The nth time that a token is a successor, it is the nth row of its group. The end of a text has an
		// empty group at 0, so its row comes out negative.
		rows[i].next = int32(m.end - m.left)
		m.count++
		m.left--
	}
	for _, m := range g.members {
		g.outside.add(m.symbol, m.left)
		g.places[m.symbol] = 0
	}
	g.members = g.members[:0]
	g.inside.empty()
}

// isAgain codes whether the successor after n others is the same as the last.
func (g *groupCoder) isAgain(last *member, s symbol, n uint32) bool {
	if last.left == 0 || g.inside.total|g.outside.total == 0 {
		return last.left > 0
	}
	rarity := min(bits.Len32(n)-bits.Len32(last.count), 7)
	b := g.flag(&g.again[g.repeats&15][rarity][min(last.count-1, 2)][one(last.left < 3)], s == last.symbol)
	g.repeats = g.repeats<<1 | uint32(one(b))
	return b
}

// another codes a successor that is not the last one, and returns its place.
func (g *groupCoder) another(last uint32, s symbol) (place uint32) {
	if !g.decoding {
		place = g.places[s] - 1
	}
	if g.isInside(place != 1<<32-1) {
		place = g.draw(&g.inside, place)
		g.inside.add(place, -g.members[place].weight)
		g.members[place].weight += returnWeight
		g.draws++
	} else {
		place = g.admit(s)
	}
	if m := &g.members[last]; m.left > 0 {
		g.inside.add(last, m.weight)
	}
	return place
}

func (g *groupCoder) isInside(inside bool) bool {
	if g.inside.total == 0 || g.outside.total == 0 {
		return g.inside.total > 0
	}
	size := uint32(len(g.members))
	b := g.flag(&g.stays[min(bits.Len32(size)-1, 7)][min(bits.Len32(g.draws*4/size), 7)][g.returns&3], inside)
	g.returns = g.returns<<1 | uint32(one(b))
	return b
}

// admit codes a symbol from outside, makes it a member, and returns its place.
func (g *groupCoder) admit(s symbol) uint32 {
	s = g.draw(&g.outside, s)
	left := g.outside.weight(s)
	g.members = append(g.members, member{symbol: s, left: left, end: g.starts[s+1], weight: memberWeight + uint32(uint64(left)*commonWeight/uint64(g.outside.total))})
	g.outside.add(s, -left)
	g.inside.push(0)
	g.places[s] = uint32(len(g.members))
	return g.places[s] - 1
}
