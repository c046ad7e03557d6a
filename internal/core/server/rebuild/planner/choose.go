package planner

import (
	"cmp"
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// stride is how far apart in the list of holders two requests in a row start looking.
const stride = 7

// One search looks at about this many holders in all. A long mission has thousands of wants, and if the first few
// find no holder free, neither will the rest.
const mostVisits = 2000

// A search among more than manyHolders, which is more than one channel has, may end after enoughLookedAt.
const (
	manyHolders    = 256
	enoughLookedAt = 32
)

// busyDelay is the delay of a holder that cannot be asked now.
const busyDelay = 1000

// A chooser finds one piece.
type chooser struct {
	*Planner
	among       []*want // the most urgent first
	links       Links
	settled     bool
	tailOnly    bool
	streaming   []*Holder // the fast holders that are sending
	slicedPages int       // how many wants of slices have been looked at
}

// first finds a piece for the most urgent want that can have one now. It looks at no more wants than it is told to.
// With streaming set it takes only a holder that is already sending, and only where that costs nothing: the want is
// of the same stage and level as the most urgent, and no other holder could do better.
func (c *chooser) first(wants int, streaming bool) (Piece, bool) {
	if streaming && len(c.streaming) == 0 {
		return Piece{}, false
	}
	c.slicedPages = 0
	visits := 0
	for _, w := range c.among {
		later := w.stage > c.among[0].stage || w.turn != c.among[0].turn || w.levels[0] != c.among[0].levels[0]
		if wants == 0 || visits > mostVisits || streaming && later || w.stage == Spare && c.Busy() || c.tailOnly && !w.stage.BeforeLists() {
			break
		}
		if !c.settled && (w.stage == Spare || c.inTail(w.page)) || c.followsRecords(w) {
			continue
		}
		piece, open := c.pieceFor(w, streaming)
		piece.Stage, piece.want = w.stage, w
		h := piece.Holder
		switch {
		case !open:
			continue
		case h == nil, h.Slow() && !c.settled:
		case c.links.Free(h) && !h.full():
			return piece, true
		case h.onCable():
			return Piece{}, false // the cable will soon be free, and is far quicker than the air
		}
		wants--
		if !streaming && w.coded {
			visits += len(c.holders)
		} else if !streaming && piece.Level != run.Sliced {
			visits += len(w.holders)
		}
	}
	return Piece{}, false
}

func (c *chooser) inTail(page event.Span) bool {
	for _, w := range c.queue {
		if w.stage != Tail || w.page == page {
			return w.stage == Tail
		}
	}
	return false
}

// pieceFor is a want's next piece. A want is open unless all that it needs is on its way already.
// The piece has no holder if it has to wait.
func (c *chooser) pieceFor(w *want, streaming bool) (piece Piece, open bool) {
	if w.stage == Tail && !w.coded {
		if piece, ok := c.endFor(w); ok {
			return piece, true
		}
	}
	coming := c.comingFor(w)
	if !w.admitsAll(coming) {
		return Piece{}, false
	}
	if w.coded {
		return c.symbolsFor(w, streaming)
	}
	if w.holders == nil {
		w.holders = slices.DeleteFunc(slices.Clone(c.holders), func(h *Holder) bool { return !h.Holdings.Index.Overlaps(w.page) })
	}
	for _, level := range w.levels {
		need := w.within(c.need(w.page, level))
		if len(need) == 0 {
			continue
		}
		if level == run.Sliced {
			return c.sliceFor(w, need, coming)
		}
		ceiling := 4 * need.Len()
		if c.cut[w.page] != nil {
			ceiling += 2
		}
		if w.stage != Tail {
			ceiling++
		}
		h := c.best(w.holders, ceiling, func(h *Holder) int {
			gain := 4 * h.offer(need, level).Len()
			if gain > 0 && h == c.cut[w.page] {
				gain += 2
			}
			// Loose runs take more bytes than their page, and cannot be cut down to their essentials.
			if gain > 0 && w.stage != Tail && h.Holdings.Paged.Overlaps(w.page) {
				gain++
			}
			return gain
		})
		if h == nil {
			continue
		}
		if len(coming) > 0 {
			return Piece{}, false
		}
		pageMayTurnUp := !c.settled && !h.Holdings.Paged.Overlaps(w.page)
		if pageMayTurnUp || streaming && !slices.Contains(c.streaming, h) {
			return Piece{}, true
		}
		return Piece{Holder: h, Spans: h.offer(need, level), Level: level}, true
	}
	return Piece{}, false
}

// A lack is how many more symbols must be asked for, to decode some positions of one page.
type lack struct {
	layer   share.Layer
	need    event.Spans
	symbols int
	coming  []Piece
}

// lackOf leaves out the symbols that are on their way.
func (p *Planner) lackOf(w *want) lack {
	layer, need, symbols := p.symbolsNeeded(w)
	if len(need) == 0 {
		return lack{}
	}
	coming := p.comingFor(w)
	for i := range coming {
		if coming[i].Layer == layer {
			symbols -= coming[i].fresh
		}
	}
	return lack{layer: layer, need: need, symbols: symbols, coming: coming}
}

// symbolsFrom is the piece that asks a holder for as many of its symbols as are lacking. It is zero if the holder has none to add.
func (p *Planner) symbolsFrom(h *Holder, l lack) Piece {
	for i := range l.coming {
		if l.coming[i].Holder.Number == h.Number && l.coming[i].Layer == l.layer {
			return Piece{}
		}
	}
	taken, fresh := p.symbolsOf(h, l.need, l.layer)
	if fresh = min(fresh, l.symbols); fresh <= 0 {
		return Piece{}
	}
	return Piece{Holder: h, Spans: l.need, Layer: l.layer, Count: min(taken+fresh, share.Half), fresh: fresh}
}

// symbolsFor is pieceFor, for a want that is to be met from symbols.
func (c *chooser) symbolsFor(w *want, streaming bool) (piece Piece, open bool) {
	lack := c.lackOf(w)
	if lack.symbols <= 0 {
		return Piece{}, false
	}
	among := c.holders
	if streaming {
		among = c.streaming
	}
	h := c.best(among, 1, func(h *Holder) int { return min(c.symbolsFrom(h, lack).fresh, 1) })
	if h == nil {
		return Piece{}, true
	}
	return c.symbolsFrom(h, lack), true
}

// symbolsOf is the most of a holder's symbols that have come for any needed block, and the most that it has yet to give
// of any. A page can have many blocks, and an answer may have left one out.
func (p *Planner) symbolsOf(h *Holder, need event.Spans, layer share.Layer) (taken, fresh int) {
	if !h.Ready {
		return 0, 0
	}
	hull := need.Hull()
	for _, holding := range h.Shares {
		if holding.Layer != layer || !holding.Spans.Overlaps(hull) {
			continue
		}
		its := need
		if !holding.Spans.Covers(hull) {
			its = its.Intersect(holding.Spans)
		}
		if h.failedCoded[layer].Overlaps(hull) {
			its = its.Minus(h.failedCoded[layer])
		}
		if len(its) > 0 {
			least, most := p.library.Taken(its, layer, h.Number)
			taken = max(taken, most)
			fresh = max(fresh, min(holding.Count, share.Half)-least)
		}
	}
	return taken, fresh
}

// best is the holder whose bytes cost the channel least, then the one with the most to give, then the readiest.
//
// What a holder has to give is its gain, which takes time to work out and is never above the ceiling. So once one holder
// has reached the ceiling, only readier ones are looked at. At a large site the search ends there, if that one is fast and free.
func (c *chooser) best(holders []*Holder, ceiling int, gain func(*Holder) int) (best *Holder) {
	most := 0
	delay := 0
	weigh := func(h *Holder) {
		if best != nil && (h.cost() > best.cost() || h.cost() == best.cost() && most == ceiling && c.delay(h) >= delay) {
			return
		}
		n := gain(h)
		if n > 0 && (best == nil || cmp.Or(h.cost()-best.cost(), most-n, c.delay(h)-delay) < 0) {
			best = h
			most = n
			delay = c.delay(h)
		}
	}
	for i := range holders {
		if len(holders) > manyHolders && i >= enoughLookedAt && most == ceiling && !best.Slow() && delay < busyDelay {
			for _, h := range c.favoured() {
				if slices.Contains(holders, h) {
					weigh(h)
				}
			}
			break
		}
		weigh(holders[(i+c.turn*stride)%len(holders)])
	}
	return best
}

// favoured is the holders that a search must not overlook: those that are sending, and those on a cable.
func (c *chooser) favoured() []*Holder { return slices.Concat(c.streaming, c.wired) }

// delay ranks holders that cost the same by how soon their bytes would flow.
func (c *chooser) delay(h *Holder) int {
	switch {
	case !c.links.Free(h) || h.full():
		return busyDelay
	case h.Promising:
		return 0
	case slices.Contains(c.streaming, h):
		return 1
	case !h.Measured:
		return 3 + 2*h.active
	}
	return 2 + 2*h.active
}
