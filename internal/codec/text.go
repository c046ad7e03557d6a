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
	side  seriesCoder
	out   []byte
	limit int     // of len(out)
	known reading // of the entry that is being coded

	classes  class
	draft    draft // when encoding
	places   table[*series]
	series   []*series // when encoding, in order of first use
	readings int       // in all of those

	phraseBook
	codeBook
	kept []byte // an arena for both books
}

// A workshop is the memory that one call leaves for another.
type workshop struct {
	main, side model
	library    library // for a decoder
}

var workshops = sync.Pool{New: func() any { return new(workshop) }}

func newWriter(main, side coder, limit int) *writer {
	shop, _ := workshops.Get().(*workshop)
	shop.main.restart(main)
	shop.side.restart(side)
	w := &writer{shop: shop, model: &shop.main, side: seriesCoder{model: &shop.side}, limit: limit, classes: phraseClass}
	w.places.reset(0)
	return w
}

func newTextEncoder(limit int) *writer {
	w := newWriter(newEncoder(), newEncoder(), limit)
	w.draft = draft{words: map[string]int32{}, others: map[token]int32{}, rows: make([]int32, 0, limit/6)}
	return w
}

func newTextDecoder(data []byte, limit int) *writer {
	side, main, ok := cutBytes(data)
	w := newWriter(newDecoder(main), newDecoder(side), limit)
	w.shop.library.decode(w.side.model)
	w.require(ok && !w.side.failed)
	return w
}

// finish appends an encoder's two streams to a header. It returns nil if there was too much to model.
func (w *writer) finish(header []byte) []byte {
	if w.failed {
		return nil
	}
	w.draft.rows = append(w.draft.rows, w.phraseRows...)
	w.draft.encode(w.side.model, int(w.classes))
	for _, s := range w.series {
		s.choose()
		w.side.code(s)
	}
	if w.side.failed {
		return nil
	}
	side := w.side.flush()
	return append(append(binary.AppendUvarint(header, uint64(len(side))), side...), w.flush()...)
}

// release gives the memory back for another call, unless there is unusually much of it.
func (w *writer) release() {
	if w.data, w.side.data = nil, nil; max(w.work, w.side.work) < maxWork/4 {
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
	if w.decoding {
		w.read(c)
	} else {
		w.gather(s, c)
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
	before := -int32(c)
	*rows = append(*rows, before)
	for first := true; s != ""; first = false {
		p, n := w.scanPhrase(s, first, c)
		if n == 0 {
			p, n = scanPiece(s, first)
		}
		row := w.draft.number(p.token)
		*rows = append(*rows, row)
		w.piece(&p, c, symbol(before), symbol(row))
		before, s = row, s[n:]
	}
	w.require(len(w.draft.tokens) <= maxTokens)
}

func (w *writer) read(c class) {
	l := &w.shop.library
	if !w.require(int(c) < len(l.shelves) && len(l.shelves[c]) > 0) {
		return
	}
	for text, before := l.shelves[c], c; !w.failed; {
		var n int
		if w.out, n = l.copyWords(w.out, text); n > 0 {
			before = text[n-1]
		}
		s := text[n]
		if text = text[n+1:]; !w.require(len(w.out) <= w.limit) || s == endOfText {
			l.shelves[c] = text
			return
		}
		w.piece(&piece{token: l.token(s)}, c, before, s)
		before = s
	}
}

// piece adds a token's text to out, then codes and adds what follows it. Numbers and codes belong to a series for
// each pair of a token and the row before it, which may be numbered in any way.
func (w *writer) piece(p *piece, c class, before, row symbol) {
	w.out = append(w.out, p.text...)
	switch {
	case p.form == plainWord:
	case p.form != phrase:
		w.places.reserve()
		s := w.places.at(pair(before, row))
		if *s == nil {
			*s = w.newSeries()
		}
		w.value(p, *s)
	case w.require(c != phraseClass):
		w.phrase(p.code)
	}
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
