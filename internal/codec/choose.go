package codec

import "math/bits"

var (
	maxCells    = 64
	firstWeight = uint32(2)
	moreWeight  = uint32(3)
	urnFirst    = uint32(2)
	urnMore     = uint32(3)
)

const (
	maxContexts = 3
	maxTotal    = 1 << 15
)

// A vocabulary is a growing set of symbols, and what has been learnt about how far to trust their contexts.
type vocabulary struct {
	urn
	trust []odds // that the symbol is among a tally's cells, by trustIndex
	novel [4]odds
	depth uint8 // how many contexts failed for the last symbol
}

// A tally counts the symbols that have followed one context. Its cells are roughly in order of weight.
type tally struct {
	at          uint32 // of its cells in the model's arena
	size, total uint16
}

type cell struct {
	symbol symbol
	weight uint32
}

// choose codes a symbol by the first of the contexts that has seen it, else by the urn, else as new. When encoding,
// a new symbol is v.size(). The caller goes on to spell out a new one.
func (m *model) choose(v *vocabulary, s symbol, contexts ...context) (_ symbol, isNew bool) {
	var missed [maxContexts]*tally
	m.tallies.reserve()
	depth, found := 0, false
	for ; depth < len(contexts); depth++ {
		t := m.tallies.at(contexts[depth])
		if t.size > 0 {
			if s, found = m.pick(v, t, s, depth); found {
				break
			}
		}
		missed[depth] = t
	}
	if !found {
		isNew = v.total == 0 || m.flag(&v.novel[one(len(m.excluded) > 0)+2*one(int(v.depth) > depth)], s == v.size())
		if !isNew {
			s = m.draw(&v.urn, s)
			v.add(s, urnMore)
		}
	}
	for _, c := range m.excluded {
		v.add(c.symbol, c.weight)
	}
	m.excluded, v.depth = m.excluded[:0], uint8(depth)
	if isNew {
		s = v.size()
		v.push(urnFirst)
		v.depth++
		m.spend(2)
	}
	for _, t := range missed[:depth] {
		m.insert(t, s)
	}
	return s, isNew
}

// pick codes whether the symbol is in the tally, and if so which it is. If not, the tally's symbols are excluded:
// they lose their weight in the urn until choose gives it back.
func (m *model) pick(v *vocabulary, t *tally, s symbol, depth int) (symbol, bool) {
	cells := m.cells[t.at:][:t.size]
	size, total := uint32(t.size), uint32(t.total)
	if len(m.excluded) > 0 {
		if size, total = remaining(cells, v.weights); size == 0 {
			return s, false
		}
	}
	i, before := 0, uint32(0)
	if !m.decoding {
		for ; i < len(cells) && cells[i].symbol != s; i++ {
			before += cells[i].live(v.weights)
		}
	}
	if !m.flag(v.trustIn(depth, size, total, len(m.excluded) > 0), i < len(cells)) {
		m.exclude(v, cells)
		return s, false
	}
	if len(cells) > 1 {
		unit, point := m.divide(total)
		for m.decoding {
			w := cells[i].live(v.weights)
			if before+w > point {
				break
			}
			before += w
			i++
		}
		m.narrow(unit*uint64(before), unit*uint64(cells[i].weight))
	}
	s = cells[i].symbol
	t.reward(cells, i)
	return s, true
}

// live is the cell's weight, or zero if its symbol is excluded.
func (c cell) live(weights []uint32) uint32 { return c.weight * uint32(one(weights[c.symbol] != 0)) }

func remaining(cells []cell, weights []uint32) (size, total uint32) {
	for _, c := range cells {
		live := uint32(one(weights[c.symbol] != 0))
		size, total = size+live, total+c.weight*live
	}
	return size, total
}

func (m *model) exclude(v *vocabulary, cells []cell) {
	for _, c := range cells {
		if w := v.weights[c.symbol]; w != 0 {
			m.excluded = append(m.excluded, cell{c.symbol, w})
			v.add(c.symbol, -w)
		}
	}
}

// trustIn finds the odds for a tally by how many symbols it has and how often they have come back.
func (v *vocabulary) trustIn(depth int, size, total uint32, excluding bool) *odds {
	i := depth*2 + int(one(excluding))
	i = i*2 + int(one(int(v.depth) > depth))
	i = i*6 + min(bits.Len32(size-1), 5)
	if size > 1 {
		total = total / size * 2
	}
	i = i*8 + grade[min(total/2, 63)]
	for i >= len(v.trust) {
		v.trust = append(v.trust, make([]odds, 96)...)
	}
	return &v.trust[i]
}

var grade = func() (g [64]int) {
	for i := range g {
		for _, edge := range []int{2, 3, 4, 6, 10, 20, 63} {
			if i >= edge {
				g[i]++
			}
		}
	}
	return g
}()

func (t *tally) reward(cells []cell, i int) {
	cells[i].weight += moreWeight
	t.total += uint16(moreWeight)
	if i > 0 && cells[i].weight > cells[i/2].weight {
		cells[i], cells[i/2] = cells[i/2], cells[i]
	}
	if t.total >= maxTotal {
		t.total = 0
		for i := range cells {
			cells[i].weight -= cells[i].weight / 2
			t.total += uint16(cells[i].weight)
		}
	}
}

// insert adds a symbol to a tally. In a full one it takes the last cell.
func (m *model) insert(t *tally, s symbol) {
	switch {
	case int(t.size) == maxCells:
		t.size--
		t.total -= uint16(m.cells[t.at+uint32(t.size)].weight)
	case t.size&(t.size-1) == 0: // its room, a power of two, is used up
		old, at := m.cells[t.at:][:t.size], len(m.cells)
		m.cells = append(m.cells, make([]cell, max(1, 2*t.size))...)
		copy(m.cells[at:], old)
		t.at = uint32(at)
		m.spend(int(max(1, t.size)))
	}
	m.cells[t.at+uint32(t.size)] = cell{s, firstWeight}
	t.size++
	t.total += uint16(firstWeight)
}
