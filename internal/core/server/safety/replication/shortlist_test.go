package replication

import (
	"slices"
	"testing"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/model/event"
)

func TestCountsVisitOnlyTheHoldersThatMatter(t *testing.T) {
	r := newCrowd(t, 3)
	upTo := func(seq uint32) event.Spans { return event.Spans{{Term: r.history.Term(), From: 1, To: seq}} }
	old, recent := r.clients.All[0], r.clients.All[1]
	old.Holdings.Index = upTo(5)
	expect := func(when string, want ...*clients.Client) {
		t.Helper()
		if got := r.amongIndexHolders(); !slices.Equal(got, want) {
			t.Fatalf("%s: %d holders are listed, not %d", when, len(got), len(want))
		}
	}

	r.history.Extent = upTo(5)
	expect("with all named")
	r.history.Extent, r.naming.unnamed = upTo(9), upTo(9).Minus(upTo(5))
	recent.Holdings.Index = upTo(6)
	r.involve(old)
	r.involve(recent)
	expect("after a new stamp", recent)
	r.naming.unnamed = upTo(9)
	expect("once old entries count again", recent, old)
}
