package planner

import (
	"slices"

	"lifeboat/internal/event"
	"lifeboat/internal/run"
)

// Slices overlap, so a phone cuts its own down to what the server lacks when it asks. Two that are asked at once may
// both send a chart. The first slices of a page are large, and share the busiest charts, so they come one at a time.
// The later ones are what few phones have, and waiting for each in turn would take a round trip for every phone.
const (
	// One more slice of a page may be on its way for each so many that have come.
	slicesPerPlace = 3
	mostSlices     = 12
)

// admits reports whether more can be asked for a want while a piece of its page is on its way.
func (w *want) admits(p Piece) bool {
	if w.coded {
		return p.Coded()
	}
	return p.Level == run.Sliced
}

// sliceFor is pieceFor, for a page that no holder has whole.
func (c *chooser) sliceFor(w *want, need event.Spans, coming []Piece, streaming bool) (piece Piece, open bool) {
	unabsorbed := len(coming)
	if c.library.Absorbing(w.page) {
		unabsorbed++
	}
	if unabsorbed > 0 && unabsorbed >= min(1+w.slicesFetched()/slicesPerPlace, mostSlices) {
		return Piece{}, false
	}
	h := c.best(w.holders, func(h *Holder) int {
		if slices.ContainsFunc(coming, func(p Piece) bool { return p.Holder == h }) {
			return 0
		}
		return h.offer(need, run.Sliced).Len()
	})
	// A slow phone waits until the fast ones have given all that they can.
	if h == nil || h.Slow() && slices.ContainsFunc(coming, func(p Piece) bool { return !p.Holder.Slow() }) {
		return Piece{}, false
	}
	if streaming && !slices.Contains(c.streaming, h) {
		return Piece{}, true
	}
	return Piece{Holder: h, Spans: h.offer(need, run.Sliced), Level: run.Sliced}, true
}

func (w *want) slicesFetched() (n int) {
	for _, h := range w.holders {
		if h.drained.Overlaps(w.page) {
			n++
		}
	}
	return n
}
