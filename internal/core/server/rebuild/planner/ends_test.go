package planner

import (
	"slices"
	"testing"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

func TestATermsEndComesFirstEvenIfItMovesWhileTheRestIsComing(t *testing.T) {
	long := event.NewTerm(2, 0).WithPageSize(16384)
	span := func(from, to uint32) event.Spans { return event.Spans{{Term: long, From: from, To: to}} }
	lib := &fakeLibrary{}
	p := New(lib)
	var holders []*Holder
	report := func(held event.Spans) {
		holders = append(holders, &Holder{Ready: true, Holdings: runstore.Holdings{}.With(held[0], run.Whole)})
		p.Survey(held.FromStart(), holders)
	}
	next := func(want event.Spans, endComing bool) Piece {
		t.Helper()
		piece, _ := p.NextOfTail(true, lastSender{})
		if !slices.Equal(piece.Spans, want) || p.EndComing() != endComing {
			t.Fatalf("asked for %v with the end coming (%t), want %v (%t)", piece.Spans, p.EndComing(), want, endComing)
		}
		return piece
	}
	deliver := func(piece Piece) {
		lib.take(piece)
		p.Done(piece, Delivered)
	}
	report(span(1, 5000))
	deliver(next(span(5001-endEntries, 5000), true))
	rest := next(span(1, 5000-endEntries), false)
	report(span(4900, 5030))
	deliver(next(span(5001, 5030), true))
	next(nil, false)
	if deliver(rest); !p.Idle() {
		t.Error("something is still wanted")
	}
}
