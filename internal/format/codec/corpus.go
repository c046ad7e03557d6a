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
	tokens  []token  // sorted
	ranked  []uint64 // from the commonest token down: the complement of its count, then its place in tokens
	counts  []uint32 // the rows of each symbol
	starts  []uint32 // where each symbol's group starts, and last how many rows there are
	rows    []link
	groups  groupCoder // kept for its memory

	variants  []variant
	spellings []byte // the variants' texts, end to end
}

// token is what a symbol beyond the classes stands for.
func (c *corpus) token(s symbol) token { return c.tokens[uint32(c.ranked[int(s)-1-c.classes])] }

// vocabulary codes the tokens and the counts, which until it ranks them are in the order of the tokens.
func (c *corpus) vocabulary(m *model) {
	var sizes tree
	c.classes = m.count(&sizes, c.classes, maxWork)
	n := m.count(&sizes, len(c.tokens), maxWork)
	if !m.spend(4*c.classes + 4*n) {
		return
	}
	if m.decoding {
		c.tokens = zeroed(c.tokens, n)
		c.counts = zeroed(c.counts, 1+c.classes+n)
	}
	spell(m, c.tokens)
	var trees [3]tree // for classes, long tokens and short ones
	for s := 1; s < len(c.counts) && !m.failed; s++ {
		which := one(s > c.classes) + one(s > c.classes && len(c.tokens[s-1-c.classes].text) < 6)
		c.counts[s] = uint32(m.count(&trees[which], int(c.counts[s]), maxWork))
		m.spend(int(c.counts[s]) / 4)
	}
	c.rank()
	c.findStarts()
}

// rank puts the commonest tokens first. Their groups are then coded first, and what they use up no longer
// gets in the way of the others. Most tokens are rare, and are sorted by counting.
func (c *corpus) rank() {
	const common = 63
	counts := c.counts[1+c.classes:]
	var free [common + 2]int // free[n+1] becomes the next place for a token of count n
	for _, n := range counts {
		free[min(n, common)]++
	}
	for n := common - 1; n >= 0; n-- {
		free[n] += free[n+1]
	}
	c.ranked = resize(c.ranked, len(counts))
	for i, n := range counts {
		at := &free[min(n, common)+1]
		c.ranked[*at] = uint64(^n)<<32 | uint64(i)
		*at++
	}
	slices.Sort(c.ranked[:free[common+1]])
	for i, key := range c.ranked {
		counts[i] = ^uint32(key >> 32)
	}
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
	n, known := d.words[t.text]
	if t.form != plainWord {
		n, known = d.others[t]
	}
	if known {
		return n
	}
	// Left where it was found, the text would cost a cache miss each time that it is compared.
	t.text = strings.Clone(t.text)
	n = int32(len(d.tokens))
	d.tokens = append(d.tokens, t)
	if t.form == plainWord {
		d.words[t.text] = n
	} else {
		d.others[t] = n
	}
	return n
}

// encode codes the corpus, given the head of each row.
func (d *draft) encode(m *model, classes int, heads []int32, format byte) {
	order := d.sorted(heads)
	c := corpus{classes: classes, tokens: make([]token, len(order)), counts: make([]uint32, 1+classes+len(order))}
	symbols := make([]symbol, len(d.tokens))
	for place, n := range order {
		c.tokens[place] = d.tokens[n]
		symbols[n] = symbol(1 + classes + place)
	}
	for _, head := range heads {
		c.counts[symbolOf(head, symbols)]++
	}
	c.vocabulary(m)
	if m.failed {
		return
	}
	for rank, key := range c.ranked {
		symbols[order[uint32(key)]] = symbol(1 + classes + rank)
	}
	rows := make([]symbol, len(heads))
	for i, head := range heads {
		rows[i] = symbolOf(head, symbols)
	}
	c.rows = make([]link, len(rows))
	for place, i := range c.sortRows(rows) {
		if int(i)+1 < len(rows) && heads[i+1] >= 0 {
			c.rows[place].next = int32(rows[i+1])
		}
		if d.rows[i] != heads[i] {
			c.rows[place].spelling = symbol(1 + d.rows[i])
		}
	}
	c.codeGroups(&m.coder)
	if format == withFamilies {
		c.codeVariants(m, d.tokens)
	}
}

func symbolOf(row int32, symbols []symbol) symbol {
	if row < 0 {
		return symbol(-row)
	}
	return symbols[row]
}

// sorted lists the numbers of the tokens that are heads, by form, width and text.
func (d *draft) sorted(heads []int32) (order []int32) {
	listed := make([]bool, len(d.tokens))
	for _, head := range heads {
		if head >= 0 && !listed[head] {
			listed[head] = true
			order = append(order, head)
		}
	}
	slices.SortFunc(order, func(i, j int32) int {
		a := &d.tokens[i]
		b := &d.tokens[j]
		return cmp.Or(int(a.form)-int(b.form), int(a.width)-int(b.width), strings.Compare(a.text, b.text))
	})
	return order
}
