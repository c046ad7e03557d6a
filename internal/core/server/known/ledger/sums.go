package ledger

import "lifeboat/internal/model/event"

// mostSummed is how many bytes of pages' numbers stay in memory, of each sort. After an outage every phone asks about the same pages.
const mostSummed = 8 << 20

// SumOfTimes adds up when the known entries of a span were written. The sum may wrap around.
func (l *Ledger) SumOfTimes(span event.Span) (int64, error) {
	sum, err := l.sum(span, l.files.times, func(e *event.Event) uint64 { return uint64(e.Time) })
	return int64(sum), err
}

// SumOfContents adds up their ContentSum.
func (l *Ledger) SumOfContents(span event.Span) (uint64, error) {
	return l.sum(span, l.files.contentSums, (*event.Event).ContentSum)
}

// Resembles reports whether a write has the content of the entry at a position or, if that lacks its body, its time. It reads a
// page once for all the writes that are compared with it.
func (l *Ledger) Resembles(e *event.Event, at event.Position) (bool, error) {
	if l.Holds(at) {
		content, err := l.SumOfContents(at.Span())
		return content == e.ContentSum(), err
	}
	written, err := l.SumOfTimes(at.Span())
	return written == e.Time, err
}

func (l *Ledger) sum(span event.Span, kept *cache[[]uint64], number func(*event.Event) uint64) (sum uint64, err error) {
	for piece := range (event.Spans{span}).ByPage() {
		s := l.decodedPages[piece.Page()]
		if s == nil {
			continue
		}
		for _, e := range event.Pointers(Between(s.entries, piece)) {
			sum += number(&e.Event)
		}
		if s.base == nil {
			continue
		}
		numbers, err := l.files.numbersOf(s, kept, number)
		if err != nil {
			return 0, err
		}
		for _, n := range numbers[piece.From-s.page.From:][:piece.Len()] {
			sum += n
		}
	}
	return sum, nil
}

// numbersOf gives the number at each position of a page that is in a file.
func (f *files) numbersOf(s *decodedPage, kept *cache[[]uint64], number func(*event.Event) uint64) ([]uint64, error) {
	parts := s.files()
	newest := *parts[len(parts)-1] // a supplement brings bodies
	if s.deferred != nil {         // and so does the one that is still to be written
		newest = file{name: supplementName(s.page, s.items)}
	}
	if numbers, ok := kept.get(newest); ok {
		return numbers, nil
	}
	entries, err := f.recent.reader(f, s)()
	if err != nil {
		return nil, err
	}
	numbers := make([]uint64, s.page.Len())
	for i := range entries {
		numbers[entries[i].Position.Seq-s.page.From] = number(&entries[i].Event)
	}
	kept.add(newest, numbers, 8*len(numbers))
	return numbers, nil
}
