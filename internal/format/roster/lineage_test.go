package roster_test

import (
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/storage/store/memstore"
)

func TestARosterKnowsWhenItHasLostPartOfAnEarlierTerm(t *testing.T) {
	s := newSite(t, 1)
	for lost, piece := range s.pieces {
		r := roster.Load(memstore.New(), s.key)
		for i := range s.pieces {
			if i != lost {
				_ = r.Merge(s.pieces[i : i+1]) // those that follow the lost one in its term are refused
			}
		}
		awaited, _ := r.Lacking()
		if want := piece.Term != s.full.Highest(); (len(awaited) > 0) != want {
			t.Errorf("without piece %d, it awaits %v", lost, awaited)
		}
	}
	if awaited, _ := s.full.Lacking(); len(awaited) > 0 {
		t.Errorf("the whole roster awaits %v", awaited)
	}
}
