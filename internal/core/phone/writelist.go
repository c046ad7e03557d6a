package phone

import (
	"iter"
	"slices"

	"lifeboat/internal/model/event"
)

// sectionSize is how many writes share a tally.
const sectionSize = 1024

// A writeList is the outbox's writes, oldest first. It is cut into sections, each with a tally that is worked out
// again only after one of its writes has changed. So a batch, a receipt or a report costs a phone with half a million
// writes little more than one with a thousand.
type writeList struct{ sections []*section }

type section struct {
	writes  []*pending
	tally   tally
	tallied bool
}

// A tally counts some writes by state.
type tally struct {
	local, stamped, refused    int
	unsentLocal, unsentStamped bool        // there are such writes
	positions                  event.Spans // of the stamped ones
}

func (l *writeList) add(w *pending) {
	if n := len(l.sections); n == 0 || len(l.sections[n-1].writes) == sectionSize {
		l.sections = append(l.sections, &section{})
	}
	w.section = l.sections[len(l.sections)-1]
	w.section.writes = append(w.section.writes, w)
	w.changed()
}

// changed must follow any change to a write's state, position or sending.
func (w *pending) changed() { w.section.tallied = false }

func (s *section) count() *tally {
	if s.tallied {
		return &s.tally
	}
	var t tally
	var positions []event.Span
	for _, w := range s.writes {
		switch w.state {
		case event.Local:
			t.local++
			t.unsentLocal = t.unsentLocal || !w.sent
		case event.Stamped:
			t.stamped++
			t.unsentStamped = t.unsentStamped || !w.sent
			positions = append(positions, w.position.Span())
		default:
			t.refused++
		}
	}
	t.positions = slices.Clone(event.SpansOf(positions...))
	s.tally = t
	s.tallied = true
	return &s.tally
}

// hasUnrefused needs no tally in the usual case, as that of the newest section is void after each write.
func (s *section) hasUnrefused() bool {
	return len(s.writes) > 0 && (s.writes[0].state != event.Refused || s.count().refused < len(s.writes))
}

func (l *writeList) len() (n int) {
	for _, s := range l.sections {
		n += len(s.writes)
	}
	return n
}

// all yields every write.
func (l *writeList) all() iter.Seq[*pending] {
	return l.within(func(*section) bool { return true })
}

// within yields the writes of the sections that pass a test.
func (l *writeList) within(test func(*section) bool) iter.Seq[*pending] {
	return func(yield func(*pending) bool) {
		for _, s := range l.sections {
			if !test(s) {
				continue
			}
			for _, w := range s.writes {
				if !yield(w) {
					return
				}
			}
		}
	}
}

// counts is how many writes are in each state.
func (l *writeList) counts() (local, stamped, refused int) {
	for _, s := range l.sections {
		t := s.count()
		local += t.local
		stamped += t.stamped
		refused += t.refused
	}
	return local, stamped, refused
}

// positions is those of the writes that have a receipt.
func (l *writeList) positions() event.Spans {
	var spans []event.Span
	for _, s := range l.sections {
		spans = append(spans, s.count().positions...)
	}
	return event.SpansOf(spans...)
}

// due is the oldest writes, up to so many, that have not been sent to a server which holds some positions and not them.
func (l *writeList) due(held event.Spans, most int) (due []*pending) {
	hasAny := func(s *section) bool {
		t := s.count()
		return t.unsentLocal || t.unsentStamped && len(t.positions.Minus(held)) > 0
	}
	for w := range l.within(hasAny) {
		if len(due) == most {
			break
		}
		if !w.sent && w.state != event.Refused && (w.state != event.Stamped || !held.Has(w.position)) {
			due = append(due, w)
		}
	}
	return due
}

// refused is the writes that a server has set aside.
func (l *writeList) refused() (writes []*pending) {
	for w := range l.within(func(s *section) bool { return s.count().refused > 0 }) {
		if w.state == event.Refused {
			writes = append(writes, w)
		}
	}
	return writes
}

func (l *writeList) remove(w *pending) {
	w.changed()
	w.section.writes = slices.DeleteFunc(w.section.writes, func(other *pending) bool { return other == w })
}

// take removes the writes that are stamped at some positions.
func (l *writeList) take(positions event.Spans) (taken []*pending) {
	for _, s := range l.sections {
		if len(s.count().positions.Intersect(positions)) == 0 {
			continue
		}
		s.tallied = false
		s.writes = slices.DeleteFunc(s.writes, func(w *pending) bool {
			goes := w.state == event.Stamped && positions.Has(w.position)
			if goes {
				taken = append(taken, w)
			}
			return goes
		})
	}
	l.sections = slices.DeleteFunc(l.sections, func(s *section) bool { return len(s.writes) == 0 })
	return taken
}
