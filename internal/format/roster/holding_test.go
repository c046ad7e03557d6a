package roster

import (
	"testing"

	"lifeboat/internal/model/event"
)

func TestOpeningsClaimWhatWasHeldAndNoMore(t *testing.T) {
	var r Roster
	open := func(term event.Term, held ...event.Span) {
		r.holdings.note(term, r.NextHolding(held))
		r.terms = append(r.terms, term)
	}
	first, second := event.Span{Term: 1, From: 1, To: 9}, event.Span{Term: 2, From: 1, To: 4}
	open(1)
	open(2, first)
	open(3, first, second)
	early := r.Holdings()
	open(4, second) // it has lost the first term's
	open(5, second)
	open(6, first, second)
	for term, want := range map[event.Term][2]bool{1: {}, 2: {true}, 3: {true, true}, 4: {false, true}, 5: {false, true}, 6: {true, true}} {
		if got := [2]bool{r.Holdings().Had(term, first.Last()), r.Holdings().Had(term, second.Last())}; got != want {
			t.Errorf("term %d had %v, not %v", term, got, want)
		}
		if r.Holdings().Had(term, event.Position{Term: 1, Seq: 10}) {
			t.Errorf("term %d had an entry that no server held", term)
		}
	}
	if early.Had(6, first.Last()) {
		t.Error("holdings have changed since they were taken")
	}
	if more := r.Holdings()(3).More; len(more) != 1 {
		t.Errorf("an opening repeats what its forerunner said: %v", more)
	}
}

func TestAnOpeningOfScatteredEntriesIsSmall(t *testing.T) {
	var held event.Spans
	for seq := uint32(1); seq < 10_000; seq += 2 {
		held = append(held, event.Span{Term: 1, From: seq, To: seq})
	}
	if more := new(Roster).NextHolding(held).More; len(more) != mostHeldSpans || !more.Has(held[len(held)-1].Last()) {
		t.Errorf("it lists %v", more)
	}
}
