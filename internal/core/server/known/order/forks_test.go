package order

import (
	"testing"

	"lifeboat/internal/model/event"
)

func TestTwoBeginningsAreAForkUnlessEitherMayBeAnImport(t *testing.T) {
	const old, marking event.Term = 1, 2
	for name, c := range map[string]struct {
		terms  [2]event.Term
		second event.ID
		forked bool
	}{
		"both are marked":                 {terms: [2]event.Term{marking, marking}, forked: true},
		"one is from before the upgrade":  {terms: [2]event.Term{old, marking}, forked: true},
		"an earlier release stamped both": {terms: [2]event.Term{old, old}},
		"one was imported":                {terms: [2]event.Term{marking, marking}, second: event.Unlinked},
	} {
		x := NewIndex()
		for i, after := range []event.ID{{}, c.second} {
			id := event.ID{Phone: 7, Boot: uint64(i + 1), Counter: 1}
			x.Add(id, event.Position{Term: c.terms[i], Seq: uint32(i + 1)})
			x.Order() // the link comes later
			x.Link(id, after)
		}
		forked := x.Order().Forked(func(term event.Term) bool { return term == marking })
		if len(forked) == 1 != c.forked || len(x.Order().Unplaced) > 0 {
			t.Errorf("where %s, %v are forked and %v unplaced", name, forked, x.Order().Unplaced)
		}
	}
}
