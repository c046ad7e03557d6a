package codec

import (
	"cmp"
	"slices"
	"strings"
)

// A class is a set of texts that are alike, such as the values of one field. The first is 1.
type class = symbol

// A corpus is all the texts of one call, as tokens. An encoder gathers them and codes them last; a decoder has
// them first. Its symbols are endOfText, then the classes, then the tokens from the commonest down.
type corpus struct {
	classes int
	tokens  []token
	counts  []uint32 // the rows of each symbol
}

// vocabulary codes the tokens, in sorted order, and the counts. It then ranks the tokens, and returns where each was.
func (c *corpus) vocabulary(m *model) (places []uint32) {
	var sizes tree
	c.classes = m.count(&sizes, c.classes, maxWork)
	n := m.count(&sizes, len(c.tokens), maxWork)
	if !m.spend(4*c.classes + 4*n) {
		return nil
	}
	if m.decoding {
		c.tokens, c.counts = make([]token, n), make([]uint32, 1+c.classes+n)
	}
	spell(m, c.tokens)
	var trees [3]tree // for classes, long tokens and short ones
	for s := 1; s < len(c.counts) && !m.failed; s++ {
		which := one(s > c.classes) + one(s > c.classes && len(c.tokens[s-1-c.classes].text) < 6)
		c.counts[s] = uint32(m.count(&trees[which], int(c.counts[s]), maxWork))
		m.spend(int(c.counts[s]) / 4)
	}
	return c.rank()
}

// rank puts the commonest tokens first. Their groups are then coded first, and what they use up no longer
// gets in the way of the others.
func (c *corpus) rank() (places []uint32) {
	counts := c.counts[1+c.classes:]
	keys, tokens, places := make([]uint64, len(counts)), make([]token, len(counts)), make([]uint32, len(counts))
	for i, n := range counts {
		keys[i] = uint64(^n)<<32 | uint64(i)
	}
	slices.Sort(keys)
	for i, key := range keys {
		tokens[i], counts[i], places[i] = c.tokens[uint32(key)], ^uint32(key>>32), uint32(key)
	}
	c.tokens = tokens
	return places
}

// A draft is an encoder's corpus while it is being gathered. Its tokens are numbered from 0 as they come.
type draft struct {
	tokens []token
	words  map[string]int32 // plain tokens, which are most
	others map[token]int32
	rows   []int32 // a token, or a class negated
}

// number finds or makes a token's number.
func (d *draft) number(t token) int32 {
	if t.form == plainWord {
		return lookUp(d, d.words, t.text, t)
	}
	return lookUp(d, d.others, t, t)
}

func lookUp[K comparable](d *draft, numbers map[K]int32, key K, t token) int32 {
	n, ok := numbers[key]
	if !ok {
		n = int32(len(d.tokens))
		numbers[key], d.tokens = n, append(d.tokens, t)
	}
	return n
}

func (d *draft) encode(m *model, classes int) {
	order := d.sorted()
	c := corpus{classes: classes, tokens: make([]token, len(order)), counts: make([]uint32, 1+classes+len(order))}
	symbols := make([]symbol, len(order))
	for place, n := range order {
		c.tokens[place], symbols[n] = d.tokens[n], symbol(1+classes+place)
	}
	for _, row := range d.rows {
		c.counts[symbolOf(row, symbols)]++
	}
	for rank, place := range c.vocabulary(m) {
		symbols[order[place]] = symbol(1 + classes + rank)
	}
	if m.failed {
		return
	}
	rows := make([]symbol, len(d.rows))
	for i, row := range d.rows {
		rows[i] = symbolOf(row, symbols)
	}
	c.codeGroups(&m.coder, c.sortRows(rows))
}

func symbolOf(row int32, symbols []symbol) symbol {
	if row < 0 {
		return symbol(-row)
	}
	return symbols[row]
}

// sorted lists the tokens' numbers by form, width and text.
func (d *draft) sorted() []int32 {
	order := make([]int32, len(d.tokens))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(i, j int32) int {
		a, b := &d.tokens[i], &d.tokens[j]
		return cmp.Or(int(a.form)-int(b.form), int(a.width)-int(b.width), strings.Compare(a.text, b.text))
	})
	return order
}
