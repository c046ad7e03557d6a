package planner

import (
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
	slicedPages = 12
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
	h := c.sliceHolder(w, need)
	if h == nil {
		return Piece{}, false
	}
	return Piece{Holder: h, Spans: h.offer(need, run.Sliced), Level: run.Sliced}, true
}

// sliceHolder is the phone to ask next, or nil if those that should be are busy. A slow phone waits until the fast ones
// have given all that they can. Among either sort, the authors of what is missing go first: a phone's slice has its own
// writes, so few are asked in vain, and half the phones need not be asked at all.
func (c *chooser) sliceHolder(w *want, need event.Spans) *Holder {
	missing := c.library.MissingBy(w.page)
	rank := func(h *Holder) (n int) {
		if h.Slow() {
			n += 2
		}
		if missing[h.Number] == 0 {
			n++
		}
		return n
	}
	var first []*Holder
	for _, h := range w.holders {
		if len(first) > 0 && rank(h) > rank(first[0]) || len(h.offer(need, run.Sliced)) == 0 {
			continue
		}
		if len(first) > 0 && rank(h) < rank(first[0]) {
			first = first[:0]
		}
		first = append(first, h)
	}
	return c.best(first, func(h *Holder) int {
		if h.active > 0 || !c.links.Free(h) {
			return 0
		}
		return 1 + missing[h.Number]
	})
}

func (w *want) slicesFetched() (n int) {
	for _, h := range w.holders {
		if h.drained.Overlaps(w.page) {
			n++
		}
	}
	return n
}
