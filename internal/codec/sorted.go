package codec

import "slices"

// Texts are coded all together, block-sorted. Each text is its class followed by its tokens, and each of those is a
// row, whose successor is the next token or the end. Rows are sorted by their own symbol, then by those before it.
// So the rows of one symbol are a group, in which like successors come together.

// endOfText is the successor of a text's last row.
const endOfText symbol = 0

// A link is a row's successor, and the successor's own row.
type link struct {
	successor symbol
	row       uint32
}

func (c *corpus) findStarts() {
	c.starts = zeroed(c.starts, len(c.counts)+1)
	for s, n := range c.counts {
		c.starts[s+1] = c.starts[s] + n
	}
}

// sortRows returns the successors of the rows in sorted order.
func (c *corpus) sortRows(rows []symbol) []link {
	n := len(rows)
	s := sorter{order: make([]uint32, n), rank: make([]uint32, n), next: make([]link, n), free: make([]uint32, n)}
	free := slices.Clone(c.starts)
	for i, row := range rows {
		s.rank[i], s.order[free[row]] = c.starts[row], uint32(i)
		if row <= symbol(c.classes) {
			s.rank[i] = free[row] // the texts of a class stay in their order
		}
		free[row]++
	}
	for depth := 1; n > 0 && s.double(depth); {
		depth *= 2
	}
	for place, i := range s.order {
		if s.next[place] = (link{}); int(i)+1 < n && rows[i+1] > symbol(c.classes) {
			s.next[place].successor = rows[i+1]
		}
	}
	return s.next
}

// A sorter has rows sorted to some depth. A row's rank is the place of the first row that is level with it.
type sorter struct {
	order, rank, free []uint32
	next              []link // scratch: each row, and the rank of the one depth before it
}

// double sorts to twice the depth, and reports whether any rows are still level. A row within depth of its class is
// level with none, so it does not matter that it is compared by the text before.
func (s *sorter) double(depth int) (level bool) {
	n := uint32(len(s.order))
	for i := range s.free {
		s.free[i] = uint32(i)
	}
	for _, i := range s.order {
		row := (i + uint32(depth)) % n
		s.next[s.free[s.rank[row]]] = link{s.rank[i], row}
		s.free[s.rank[row]]++
	}
	var first, was uint32
	for place, l := range s.next {
		if place > 0 && s.rank[l.row] == was && l.successor == s.next[place-1].successor {
			level = true
		} else {
			first = uint32(place)
		}
		was, s.rank[l.row], s.order[place] = s.rank[l.row], first, l.row
	}
	return level
}
