package chartcache

import (
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

func TestTheLastPositionsAreCountedAcrossTerms(t *testing.T) {
	set := event.Spans{{Term: 1, From: 1, To: 10}, {Term: 2, From: 1, To: 5}}
	for most, want := range map[int]event.Spans{
		2:  {{Term: 2, From: 4, To: 5}},
		5:  set[1:],
		7:  {{Term: 1, From: 9, To: 10}, set[1]},
		99: set,
	} {
		if got := lastOf(set, most); !slices.Equal(got, want) {
			t.Errorf("the last %d are %v, not %v", most, got, want)
		}
	}
}
