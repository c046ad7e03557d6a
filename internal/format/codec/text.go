package codec

import (
	"encoding/binary"
	"sync"
)

// A writer codes text, in two streams. Its own model is the main one; the corpus and the series go in the side one.
// Text is added to out, in both directions.
type writer struct {
	*model
	shop  *workshop
	lent  bool // the workshop is a shared one
	side  seriesCoder
	out   []byte
	limit int     // of len(out)
	known reading // of the entry that is being coded

	format  byte
	classes class
	draft   draft // when encoding
	places  table[*series]
	numbers []number // when encoding
	row     rowPlace // when encoding: of the number in hand, if that is in a text

	phraseBook
	codeBook
	kept []byte // an arena for both books
}

// A workshop is the memory that one call leaves for another.
type workshop struct {
	main, side model
	library    library // for a decoder
	errors     []int64 // likewise: those of all its series
}

// overgrown reports whether the last call left unusually much memory.
func (s *workshop) overgrown() bool { return max(s.main.work, s.side.work) >= maxWork/4 }

var workshops = sync.Pool{New: func() any { return new(workshop) }}

// newWriter borrows a workshop if it is given none.
func newWriter(shop *workshop, format byte, main, side coder, limit int) *writer {
	lent := shop == nil
	if lent {
		shop, _ = workshops.Get().(*workshop)
	}
	shop.errors = shop.errors[:0]
	shop.main.restart(main)
	shop.side.restart(side)
	w := &writer{format: format, shop: shop, lent: lent, model: &shop.main, limit: limit, classes: phraseClass}
	w.side = seriesCoder{model: &shop.side, arena: &shop.errors}
	w.places.reset(0)
	return w
}

func newTextEncoder(format byte, limit int) *writer {
	w := newWriter(nil, format, newEncoder(), newEncoder(), limit)
	w.draft = draft{words: map[string]int32{}, others: map[token]int32{}, rows: make([]int32, 0, limit/6)}
	w.numbers = make([]number, 0, limit/32)
	return w
}

func newTextDecoder(shop *workshop, format byte, data []byte, limit int) *writer {
	side, main, ok := cutBytes(data)
	w := newWriter(shop, format, newDecoder(main), newDecoder(side), limit)
	w.shop.library.decode(w.side.model, format)
	w.require(ok && !w.side.failed)
	return w
}

// finish appends an encoder's two streams to a header. It returns nil if there was too much to model.
func (w *writer) finish(header []byte) []byte {
	if w.failed {
		return nil
	}
	phrasesAt := len(w.draft.rows)
	w.draft.rows = append(w.draft.rows, w.phraseRows...)
	heads := w.draft.rows
	if w.format == withFamilies {
		heads = findHeads(&w.draft, int(w.classes))
	}
	w.draft.encode(w.side.model, int(w.classes), heads, w.format)
	for _, s := range w.sortNumbers(heads, phrasesAt) {
		s.choose()
		w.side.code(s)
	}
	if w.failed || w.side.failed {
		return nil
	}
	side := w.side.flush()
	return append(append(binary.AppendUvarint(header, uint64(len(side))), side...), w.flush()...)
}

// release gives the memory back for another call, unless there is unusually much of it.
func (w *writer) release() {
	w.data = nil
	w.side.data = nil
	if w.lent && !w.shop.overgrown() {
		workshops.Put(w.shop)
	}
}

func (w *writer) newClass() class {
	w.classes++
	return w.classes
}

// text codes a string of a class, and returns its part of out.
func (w *writer) text(s string, c class) []byte {
	from := len(w.out)
	// With families, a space that starts a text is not part of it. So a text's first word can be like any other.
	spaced := w.format == withFamilies
	switch {
	case w.decoding:
		w.read(c)
	case spaced && takesSpace(s):
		w.gather(" "+s, c)
	default:
		w.gather(s, c)
	}
	if spaced && len(w.out) > from && w.out[from] == ' ' {
		w.out = append(w.out[:from], w.out[from+1:]...)
	}
	return w.out[from:]
}

// aside codes a string and returns it, leaving out as it was.
func (w *writer) aside(s string, c class) string {
	s = string(w.text(s, c))
	w.out = w.out[:len(w.out)-len(s)]
	w.spend(len(s) / 16)
	return s
}

func (w *writer) add(text []byte) {
	if w.require(len(w.out)+len(text) <= w.limit) {
		w.out = append(w.out, text...)
	}
}

// keep copies text that is going to be repeated.
func (w *writer) keep(text []byte) []byte {
	w.spend(2 + len(text)/16)
	return append(carve(&w.kept, len(text), len(w.out)/16)[:0], text...)
}

func (w *writer) gather(s string, c class) {
	rows := &w.draft.rows
	if c == phraseClass {
		rows = &w.phraseRows
	}
	*rows = append(*rows, -int32(c))
	for first := true; s != ""; first = false {
		p, n := w.scanPhrase(s, first, c)
		if n == 0 {
			p, n = scanPiece(s, first)
		}
		before := (*rows)[len(*rows)-1]
		token := w.draft.number(p.token)
		*rows = append(*rows, token)
		w.out = append(w.out, p.text...)
		switch {
		case p.form == plainWord:
		case p.form == phrase:
			w.phrase(p.code)
		case p.form < uuid4:
			w.row = rowPlace{index: int32(len(*rows) - 1), inPhrase: c == phraseClass}
			w.value(&p, nil)
		default:
			w.value(&p, w.codeSeries(symbol(-int32(c)), symbol(before), symbol(token)))
		}
		s = s[n:]
	}
	w.require(len(w.draft.tokens) <= maxTokens)
}

func (w *writer) read(c class) {
	l := &w.shop.library
	if !w.require(int(c) < len(l.unread) && len(l.unread[c]) > 0) {
		return
	}
	for text, before := l.unread[c], c; !w.failed; {
		var n int
		w.out, n = l.copyWords(w.out, text)
		if n > 0 {
			before = text[n-1]
		}
		s := text[n]
		text = text[n+1:]
		if !w.require(len(w.out) <= w.limit) || s == endOfText {
			l.unread[c] = text
			return
		}
		if int(s) >= len(l.counts) {
			w.out = append(w.out, l.spelling(int(s)-len(l.counts))...)
		} else {
			w.readPiece(&piece{token: l.token(s)}, c, l.headOf(before), s)
		}
		before = s
	}
}

// readPiece adds a token's text to out, then decodes and adds what follows it.
func (w *writer) readPiece(p *piece, c class, before, row symbol) {
	w.out = append(w.out, p.text...)
	switch {
	case p.form == plainWord:
	case p.form == phrase:
		if w.require(c != phraseClass) {
			w.phrase(p.code)
		}
	case p.form < uuid4:
		w.value(p, w.seriesAt(before, row))
	default:
		w.value(p, w.codeSeries(c, before, row))
	}
}

// codeSeries is the series of a token's codes in one place. Codes are written as they come, before an encoder has
// found any families, so with families the place is the text's class and not the row before.
func (w *writer) codeSeries(c class, before, token symbol) *series {
	if w.format == withFamilies {
		return w.seriesAt(c, token)
	}
	return w.seriesAt(before, token)
}

// seriesAt is the series of the numbers or codes of one token in one place. Both may be numbered in any way.
func (w *writer) seriesAt(place, token symbol) *series {
	w.places.reserve()
	s := w.places.at(pair(place, token))
	if *s == nil {
		*s = w.newSeries()
	}
	return *s
}

// value codes a piece's number or code, and adds it to out.
func (w *writer) value(p *piece, s *series) {
	if p.form >= uuid4 {
		w.code(p, s)
	} else if v := w.number(s, p.number, p.clock(w.known.clock)); w.require(p.holds(v)) {
		w.out = p.appendNumber(w.out, v)
	}
	w.require(len(w.out) <= w.limit)
}
