package codec

import (
	"cmp"
	"slices"
)

// Texts are coded all together, block-sorted. Each text is its class followed by its tokens, and each of those is a
// row, whose successor is the next token or the end. Rows are sorted by their own symbol, then by those before it.
// So the rows of one symbol are a group, in which like successors come together.

// endOfText is the successor of a text's last row.
const endOfText symbol = 0

// A link is how a row is spelt, and which row comes next in its text.
type link struct {
	spelling symbol // the group's own symbol or a variant of it
	next     int32  // negative at the end of a text
}

// group is a symbol's rows.
func (c *corpus) group(s symbol) []link { return c.rows[c.starts[s]:c.starts[s+1]] }

func (c *corpus) findStarts() {
	c.starts = zeroed(c.starts, len(c.counts)+1)
	for s, n := range c.counts {
		c.starts[s+1] = c.starts[s] + n
	}
}

// sortRows returns the rows' indexes in sorted order.
func (c *corpus) sortRows(rows []symbol) []uint32 {
	n := len(rows)
	s := sorter{order: make([]uint32, n), rank: make([]uint32, n), next: make([]ranked, n), free: make([]uint32, n)}
	free := slices.Clone(c.starts)
	for i, row := range rows {
		s.rank[i] = c.starts[row]
		s.order[free[row]] = uint32(i)
		if row <= symbol(c.classes) {
			s.rank[i] = free[row] // the texts of a class stay in their order
		}
		free[row]++
	}
	depth := 1
	for level := n; level > n/fewLevel; depth *= 2 {
		level = s.double(depth)
	}
	for ties := s.ties(tie{0, uint32(n)}, nil); len(ties) > 0; depth *= 2 {
		ties = s.doubleTies(ties, depth)
	}
	return s.order
}

// fewLevel is the share of rows, as one in so many, below which sorting only those that are level is quicker.
const fewLevel = 3

// A sorter has rows sorted to some depth. A row's rank is the place of the first row that is level with it.
type sorter struct {
	order, rank, free []uint32
	next              []ranked // scratch
}

// A ranked row has the rank of the row that is depth before it.
type ranked struct{ earlier, row uint32 }

// double sorts to twice the depth, and counts the rows still level with the one before. A row within depth of its class is
// level with none, so it does not matter that it is compared by the text before.
func (s *sorter) double(depth int) (level int) {
	n := uint32(len(s.order))
	for i := range s.free {
		s.free[i] = uint32(i)
	}
	for _, i := range s.order {
		row := (i + uint32(depth)) % n
		s.next[s.free[s.rank[row]]] = ranked{s.rank[i], row}
		s.free[s.rank[row]]++
	}
	var first, was uint32
	for place, l := range s.next {
		if place > 0 && s.rank[l.row] == was && l.earlier == s.next[place-1].earlier {
			level++
		} else {
			first = uint32(place)
		}
		was = s.rank[l.row]
		s.rank[l.row] = first
		s.order[place] = l.row
	}
	return level
}

// A tie is some places whose rows are level.
type tie struct{ from, to uint32 }

// ties appends the ties within some places.
func (s *sorter) ties(within tie, found []tie) []tie {
	for to := within.to; to > within.from; {
		from := s.rank[s.order[to-1]]
		if to-from > 1 {
			found = append(found, tie{from, to})
		}
		to = from
	}
	return found
}

// doubleTies is like double, but only visits some ties, and returns those that are left. Ranks that it has already
// refined only help the ties after them.
func (s *sorter) doubleTies(ties []tie, depth int) (left []tie) {
	for _, t := range ties {
		rows := s.next[:0]
		for _, row := range s.order[t.from:t.to] {
			rows = append(rows, ranked{s.rank[int(row)-depth], row})
		}
		slices.SortFunc(rows, func(a, b ranked) int { return cmp.Compare(a.earlier, b.earlier) })
		first := t.from
		for i, r := range rows {
			place := t.from + uint32(i)
			if i > 0 && r.earlier != rows[i-1].earlier {
				first = place
			}
			s.order[place] = r.row
			s.rank[r.row] = first
		}
		left = s.ties(t, left)
	}
	return left
}
