package codec

import "strings"

// A writer codes text as tokens, each predicted by the ones before it. Decoded text is added to out.
type writer struct {
	*model
	setting
	out   []byte
	limit int // of len(out)

	tokens            lexicon[token, token]
	letters           vocabulary
	letterSymbols     [endOfWord + 1]uint16 // each letter's symbol, plus one
	letterValues      []uint16
	wordRoot, spelled context
	forms, widths     tree

	codes     []extent // in codeText
	codeText  []byte
	codeIndex map[string]int // only when encoding
	repeated  [2]odds
	distances tree
}

// An extent is a part of out.
type extent struct{ from, to uint32 }

const endOfWord = 256

func newWriter(m *model, limit int) writer {
	return writer{model: m, limit: limit, wordRoot: m.newContext(), spelled: m.newContext()}
}

// text codes a string. Start stands in for the tokens before its first.
func (w *writer) text(s string, start context) extent {
	from := len(w.out)
	after1, after2, after3 := start, start, start
	for first := true; !w.failed; first = false {
		var p piece
		if !w.decoding {
			p, s = nextPiece(s, first)
		}
		var sym symbol
		var isNew bool
		switch {
		case first:
			sym, isNew = w.tokens.code(w.model, p.token, start)
		default:
			sym, isNew = w.tokens.code(w.model, p.token, after3, after2, after1)
		}
		if isNew {
			w.tokens.values[sym] = w.spell(p.token)
		}
		if p.token = w.tokens.values[sym]; p.form == endOfText {
			break
		}
		after1, after2, after3 = w.wordRoot.with(uint64(sym)), after1.with(uint64(sym)), after2.with(uint64(sym)).with(0)
		w.write(&p, after2)
	}
	return extent{uint32(from), uint32(len(w.out))}
}

// write codes what follows a token's fixed text, and adds both to out.
func (w *writer) write(p *piece, where context) {
	from := len(w.out)
	w.out = append(w.out, p.text...)
	switch {
	case p.form >= uuid4:
		w.code(p, where)
	case p.form != plainWord:
		w.out = p.appendNumber(w.out, w.model.number(where, &w.setting, p.clock(w.time), p.number))
	}
	w.require(from < len(w.out) && len(w.out) <= w.limit)
}

// aside codes a string and returns it, leaving out as it was.
func (w *writer) aside(s string, start context) string {
	e := w.text(s, start)
	s, w.out = string(w.out[e.from:]), w.out[:e.from]
	w.spend(len(s) / 16)
	return s
}

// repeat adds an earlier part of out again.
func (w *writer) repeat(e extent) {
	if w.require(len(w.out)+int(e.to-e.from) <= w.limit) {
		w.out = append(w.out, w.out[e.from:e.to]...)
	}
}

// spell codes a new token, each byte predicted by the ones before it.
func (w *writer) spell(t token) token {
	if t.form = form(w.count(&w.forms, int(t.form), int(forms-1))); t.form == endOfText {
		return t
	}
	if t.form.widest() > 0 {
		t.width = uint8(w.count(&w.widths, int(t.width), t.form.widest()))
	}
	var text [255]byte
	n, history := 0, uint64(min(t.form, decimal))+1
	for ; w.require(n < len(text)); n++ {
		letter := uint16(endOfWord)
		if n < len(t.text) {
			letter = uint16(t.text[n])
		}
		if letter = w.letter(letter, history); letter == endOfWord {
			break
		}
		text[n], history = byte(letter), history<<8|uint64(letter)
	}
	w.spend(n / 4)
	if w.decoding {
		t.text = string(text[:n])
	}
	return t
}

func (w *writer) letter(letter uint16, history uint64) uint16 {
	s := w.letters.size()
	if known := w.letterSymbols[letter]; known > 0 {
		s = symbol(known - 1)
	}
	s, isNew := w.choose(&w.letters, s,
		w.spelled.with(3<<32|history&0xffffff), w.spelled.with(2<<32|history&0xffff), w.spelled.with(1<<32|history&0xff))
	if isNew {
		letter = uint16(w.uniform(uint32(letter), endOfWord+1))
		w.letterSymbols[letter], w.letterValues = uint16(s+1), append(w.letterValues, letter)
	}
	return w.letterValues[s]
}

// code codes a random-looking string: as how many such strings ago it appeared, or in full.
func (w *writer) code(p *piece, where context) {
	earlier, known := w.codeIndex[p.code]
	w.series.reserve()
	s := w.series.at(where)
	if !s.begun {
		s.begun = true
		w.spend(8)
	}
	if ago := w.count(&s.trees[0], int(one(known))*(len(w.codes)-earlier), len(w.codes)); ago > 0 {
		e := w.codes[len(w.codes)-ago]
		w.out = append(w.out, w.codeText[e.from:e.to]...)
		return
	}
	from := len(w.out)
	for i, n := 0, p.length(); i < n; i += 4 {
		w.characters(p, i, min(i+4, n))
	}
	if !w.decoding {
		if w.codeIndex == nil {
			w.codeIndex = map[string]int{}
		}
		w.codeIndex[p.code] = len(w.codes)
	}
	at := len(w.codeText)
	w.codeText = append(w.codeText, w.out[from:]...)
	w.codes = append(w.codes, extent{uint32(at), uint32(len(w.codeText))})
	w.spend(1)
}

// characters codes a few characters of a code as one number, the first of them lowest.
func (w *writer) characters(p *piece, from, to int) {
	v, total := uint32(0), uint32(1)
	for i := from; i < to; i++ {
		alphabet := p.alphabet(i)
		if !w.decoding {
			v += total * uint32(strings.IndexByte(alphabet, p.code[i]))
		}
		total *= uint32(len(alphabet))
	}
	v = w.uniform(v, total)
	for i := from; i < to; i++ {
		alphabet := p.alphabet(i)
		w.out, v = append(w.out, alphabet[v%uint32(len(alphabet))]), v/uint32(len(alphabet))
	}
}

// bytes is a part of out, or nil if that is empty.
func (w *writer) bytes(e extent) []byte {
	if e.from == e.to {
		return nil
	}
	return w.out[e.from:e.to:e.to]
}
