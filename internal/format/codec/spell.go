package codec

// A speller codes a sorted list of tokens. Each shares its first bytes with the one before, and the rest are
// predicted by the bytes before them.
type speller struct {
	*model
	all      []byte // the texts so far, end to end
	letters  vocabulary
	symbols  [endOfWord + 1]uint16 // each letter's symbol, plus one
	values   []uint16
	sameForm odds
	forms    formTrees
	shared   [6]tree
}

const (
	endOfWord = 256
	maxToken  = 255
)

type formTrees struct{ form, width tree }

// formOf codes a token's form and width.
func (m *model) formOf(trees *formTrees, t token) token {
	t.form = form(m.count(&trees.form, int(t.form), int(forms-1)))
	if t.form.widest() > 0 {
		t.width = uint8(m.count(&trees.width, int(t.width), t.form.widest()))
	}
	return t
}

func spell(m *model, tokens []token) {
	s := speller{model: m, all: make([]byte, 0, 8*len(tokens))}
	var last token
	ends := make([]int, len(tokens))
	from := 0
	shared := 0
	for i, t := range tokens {
		if s.flag(&s.sameForm, t.form == last.form && t.width == last.width) {
			t.form = last.form
			t.width = last.width
		} else {
			t = s.formOf(&s.forms, t)
		}
		before := s.all[from:]
		shared = s.count(&s.shared[min(shared/2, 5)], sharedLength(before, t.text), len(before))
		from = len(s.all)
		s.all = append(s.all, before[:shared]...)
		s.rest(from, t.text, before[shared:])
		if !s.spend((len(s.all) - from) / 8) {
			return
		}
		tokens[i] = t
		last = t
		ends[i] = len(s.all)
	}
	all := string(s.all)
	from = 0
	for i, end := range ends {
		tokens[i].text = all[from:end]
		from = end
	}
}

func sharedLength[T string | []byte](a T, b string) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// rest codes the bytes of a text that are not yet in all[from:]. Passed is the rest of the text before it.
func (s *speller) rest(from int, text string, passed []byte) {
	var history uint16
	for _, b := range s.all[max(from, len(s.all)-2):] {
		history = history<<8 | uint16(b)
	}
	for s.require(len(s.all)-from <= maxToken) {
		letter := uint16(endOfWord)
		if n := len(s.all) - from; n < len(text) {
			letter = uint16(text[n])
		}
		if len(passed) > 0 {
			letter = s.letter(letter, pair(0, uint32(passed[0])))
			passed = nil
		} else {
			letter = s.letter(letter, pair(2, uint32(history)), pair(1, uint32(history&0xff)))
		}
		if letter == endOfWord {
			return
		}
		s.all = append(s.all, byte(letter))
		history = history<<8 | letter
	}
}

func (s *speller) letter(letter uint16, contexts ...context) uint16 {
	sym := s.letters.size
	if known := s.symbols[letter]; known > 0 {
		sym = symbol(known - 1)
	}
	sym, isNew := s.choose(&s.letters, sym, contexts...)
	if isNew {
		letter = uint16(s.uniform(uint32(letter), endOfWord+1))
		s.require(s.symbols[letter] == 0)
		s.symbols[letter] = uint16(sym + 1)
		s.values = append(s.values, letter)
	}
	return s.values[sym]
}
