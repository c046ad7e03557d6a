package ledger

import "lifeboat/internal/model/event"

// mostTimes is how many bytes of pages' times of writing stay in memory. After an outage every phone asks about the same pages.
const mostTimes = 8 << 20

// SumOfTimes adds up when the known entries of a span were written. The sum may wrap around.
func (l *Ledger) SumOfTimes(span event.Span) (sum int64, err error) {
	for piece := range (event.Spans{span}).ByPage() {
		s := l.decodedPages[piece.Page()]
		if s == nil {
			continue
		}
		for _, e := range event.Pointers(Between(s.entries, piece)) {
			sum += e.Time
		}
		if s.base == nil {
			continue
		}
		times, err := l.files.timesOf(s)
		if err != nil {
			return 0, err
		}
		for _, time := range times[piece.From-s.page.From:][:piece.Len()] {
			sum += time
		}
	}
	return sum, nil
}

// timesOf gives the time of writing at each position of a page that is in a file.
func (f *files) timesOf(s *decodedPage) ([]int64, error) {
	if times, ok := f.times.get(s.base.file); ok {
		return times, nil
	}
	entries, err := f.recent.reader(f, s)()
	if err != nil {
		return nil, err
	}
	times := make([]int64, s.page.Len())
	for i := range entries {
		times[entries[i].Position.Seq-s.page.From] = entries[i].Time
	}
	f.times.add(s.base.file, times, 8*len(times))
	return times, nil
}
