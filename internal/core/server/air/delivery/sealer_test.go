package delivery

import (
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

// A receipt carries the index of the few entries that are unnamed. If it took all between them, a few old ones would
// make every receipt as long as a page, and receipts would fill the channel.
func TestScatteredEntriesAreSentWithoutAllThatLiesBetween(t *testing.T) {
	term := event.NewTerm(1, 0).WithPageSize(16384)
	span := func(from, to uint32) event.Span { return event.Span{Term: term, From: from, To: to} }
	scattered := event.Spans{span(1, 1), span(5, 6), span(20, 20), span(24, 24), span(4000, 4000), span(16000, 16001)}
	known := event.Spans{span(1, 21), span(23, 16384)}

	got, want := Pieces(scattered, known.Within), []event.Span{span(1, 21), span(23, 24), span(4000, 4000), span(16000, 16001)}
	if !slices.Equal(got, want) {
		t.Errorf("sent %v, want %v", got, want)
	}
}
