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
	slicesOfPage   = 12
	// Cutting a slice takes a phone far longer than sending it, so many phones are at work at once, each on one.
	slicesInAll = 40
	// Only the most urgent pages are worked on, since the server keeps each in memory until its slices are in.
	slicedPages = 20
)

// admits reports whether more can be asked for a want while a piece of its page is on its way.
func (w *want) admits(p Piece) bool {
	if w.coded {
		return p.Coded()
	}
	return p.Level == run.Sliced
}

// sliceFor is pieceFor, for a page that no holder has whole.
func (c *chooser) sliceFor(w *want, need event.Spans, coming []Piece) (piece Piece, open bool) {
	c.slicedPages++
	unabsorbed := len(coming)
	if c.library.Absorbing(w.page) {
		unabsorbed++
	}
	full := unabsorbed > 0 && unabsorbed >= min(1+w.slicesFetched()/slicesPerPlace, slicesOfPage)
	if full || c.slicedPages > slicedPages || c.slicing >= slicesInAll {
		return Piece{}, false
	}
	gain := func(h *Holder) int { return h.offer(need, run.Sliced).Len() }
	// A slow phone waits until the fast ones have given all that they can.
	fastLeft := slices.ContainsFunc(w.holders, func(h *Holder) bool { return !h.Slow() && gain(h) > 0 })
	h := c.best(w.holders, func(h *Holder) int {
		if h.active > 0 || fastLeft && h.Slow() {
			return 0
		}
		return gain(h)
	})
	if h == nil {
		return Piece{}, false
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
