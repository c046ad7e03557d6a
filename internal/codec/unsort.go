package codec

import "slices"

// A library is a decoder's corpus, from which each class's texts are taken in order.
type library struct {
	corpus
	links   []link
	shelves []shelf // by class
	words   []word  // by symbol
}

// A shelf is the texts of one class. Following a text through the sorted rows would wait for memory at every
// token, so a batch of them is followed at once, and copied close together.
type shelf struct {
	unread      []link // the first links of the texts that are in no batch yet
	batch       []link // starts with its texts' first links
	next, texts int
}

const batchSize = 64

// A word is a short plain token in a form that is quick to copy: its text, and last its length. Others are zero.
type word [16]byte

func (l *library) decode(m *model) {
	if l.vocabulary(m); m.failed {
		return
	}
	free := l.firstRows()
	n := int(free[len(l.counts)])
	m.links = slices.Grow(m.links[:0], n)[:n]
	l.links, l.shelves, l.words = m.links, make([]shelf, 1+l.classes), make([]word, len(l.counts))
	l.codeGroups(&m.coder, l.links)
	for c := range l.shelves {
		l.shelves[c].unread = l.links[free[c]:free[c+1]]
	}
	// The nth time that a token is a successor, it is the nth row of its group. So no row follows two others,
	// and every text ends.
	for i := range l.links {
		s := l.links[i].successor
		l.links[i].row = free[s]
		free[s]++
	}
	for i, t := range l.tokens {
		if w := &l.words[1+l.classes+i]; t.form == plainWord && len(t.text) < len(w) {
			w[len(w)-1] = byte(copy(w[:], t.text))
		}
	}
}

// take returns the first link of a class's next text, and the links that its rows refer to.
func (l *library) take(c class) (first link, links []link, ok bool) {
	if int(c) >= len(l.shelves) {
		return first, nil, false
	}
	s := &l.shelves[c]
	if s.next == s.texts {
		if s.fill(l.links); s.texts == 0 {
			return first, nil, false
		}
	}
	s.next++
	return s.batch[s.next-1], s.batch, true
}

// fill copies the next batch, all first tokens, then all second ones, and so on.
func (s *shelf) fill(links []link) {
	s.next, s.texts = 0, min(batchSize, len(s.unread))
	s.batch = append(s.batch[:0], s.unread[:s.texts]...)
	batch := s.batch
	for from, to := 0, s.texts; from < to; from, to = to, len(batch) {
		batch = slices.Grow(batch, to-from)[:2*to-from]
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
	s.batch, s.unread = batch, s.unread[s.texts:]
}

// copyWords adds words to out, from one link on, until it meets another kind of token or out is nearly full.
// It returns the link that it stopped at, and the symbol before that.
func (l *library) copyWords(out []byte, links []link, at link, before symbol) ([]byte, link, symbol) {
	for words := l.words; cap(out)-len(out) >= len(word{}); {
		w := &words[at.successor]
		n := int(w[len(w)-1])
		if n == 0 {
			break
		}
		*(*word)(out[len(out):cap(out)]) = *w
		out, at, before = out[:len(out)+n], links[at.row], at.successor
	}
	return out, at, before
}
