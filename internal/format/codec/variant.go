package codec

import (
	"math/bits"
	"slices"
)

// People write one word in many ways: with a capital, cut short, inflected, misspelt. If each way were a token, each
// would have to learn for itself what comes before and after it. So the rows are sorted and coded as if every word
// were the head of its family, and this file codes how each row is really spelt: as its head, or as a variant.

// A variant is another spelling of a plain token, its head. Variants' symbols follow the tokens'.
type variant struct {
	head symbol
	end  uint32 // of its text, in the corpus's spellings
}

// A familyCoder codes the spellings of one head's rows at a time.
type familyCoder struct {
	*corpus
	editor
	weights weightTree // of the variants of the family in hand

	written []token  // when encoding: the draft's tokens
	symbols []symbol // when encoding: the variant that each of those was last made, in any family

	varies [8][8]odds
	isHead [8][3][8]odds
	isNew  [8][8]odds
}

// codeVariants sets the spelling of every row that is a variant. An encoder's rows come with 0 for a head, and
// otherwise with 1 more than an index into written.
func (c *corpus) codeVariants(m *model, written []token) {
	f := &familyCoder{corpus: c, editor: newEditor(m), written: written, symbols: make([]symbol, len(written))}
	for s := symbol(1 + c.classes); int(s) < len(c.counts) && !m.failed; s++ {
		head := c.token(s)
		rows := c.group(s)
		if head.form != plainWord || len(rows) < 2 {
			continue
		}
		varies := &f.varies[min(bits.Len(uint(len(rows)-2)), 7)][min(len(head.text), 7)]
		if f.flag(varies, !m.decoding && slices.ContainsFunc(rows, isVariant)) {
			f.family(s, rows)
		}
	}
}

func isVariant(row link) bool { return row.spelling != 0 }

// family codes the spellings of a head's rows. They are in order of the words before them, so those that start a
// sentence, say, come together.
func (f *familyCoder) family(head symbol, rows []link) {
	f.weights.empty()
	first := symbol(len(f.counts) + len(f.variants))
	var recent uint32 // a bit for each of the latest rows, set if it was a variant
	for i := 0; i < len(rows) && !f.failed; i++ {
		eighths := (8*f.weights.total + 2) / uint32(i+1) // of the rows so far that were variants
		isHead := f.flag(&f.isHead[eighths][min(bits.Len(uint(i))/2, 2)][recent&7], !isVariant(rows[i]))
		recent = recent<<1 | uint32(one(!isHead))
		if !isHead {
			rows[i].spelling = f.variant(head, first, rows[i].spelling)
		}
	}
}

// variant codes one of the family's variants, whose symbols start at first, or a new one.
func (f *familyCoder) variant(head, first, written symbol) symbol {
	var s symbol
	if !f.decoding {
		s = f.symbols[written-1]
	}
	size := f.weights.size
	returns := f.weights.total - size
	if size > 0 && !f.flag(&f.isNew[min(bits.Len32(size)-1, 7)][min(bits.Len32(4*returns/size), 7)], s < first) {
		place := f.draw(&f.weights, s-first)
		f.weights.add(place, 1)
		return first + place
	}
	var text string
	if !f.decoding {
		f.symbols[written-1] = first + size
		text = f.written[written-1].text
	}
	f.spellings = f.edit(f.spellings, f.token(head).text, text)
	f.variants = append(f.variants, variant{head: head, end: uint32(len(f.spellings))})
	f.weights.push(1)
	return first + size
}

// spelling is a variant's text.
func (c *corpus) spelling(index int) []byte {
	from := uint32(0)
	if index > 0 {
		from = c.variants[index-1].end
	}
	return c.spellings[from:c.variants[index].end]
}
