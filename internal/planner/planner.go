// Package planner decides which missing piece of history to fetch next, and from which one holder.
package planner

import (
	"cmp"
	"slices"

	"lifeboat/internal/event"
	"lifeboat/internal/run"
	"lifeboat/internal/stock"
)

// A Library is what the server has.
type Library interface {
	// Has is the positions of a page that need not be fetched at a level.
	Has(page event.Span, level run.Parts) event.Spans
	// Absorbing reports whether what was last fetched for the page is still being taken in.
	Absorbing(page event.Span) bool
}

// A Piece is one request to one holder.
type Piece struct {
	Holder *Holder
	Spans  event.Spans // within one page
	Level  run.Parts
}

// A stage is how urgent a want is.
type stage int

const (
	tail       stage = iota // the end of a term and whatever else is not in a page: few phones hold it
	essentials              // indexes and essential bodies
	rest
)

var levelsOf = map[stage][]run.Parts{
	tail:       {run.Whole, essentialLevel, run.Index},
	essentials: {essentialLevel, run.Index},
	rest:       {run.Whole, run.Sliced},
}

const essentialLevel = run.Index | run.Essential

type want struct {
	page    event.Span
	stage   stage
	spares  int // 0 if one holder alone has it whole, and otherwise 1
	holders []*Holder
}

// A Planner has at most one piece of each page on its way.
type Planner struct {
	library Library
	queue   []want
	asked   map[event.Span]bool
	turn    int  // spreads requests among holders that are equally good
	stuck   bool // Next found nothing, and nothing has changed since
	wired   bool // some holder is wired
}

// New makes a planner with nothing to do.
func New(library Library) *Planner { return &Planner{library: library, asked: map[event.Span]bool{}} }

// Survey lists again what the ready holders could supply of the extent, which is every position known to exist.
func (p *Planner) Survey(extent event.Spans, holders []*Holder) {
	var open event.Spans
	for piece := range extent.ByPage() {
		if !p.library.Has(piece.Page(), run.Whole).Covers(piece) {
			open = open.Extend(piece)
		}
	}
	byPage := map[event.Span][]*Holder{}
	for _, h := range holders {
		for _, page := range h.Holdings.Index.Intersect(open).Pages() {
			byPage[page] = append(byPage[page], h)
		}
	}
	p.queue, p.stuck = p.queue[:0], false
	p.wired = slices.ContainsFunc(holders, func(h *Holder) bool { return h.Wired })
	for page, holders := range byPage {
		paged, whole := false, 0
		for _, h := range holders {
			paged = paged || h.Holdings.Paged.Covers(page)
			if h.Holdings.Whole.Overlaps(page) {
				whole++
			}
		}
		first, spares := essentials, 1
		if whole == 1 {
			spares = 0
		}
		if !paged {
			first = tail
		}
		p.queue = append(p.queue, want{page, first, spares, holders}, want{page, rest, spares, holders})
	}
	slices.SortFunc(p.queue, compareWants)
	p.queue = slices.DeleteFunc(p.queue, p.spent)
}

// compareWants puts sole copies first within a stage, then the newest, so the last hours come before older ones.
func compareWants(a, b want) int {
	return cmp.Or(cmp.Compare(a.stage, b.stage), a.spares-b.spares, event.CompareSpans(b.page, a.page))
}

// spent reports whether no ready holder has anything more for a want.
func (p *Planner) spent(w want) bool {
	if p.asked[w.page] {
		return false
	}
	return !slices.ContainsFunc(levelsOf[w.stage], func(level run.Parts) bool {
		need := p.need(w.page, level)
		return len(need) > 0 && slices.ContainsFunc(w.holders, func(h *Holder) bool { return len(h.offer(need, level)) > 0 })
	})
}

func (p *Planner) need(page event.Span, level run.Parts) event.Spans {
	if level == run.Sliced {
		level = run.Whole
	}
	return event.Spans{page}.Minus(p.library.Has(page, level))
}

// Next is the most urgent piece that a holder is free to send. Until most phones have reported, it leaves alone
// the tail and what only slow phones have, since a better holder may be about to turn up.
// The caller says which kinds of link have room.
func (p *Planner) Next(settled, air, wired bool) (Piece, bool) {
	if !air && (!wired || !p.wired) {
		return Piece{}, false
	}
	for i := 0; i < len(p.queue) && !p.stuck; i++ {
		w := p.queue[i]
		if p.asked[w.page] || !settled && p.inTail(w.page) {
			continue
		}
		piece, wanted := p.choose(w)
		switch h := piece.Holder; {
		case !wanted:
			p.queue, i = slices.Delete(p.queue, i, i+1), i-1
		case h == nil, h.Slow() && !settled:
		case h.Wired && !wired, !h.Wired && !air:
			return Piece{}, false
		default:
			p.asked[w.page] = true
			h.active++
			p.turn++
			return piece, true
		}
	}
	p.stuck = true
	return Piece{}, false
}

func (p *Planner) inTail(page event.Span) bool {
	for _, w := range p.queue {
		if w.stage != tail || w.page == page {
			return w.stage == tail
		}
	}
	return false
}

// choose finds a want's next piece. The piece has no holder if it has to wait.
func (p *Planner) choose(w want) (piece Piece, wanted bool) {
	for _, level := range levelsOf[w.stage] {
		need := p.need(w.page, level)
		if len(need) == 0 {
			continue
		}
		h, spans := best(w.holders, p.turn, need, level)
		if h == nil {
			continue
		}
		// Slices overlap, so each is absorbed before the next is cut to fit.
		if h.full() || level == run.Sliced && p.library.Absorbing(w.page) {
			return Piece{}, true
		}
		return Piece{Holder: h, Spans: spans, Level: level}, true
	}
	return Piece{}, false
}

// An Outcome is how a request ended.
type Outcome int

// The outcomes.
const (
	Delivered Outcome = iota // something new came
	Useless                  // the holder had nothing new, or sent something forged
	Abandoned                // the holder stalled, left, or proved slow
)

// Done ends a request.
func (p *Planner) Done(piece Piece, outcome Outcome) {
	page := piece.Spans[0].Page()
	delete(p.asked, page)
	piece.Holder.finished(piece, outcome)
	p.queue, p.stuck = slices.DeleteFunc(p.queue, func(w want) bool { return w.page == page && p.spent(w) }), false
}

// Wake says that something that Next was waiting for may have happened.
func (p *Planner) Wake() { p.stuck = false }

// Busy reports whether anything is being fetched, or could be.
func (p *Planner) Busy() bool { return len(p.queue)+len(p.asked) > 0 }

// TailBusy is Busy for the tail alone.
func (p *Planner) TailBusy() bool { return len(p.queue) > 0 && p.queue[0].stage == tail }

// AtLevel is the positions that holdings have at a level.
func AtLevel(h stock.Holdings, level run.Parts) event.Spans {
	switch level {
	case run.Whole:
		return h.Whole
	case essentialLevel:
		return h.Essential
	case run.Sliced:
		return h.Sliced
	default:
		return h.Index
	}
}
