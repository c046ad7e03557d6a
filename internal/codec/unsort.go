package codec

import "slices"

// A library is a decoder's corpus, from which each class's texts are taken in order.
type library struct {
	corpus
	texts   []symbol // what the shelves are cut from
	batch   []link
	shelves [][]symbol // by class: the texts that are still unread, each with its endOfText
	words   []word     // by symbol
}

// batchSize is how many texts are followed at once. One alone would wait for memory at every token.
const batchSize = 128

// A word is a short plain token in a form that is quick to copy: its text, and last its length. Others are zero.
type word [16]byte

func (l *library) decode(m *model) {
	if l.vocabulary(m); m.failed {
		return
	}
	l.rows = resize(l.rows[:0], int(l.starts[len(l.counts)]))
	l.codeGroups(&m.coder)
	l.unsort()
	l.words = zeroed(l.words, len(l.counts))
	for s := 1 + l.classes; s < len(l.words); s++ {
		if t, w := l.token(symbol(s)), &l.words[s]; t.form == plainWord && len(t.text) < len(w) {
			w[len(w)-1] = byte(copy(w[:], t.text))
		}
	}
}

// unsort puts every text on its shelf. Doing that first keeps the rows, which are large, from crowding all else
// out of the processor's cache. No row follows two others, so every text ends.
func (l *library) unsort() {
	l.texts, l.shelves = resize(l.texts[:0], len(l.rows)), resize(l.shelves, 1+l.classes)
	free := l.texts
	for c := range l.shelves {
		n := 0
		for firsts := range slices.Chunk(l.rows[l.starts[c]:l.starts[c+1]], batchSize) {
			l.batch = fetch(append(l.batch[:0], firsts...), l.rows)
			n += writeTexts(free[n:], l.batch, len(firsts))
		}
		l.shelves[c], free = free[:n], free[n:]
	}
}

// fetch extends the first links of some texts with all their second ones, then the third ones, and so on.
// The rows then refer to the batch.
func fetch(batch, links []link) []link {
	for from, to := 0, len(batch); from < to; from, to = to, len(batch) {
		batch = resize(batch, 2*to-from)
		end := to
		for i := from; i < to; i++ {
			batch[end].row, batch[i].row = batch[i].row, uint32(end)
			end += int(one(batch[i].successor != endOfText))
		}
		batch = batch[:end]
		for i := to; i < end; i++ {
			batch[i] = links[batch[i].row]
		}
	}
	return batch
}

// writeTexts writes a batch's texts end to end, and returns their length.
func writeTexts(out []symbol, batch []link, texts int) (n int) {
	for _, at := range batch[:texts] {
		for ; at.successor != endOfText; at = batch[at.row] {
			out[n] = at.successor
			n++
		}
		out[n] = endOfText
		n++
	}
	return n
}

// copyWords adds a text's words to out, until it meets another kind of symbol or out is nearly full, and counts them.
func (l *library) copyWords(out []byte, text []symbol) ([]byte, int) {
	words := l.words
	for i, s := range text {
		w := &words[s]
		n := int(w[len(w)-1])
		if n == 0 || cap(out)-len(out) < len(w) {
			return out, i
		}
		*(*word)(out[len(out):cap(out)]) = *w
		out = out[:len(out)+n]
	}
	return out, len(text)
}
