package planner

import (
	"math"
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// A page that no holder has whole comes in two rounds.
//
// First each phone is asked for its portion. Portions do not overlap and cost their phones no work, so they are all
// asked for at once. If every author is there and fast, that is the whole page.
//
// What is left is the portions of phones that are absent or slow. Other phones cut those out of their slices, going by
// what the server lacks when it asks. Two that are asked at once may both send a chart, so the first come one at a time.
// The later ones are what few phones have, and waiting for each in turn would take a round trip for every phone.
const (
	// Each time this many of a page's slices have come, one more may be asked for at once.
	slicesPerPlace = 3
	slicesOfPage   = 12
	// A phone may be dozing or cutting for far longer than it sends, so many are asked at once.
	slicesInAll = 40
	// Only the most urgent pages are worked on, since the server keeps each in memory until its slices are in.
	slicedPages = 12
	// With no more holders than this, the first round is skipped. They cut a page in little time, and their large
	// slices compress better than portions and what is left.
	fewHolders = 6
	// A slow phone sends this many bodies in less airtime than it takes to ask a few dozen fast ones in vain.
	fewBodies = 128
)

// admitsAll reports whether more can be asked for a want while some pieces of its page are on their way.
// Those are all of one form, so the first speaks for the rest.
func (w *want) admitsAll(coming []Piece) bool {
	switch {
	case len(coming) == 0:
		return true
	case w.coded:
		return coming[0].Coded()
	}
	return coming[0].Level == run.Sliced
}

// sliceFor is pieceFor, for a page that no holder has whole.
func (c *chooser) sliceFor(w *want, need event.Spans, coming []Piece) (piece Piece, open bool) {
	c.slicedPages++
	if c.slicedPages > slicedPages || c.slicing >= slicesInAll {
		return Piece{}, false
	}
	unabsorbed := len(coming)
	if c.library.Absorbing(w.page) {
		unabsorbed++
	}
	shortage := c.library.Shortage(w.page)
	if shortage == nil && unabsorbed > 0 {
		return Piece{}, false // the first portion brings the heads, and shows who has the others
	}
	holders := w.portionHolders(need, shortage, coming)
	piece = Piece{Level: run.Sliced, Portion: len(holders) > 0}
	switch {
	case piece.Portion:
		piece.Holder = c.portionHolder(holders)
	case !c.settled || slices.ContainsFunc(coming, func(p Piece) bool { return p.Portion }):
	case unabsorbed < min(1+w.slicesFetched()/slicesPerPlace, slicesOfPage):
		piece.Holder = c.cutter(w, need, shortage)
	}
	if piece.Holder == nil {
		return Piece{}, false
	}
	piece.Spans = piece.Holder.offer(need, run.Sliced)
	return piece, true
}

// portionHolders is the phones whose portions are worth asking for, and have not been. Until the shortage is known,
// that is any fast one.
func (w *want) portionHolders(need event.Spans, shortage *run.Shortage, coming []Piece) (holders []*Holder) {
	if w.slicers() <= fewHolders {
		return nil
	}
	for _, h := range w.holders {
		worth := !h.Slow()
		if shortage != nil {
			size := shortage.Portions[h.Number]
			worth = size > 0 && (worth || size <= fewBodies)
		}
		if !worth || h.Wired || h.portioned.Overlaps(w.page) || slices.ContainsFunc(coming, func(p Piece) bool { return p.Holder == h }) {
			continue
		}
		if len(h.offer(need, run.Sliced)) > 0 {
			holders = append(holders, h)
		}
	}
	return holders
}

// portionHolder is the readiest of some phones, or nil if all are busy.
func (c *chooser) portionHolder(holders []*Holder) *Holder {
	return c.best(holders, 1, func(h *Holder) int {
		if h.full() || !c.links.Free(h) {
			return 0
		}
		return 1
	})
}

// cutter is the phone to ask next for all that a page lacks, or nil if those that should be are busy. The authors of
// what is missing go first: a phone's slice has its own writes, so few are asked in vain. A slow phone waits until the
// fast ones have given all that they can, unless it is such an author and little is missing.
func (c *chooser) cutter(w *want, need event.Spans, shortage *run.Shortage) *Holder {
	if shortage == nil {
		shortage = &run.Shortage{}
	}
	rank := func(h *Holder) int {
		author := shortage.ByAuthor[h.Number] > 0
		switch {
		case author && !h.Slow():
			return 0
		case author && shortage.Total <= fewBodies:
			return 1
		case !h.Slow():
			return 2
		case author:
			return 3
		}
		return 4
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
	return c.best(first, math.MaxInt, func(h *Holder) int {
		if h.active > 0 || !c.links.Free(h) {
			return 0
		}
		return 1 + shortage.ByAuthor[h.Number]
	})
}

// slicers is how many holders have slices of the page.
func (w *want) slicers() (n int) {
	for _, h := range w.holders {
		if h.Holdings.Sliced.Overlaps(w.page) {
			n++
		}
	}
	return n
}

func (w *want) slicesFetched() (n int) {
	for _, h := range w.holders {
		if h.drained.Overlaps(w.page) {
			n++
		}
	}
	return n
}
