package phone

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

func TestAWriteListAnswersAsAPlainSearchWould(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var list writeList
	var plain []*pending
	someSpan := func() event.Spans {
		from := 1 + r.Uint32N(8*sectionSize)
		return event.Spans{{Term: 1, From: from, To: from + r.Uint32N(3*sectionSize)}}
	}
	for round := range 200 {
		for range r.IntN(sectionSize / 8) {
			w := &pending{state: event.Local, number: uint64(round*sectionSize/8 + len(plain))}
			list.add(w)
			plain = append(plain, w)
		}
		from, state, sent := r.IntN(len(plain)+1), []event.State{event.Stamped, event.Stamped, event.Refused}[r.IntN(3)], r.IntN(2) == 0
		for _, w := range plain[from:min(len(plain), from+r.IntN(2*sectionSize))] {
			w.state, w.sent, w.position = state, sent, event.Position{Term: 1, Seq: 1 + uint32(w.number%(8*sectionSize))}
			w.changed()
		}
		held, safe := someSpan(), someSpan()
		var due, taken []*pending
		var positions []event.Span
		for _, w := range plain {
			if !w.sent && (w.state == event.Local || w.state == event.Stamped && !held.Has(w.position)) && len(due) < 1500 {
				due = append(due, w)
			}
			if w.state == event.Stamped {
				positions = append(positions, w.position.Span())
			}
			if w.state == event.Stamped && safe.Has(w.position) && round%10 == 0 {
				taken = append(taken, w)
			}
		}
		local, stamped, refused := list.counts()
		if stamped != len(positions) || local+stamped+refused != len(plain) || !slices.Equal(list.positions(), event.SpansOf(positions...)) {
			t.Fatalf("round %d: the tallies are stale", round)
		}
		if !slices.Equal(list.due(held, 1500), due) || round%10 == 0 && !slices.Equal(list.take(safe), taken) {
			t.Fatalf("round %d: other writes are due, or were taken", round)
		}
		plain = slices.DeleteFunc(plain, func(w *pending) bool { return slices.Contains(taken, w) })
	}
	if len(list.sections) < 3 {
		t.Errorf("the list had only %d sections", len(list.sections))
	}
}
