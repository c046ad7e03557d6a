package ledger

import "lifeboat/internal/model/event"

// writers has the positions of each token's writes.
type writers map[event.TokenTag]*written

type written struct {
	positions event.Spans
	revision  int
}

func (w writers) of(tag event.TokenTag) *written {
	if w[tag] == nil {
		w[tag] = &written{}
	}
	return w[tag]
}

func (w writers) add(tag event.TokenTag, positions event.Spans) {
	by := w.of(tag)
	by.revision++
	if n := len(by.positions); len(positions) == 1 && (n == 0 || by.positions[n-1].Last().Before(positions[0].First())) {
		by.positions = by.positions.Extend(positions[0]) // as at each stamp, which must not copy them all
	} else {
		by.positions = by.positions.Union(positions)
	}
}

func (w writers) addAuthors(authors []author, term event.Term) {
	found := map[event.TokenTag][]event.Span{}
	for i := range authors {
		a := &authors[i]
		if tag := event.UnpackCaller(a.After).Token; tag != 0 {
			for _, at := range a.stamps(term) {
				found[tag] = append(found[tag], at.Span())
			}
		}
	}
	for tag, spans := range found {
		w.add(tag, event.SpansOf(spans...))
	}
}

// WrittenBy is the positions of a token's writes, to be read and not kept, and a number that rises when they change.
func (l *Ledger) WrittenBy(tag event.TokenTag) (positions event.Spans, revision int) {
	if by := l.writers[tag]; by != nil {
		return by.positions, by.revision
	}
	return nil, 0
}
