package codec

import "math/bits"

// A vocabulary is a growing set of symbols, and what has been learnt about how far to trust their contexts.
type vocabulary struct {
	weightTree
	trust *[maxContexts][2][6][8]odds // that the symbol is in a tally
	novel [2]odds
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

const (
	maxContexts = 2
	maxCells    = 64
	maxTotal    = 1 << 15
	firstWeight = 2
	laterWeight = 3
)

// choose codes a symbol by the first of the contexts that has seen it, else by the weight tree, else as new. When encoding,
// a new symbol is v.size. The caller goes on to spell out a new one.
func (m *model) choose(v *vocabulary, s symbol, contexts ...context) (_ symbol, isNew bool) {
	var missed [maxContexts]*tally
	m.tallies.reserve()
	depth := 0
	found := false
	for ; depth < len(contexts); depth++ {
		missed[depth] = m.tallies.at(contexts[depth])
		s, found = m.pick(v, missed[depth], s, depth)
		if found {
			break
		}
	}
	if !found {
		s, isNew = m.drawOrAdd(v, s)
	}
	for _, c := range m.excluded {
		m.live[c.symbol] = 1
	}
	m.excluded = m.excluded[:0]
	for _, t := range missed[:depth] {
		m.insert(t, s)
	}
	return s, isNew
}

// drawOrAdd codes a symbol that is not excluded, or a new one.
func (m *model) drawOrAdd(v *vocabulary, s symbol) (_ symbol, isNew bool) {
	if len(m.excluded) == int(v.size) || m.flag(&v.novel[one(len(m.excluded) > 0)], s == v.size) {
		v.push(firstWeight)
		if int(v.size) > len(m.live) {
			m.live = append(m.live, 1)
		}
		m.spend(2)
		return v.size - 1, true
	}
	for i, c := range m.excluded {
		m.excluded[i].weight = v.weight(c.symbol)
		v.add(c.symbol, -m.excluded[i].weight)
	}
	s = m.draw(&v.weightTree, s)
	v.add(s, laterWeight)
	for _, c := range m.excluded {
		v.add(c.symbol, c.weight)
	}
	return s, false
}

// pick codes whether the symbol is in the tally, and if so which it is. If not, the tally's symbols are excluded.
func (m *model) pick(v *vocabulary, t *tally, s symbol, depth int) (symbol, bool) {
	cells := m.cells[t.at:][:t.size]
	size := uint32(t.size)
	total := uint32(t.total)
	if len(m.excluded) > 0 {
		size, total = m.remaining(cells)
	}
	if size == 0 {
		return s, false
	}
	i := 0
	before := uint32(0)
	for ; !m.decoding && i < len(cells) && cells[i].symbol != s; i++ {
		before += m.weigh(cells[i])
	}
	if !m.flag(v.trustIn(depth, len(m.excluded) > 0, size, total), i < len(cells)) {
		m.exclude(v, cells)
		return s, false
	}
	if len(cells) > 1 {
		unit, point := m.divide(total)
		for ; m.decoding && before+m.weigh(cells[i]) <= point; i++ {
			before += m.weigh(cells[i])
		}
		m.narrow(unit*uint64(before), unit*uint64(cells[i].weight))
	}
	if !m.owns(v, cells[i]) {
		return s, false
	}
	s = cells[i].symbol
	t.reward(cells, i)
	return s, true
}

// owns refuses another vocabulary's symbol. Entity keys can be made to give two fields' contexts one hash.
func (m *model) owns(v *vocabulary, c cell) bool { return m.require(c.symbol < v.size) }

// weigh is a cell's weight, or zero if its symbol is excluded.
func (m *model) weigh(c cell) uint32 { return c.weight * uint32(m.live[c.symbol]) }

func (m *model) remaining(cells []cell) (size, total uint32) {
	for _, c := range cells {
		size += uint32(m.live[c.symbol])
		total += m.weigh(c)
	}
	return size, total
}

func (m *model) exclude(v *vocabulary, cells []cell) {
	for _, c := range cells {
		if m.live[c.symbol] != 0 && m.owns(v, c) {
			m.excluded = append(m.excluded, c)
			m.live[c.symbol] = 0
		}
	}
}

// trustIn finds the odds for a tally by how many symbols it has and how often they have come back.
func (v *vocabulary) trustIn(depth int, excluding bool, size, total uint32) *odds {
	if v.trust == nil {
		v.trust = new([maxContexts][2][6][8]odds)
	}
	return &v.trust[depth][one(excluding)][min(bits.Len32(size-1), 5)][min(bits.Len32(total/size-2), 7)]
}

// reward adds weight to a cell, and moves it halfway to the front if it then outweighs the one there.
func (t *tally) reward(cells []cell, i int) {
	cells[i].weight += laterWeight
	if cells[i].weight > cells[i/2].weight {
		cells[i], cells[i/2] = cells[i/2], cells[i]
	}
	t.total += laterWeight
	if t.total >= maxTotal {
		t.total = 0
		for i := range cells {
			cells[i].weight = cells[i].weight/2 + 1
			t.total += uint16(cells[i].weight)
		}
	}
}

// insert adds a symbol to a tally. In a full one it takes the last cell.
func (m *model) insert(t *tally, s symbol) {
	switch {
	case t.size == maxCells:
		t.size--
		t.total -= uint16(m.cells[t.at+uint32(t.size)].weight)
	case t.size&(t.size-1) == 0: // its room, a power of two, is used up
		old := m.cells[t.at:][:t.size]
		at := len(m.cells)
		m.cells = append(m.cells, make([]cell, max(1, 2*t.size))...)
		copy(m.cells[at:], old)
		t.at = uint32(at)
		m.spend(4 + int(t.size)/2)
	}
	m.cells[t.at+uint32(t.size)] = cell{s, firstWeight}
	t.size++
	t.total += firstWeight
}
