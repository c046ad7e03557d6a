package codec

import (
	"cmp"
	"math"
	"slices"
)

// This file gathers words into families. Only the encoder does that, so it can change without changing the format.
//
// Words are taken from the commonest down. One becomes a variant if commoner words that are spelt much like it fit
// its neighbours well enough to pay for saying so. Otherwise it becomes a head. No language is assumed.

// A cost is an estimate of coded size, in 256ths of a bit. It is an integer so that every machine plans alike.
type cost int

const oneBit cost = 256

const (
	maxLookalikes = 6   // heads that are weighed against a word's neighbours
	maxPerInitial = 256 // heads whose spelling is compared with a word's
	maxTrials     = 24  // of a word's rows, to decide whether it is a variant
)

// These prices were found by trial on several kinds of text (journal/word-families.md).
const (
	dearestEdits = 11 * oneBit // beyond this, words are alike by chance more often than not
	loneVariant  = 6 * oneBit  // to say that a row is a variant that no other row is
	perByte      = 2 * oneBit  // to spell a head, which shares its first bytes with its neighbour in the vocabulary
)

// A usage is what is known of a head's rows.
type usage struct {
	count      uint32
	successors uint32 // how many different ones it has had
}

// A lookalike is a head that a word may be a variant of.
type lookalike struct {
	head  int32
	edits cost // to spell the word from it
	each  cost // to say, for one row, that it is this variant
}

// A namesake is a head among those with one initial.
type namesake struct {
	head    int32
	letters uint32
	size    int32
}

// A matchmaker has a draft's rows, each as its head so far, and how often each head follows each other.
type matchmaker struct {
	tokens   []token
	heads    []int32 // by row; classes are negative
	classes  int32
	usages   []usage // by classes + head
	pairs    table[uint32]
	initials [256][]namesake
	found    []lookalike // scratch
}

// findHeads returns the head of each of a draft's rows.
func findHeads(d *draft, classes int) []int32 {
	m := matchmaker{tokens: d.tokens, classes: int32(classes), usages: make([]usage, classes+len(d.tokens))}
	m.heads = append(slices.Clone(d.rows), -int32(phraseClass)) // so that every token has a row after it
	m.pairs.reset(len(d.rows) / 2)
	for i, head := range d.rows {
		m.usage(head).count++
		m.pair(head, m.heads[i+1])
	}
	rows := m.rowsByToken()
	for _, word := range m.commonestFirst() {
		if !m.adopt(word, rows[word]) {
			m.makeHead(word)
		}
	}
	return m.heads[:len(d.rows)]
}

func (m *matchmaker) usage(head int32) *usage { return &m.usages[m.classes+head] }

// pairOf counts every class alike as a successor, since each stands for the end of a text.
func pairOf(head, next int32) context { return pair(uint32(head), uint32(max(next, -1))) }

// pair notes that one head follows another.
func (m *matchmaker) pair(head, next int32) {
	m.pairs.reserve()
	n := m.pairs.at(pairOf(head, next))
	m.usage(head).successors += uint32(one(*n == 0))
	*n++
}

func (m *matchmaker) rowsByToken() [][]int32 {
	rows := make([][]int32, len(m.tokens))
	arena := make([]int32, len(m.heads))
	for t := range rows {
		rows[t] = carve(&arena, int(m.usage(int32(t)).count), 0)[:0]
	}
	for i, t := range m.heads {
		if t >= 0 {
			rows[t] = append(rows[t], int32(i))
		}
	}
	return rows
}

// commonestFirst lists the plain words. Among equals the longer come first, as abbreviating is cheaper than extending.
func (m *matchmaker) commonestFirst() (words []int32) {
	keys := make([]uint64, 0, len(m.tokens))
	for t, token := range m.tokens {
		if token.form == plainWord && len(token.text) >= 2 {
			keys = append(keys, uint64(^m.usage(int32(t)).count)<<32|uint64(255-len(token.text))<<24|uint64(t))
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		words = append(words, int32(key&(1<<24-1)))
	}
	return words
}

// outline is a word's first letter and the set of its letters, roughly and in either case.
func outline(text string) (initial byte, letters uint32) {
	if text[0] == ' ' {
		text = text[1:]
	}
	for i := range len(text) {
		letters |= 1 << (text[i] % 32)
	}
	const firstOfSeveral = 0xc0 // UTF-8 bytes
	if text[0] >= firstOfSeveral && len(text) > 1 {
		return text[1] | caseBit, letters
	}
	return text[0] | caseBit, letters
}

func (m *matchmaker) makeHead(word int32) {
	text := m.tokens[word].text
	initial, letters := outline(text)
	if len(m.initials[initial]) < maxPerInitial {
		m.initials[initial] = append(m.initials[initial], namesake{word, letters, int32(len(text))})
	}
}

// lookalikes finds the heads that a word of so many rows is most cheaply a variant of.
func (m *matchmaker) lookalikes(text string, rows int) []lookalike {
	found := m.found[:0]
	initial, letters := outline(text)
	for _, n := range m.initials[initial] {
		// A letter that the head lacks costs so much that little else can differ.
		foreign := letters &^ n.letters
		longer := len(text) - int(n.size)
		if foreign&(foreign-1) != 0 || longer > 1 || foreign != 0 && longer < -1 {
			continue
		}
		if edits := editCost(m.tokens[n.head].text, text); edits <= dearestEdits {
			each := log2(uint64(m.usage(n.head).count)+uint64(rows)) - log2(uint64(rows)) - oneBit
			if rows == 1 {
				each = loneVariant
			}
			found = append(found, lookalike{head: n.head, edits: edits, each: each})
		}
	}
	m.found = found
	if len(found) > maxLookalikes {
		slices.SortStableFunc(found, func(a, b lookalike) int {
			return cmp.Compare(a.edits-log2(uint64(m.usage(a.head).count)), b.edits-log2(uint64(m.usage(b.head).count)))
		})
	}
	return found[:min(len(found), maxLookalikes)]
}

var editBits = [edits]cost{drop: 4, stop: 4, recase: 2, swap: 5, replace: 9, insert: 8}

// editCost estimates what it takes to spell a word from a head. It gives up once that is too much.
func editCost(head, word string) (total cost) {
	var made [edits]bool
	for total <= dearestEdits {
		same := sharedLength(head, word)
		head = head[same:]
		word = word[same:]
		step := nextEdit(head, word)
		price := editBits[step] * oneBit
		if made[step] && step <= recase || step == drop && head[0] == ' ' {
			price /= 3
		}
		total += price
		if step == stop || step == keep && head == "" {
			break
		}
		made[step] = true
		head = head[takes[step]:]
		word = word[gives[step]:]
	}
	return total
}

// adopt gives each of a word's rows to the lookalike that suits it best, if that seems smaller in all.
func (m *matchmaker) adopt(word int32, rows []int32) bool {
	text := m.tokens[word].text
	choices := m.lookalikes(text, len(rows))
	if len(choices) == 0 {
		return false
	}
	var saved, tried cost
	var chosen [maxTrials]int32
	stride := 1 + len(rows)/maxTrials
	for i := 0; i < len(rows); i += stride {
		head, least := m.bestFor(rows[i], choices, len(rows))
		saved += m.between(rows[i], word, 1) - least
		chosen[tried] = head
		tried++
	}
	if saved*cost(len(rows))/tried+perByte*cost(len(text)) <= 0 {
		return false
	}
	for i, row := range rows {
		head := chosen[i/stride]
		if i%stride != 0 && len(choices) > 1 {
			head, _ = m.bestFor(row, choices, len(rows))
		}
		m.heads[row] = head
		m.usage(head).count++
		m.pair(m.heads[row-1], head)
		m.pair(head, m.heads[row+1])
	}
	return true
}

// bestFor picks the head for one of a word's rows, and estimates its cost with a share of the edits.
func (m *matchmaker) bestFor(row int32, choices []lookalike, rows int) (best int32, least cost) {
	least = math.MaxInt32
	for i := range choices {
		c := &choices[i]
		if total := m.between(row, c.head, 0) + c.each + c.edits/cost(rows); total < least {
			best = c.head
			least = total
		}
	}
	return best, least
}

// between estimates what a row and the one after it would cost with a given head, apart from terms that are the same
// for every head. Own is 1 if the tallies already count the row under that head, which must not vouch for itself.
func (m *matchmaker) between(row, head int32, own uint32) cost {
	before := m.heads[row-1]
	after := m.heads[row+1]
	total := uint64(len(m.heads))
	u := m.usage(head)
	// The chance of b after a is (pairs(a, b) + successors(a) × count(b) / total) / (count(a) + successors(a)).
	arrivals := uint64(m.pairs.get(pairOf(before, head)) - own)
	arriving := arrivals*total + uint64(m.usage(before).successors)*uint64(u.count)
	departures := uint64(m.pairs.get(pairOf(head, after)) - own)
	successors := uint64(u.successors)
	afterCount := total / 16 // about the share of rows that end a text
	if after >= 0 {
		afterCount = uint64(m.usage(after).count)
	}
	leaving := departures*total + successors*afterCount
	return log2(uint64(u.count-own)+successors) - log2(arriving) - log2(leaving)
}

// log2 is near the logarithm, since a float's own bits are.
func log2(x uint64) cost { return cost(math.Float32bits(float32(x))>>15) - 127*oneBit }
