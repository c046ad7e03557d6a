package flow

import (
	"cmp"
	"slices"
	"time"
)

// Turns shares airtime among kinds of traffic, in proportion to their weights. A heavy kind all but shuts out a light
// one, and yet none starves. A kind that has nothing to send saves up nothing. The zero value is ready.
type Turns struct {
	clock float64 // in airtime over weight
	last  []turn  // of each kind
}

type turn struct {
	at      float64
	airtime time.Duration
}

// due is when, by the clock, a kind's next turn comes. Its weight may have changed since its last.
func (t *Turns) due(kind int, weight float64) float64 {
	last := t.last[kind]
	return max(t.clock, last.at+float64(last.airtime)/weight)
}

// Next offers the turn to each kind that has a weight, the one that is most owed first, until one takes some airtime.
// It reports whether one did.
func (t *Turns) Next(weights []float64, offer func(kind int) time.Duration) bool {
	if t.last == nil {
		t.last = make([]turn, len(weights))
	}
	kinds := make([]int, 0, len(weights))
	for kind, weight := range weights {
		if weight > 0 {
			kinds = append(kinds, kind)
		}
	}
	slices.SortStableFunc(kinds, func(a, b int) int {
		return cmp.Or(cmp.Compare(t.due(a, weights[a]), t.due(b, weights[b])), cmp.Compare(weights[b], weights[a]))
	})
	for _, kind := range kinds {
		if airtime := offer(kind); airtime > 0 {
			t.clock = t.due(kind, weights[kind])
			t.last[kind] = turn{at: t.clock, airtime: airtime}
			return true
		}
	}
	return false
}
