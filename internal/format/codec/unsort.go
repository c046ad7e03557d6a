package codec

import "slices"

// A library is a decoder's corpus, from which each class's texts are taken in order.
type library struct {
	corpus
	texts  []symbol // the memory that unread is cut from
	batch  []link
	unread [][]symbol // by class: the texts that are still unread, each with its endOfText
	words  []word     // by symbol
}

// batchSize is how many texts are followed at once. One alone would wait for memory at every token.
const batchSize = 128

// A word is a short plain token in a form that is quick to copy: its text, and last its length. Others are zero.
type word [16]byte

func (l *library) decode(m *model, format byte) {
	l.vocabulary(m)
	if m.failed {
		return
	}
	l.rows = resize(l.rows[:0], int(l.starts[len(l.counts)]))
	for s := range symbol(len(l.counts)) {
		rows := l.group(s)
		for i := range rows {
			rows[i].spelling = s
		}
	}
	l.codeGroups(&m.coder)
	l.variants = l.variants[:0]
	l.spellings = l.spellings[:0]
	if format == withFamilies {
		l.codeVariants(m, nil)
	}
	l.unsort()
	l.listWords()
}

func (l *library) listWords() {
	l.words = zeroed(l.words, len(l.counts)+len(l.variants))
	for s := 1 + l.classes; s < len(l.counts); s++ {
		if t := l.token(symbol(s)); t.form == plainWord {
			setWord(&l.words[s], t.text)
		}
	}
	for i := range l.variants {
		setWord(&l.words[len(l.counts)+i], l.spelling(i))
	}
}

func setWord[T string | []byte](w *word, text T) {
	if len(text) < len(w) {
		w[len(w)-1] = byte(copy(w[:], text))
	}
}

// headOf is the symbol under which a spelling was sorted.
func (l *library) headOf(s symbol) symbol {
	if int(s) < len(l.counts) {
		return s
	}
	return l.variants[int(s)-len(l.counts)].head
}

// unsort sorts every text into its class. Doing that first keeps the rows, which are large, from crowding all else
// out of the processor's cache. No row follows two others, so every text ends.
func (l *library) unsort() {
	l.texts = resize(l.texts[:0], len(l.rows))
	l.unread = resize(l.unread, 1+l.classes)
	free := l.texts
	for c := range l.unread {
		n := 0
		for firsts := range slices.Chunk(l.rows[l.starts[c]:l.starts[c+1]], batchSize) {
			l.batch = fetch(append(l.batch[:0], firsts...), l.rows)
			n += writeTexts(free[n:], l.batch, len(firsts))
		}
		l.unread[c] = free[:n]
		free = free[n:]
	}
}

// fetch extends the first links of some texts with all their second ones, then the third ones, and so on.
// The rows then refer to the batch.
func fetch(batch, links []link) []link {
	for from, to := 0, len(batch); from < to; from, to = to, len(batch) {
		batch = resize(batch, 2*to-from)
		end := to
		for i := from; i < to; i++ {
			next := batch[i].next
			batch[end].next = next
			batch[i].next = int32(end) | next>>31 // which stays negative at the end of a text
			end += int(one(next >= 0))
		}
		batch = batch[:end]
		for i := to; i < end; i++ {
			batch[i] = links[batch[i].next]
		}
	}
	return batch
}

// writeTexts writes a batch's texts end to end, and returns their length.
func writeTexts(out []symbol, batch []link, texts int) (n int) {
	for _, at := range batch[:texts] {
		for at.next >= 0 {
			at = batch[at.next]
			out[n] = at.spelling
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
