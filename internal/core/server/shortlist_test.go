package server

import (
	"slices"
	"testing"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/history"
	"lifeboat/internal/model/event"
)

func TestCountsVisitOnlyTheHoldersThatMatter(t *testing.T) {
	upTo := func(seq uint32) event.Spans { return event.Spans{{Term: 1, From: 1, To: seq}} }
	old, recent := &holder{}, &holder{}
	old.Holdings.Index = upTo(5)
	s := &Server{}
	s.clients = clients.NewTable(nil, false)
	s.history = &history.History{}
	s.term, s.clients.All = 1, []*holder{old, recent, {}}
	expect := func(when string, want ...*holder) {
		t.Helper()
		if got := s.amongIndexHolders(); !slices.Equal(got, want) {
			t.Fatalf("%s: %d holders are listed, not %d", when, len(got), len(want))
		}
	}

	s.history.Extent = upTo(5)
	expect("with all named")
	s.history.Extent, s.unnamed = upTo(9), upTo(9).Minus(upTo(5))
	recent.Holdings.Index = upTo(6)
	s.involve(old)
	s.involve(recent)
	expect("after a new stamp", recent)
	s.unnamed = upTo(9)
	expect("once old entries count again", recent, old)
}
