package planner

import (
	"cmp"

	"lifeboat/internal/event"
	"lifeboat/internal/run"
	"lifeboat/internal/stock"
)

// A Holder is a phone or mirror as the planner sees it. The server keeps the exported fields up to date.
type Holder struct {
	Holdings stock.Holdings
	Ready    bool    // connected and answering
	Wired    bool    // what it sends does not cross the air
	Measured bool    // its speed is known
	Rank     int     // among those that are not slow, from 0 for the best to 2
	Slowness float64 // how many times the usual airtime its bytes take

	active  int
	failed  map[run.Parts]event.Spans // asked for on this connection, and not delivered
	drained event.Spans               // its slices of these have been fetched
}

// Retry forgets what the holder failed to deliver, and if asked, which of its slices were fetched.
func (h *Holder) Retry(slicesToo bool) {
	if h.failed = nil; slicesToo {
		h.drained = nil
	}
}

// Slow reports whether the holder is to be used only for what no other has.
func (h *Holder) Slow() bool { return h.Slowness > 1 }

// full allows a second request, which hides the round trip between pieces.
func (h *Holder) full() bool { return h.active >= 2 && !h.Wired || h.active >= 4 }

func (h *Holder) offer(need event.Spans, level run.Parts) event.Spans {
	if !h.Ready {
		return nil
	}
	offer := AtLevel(h.Holdings, level).Intersect(need)
	if len(offer) > 0 && h.failed != nil {
		offer = offer.Minus(h.failed[level])
	}
	if level == run.Sliced {
		offer = offer.Minus(h.drained)
	}
	return offer
}

func (h *Holder) finished(piece Piece, outcome Outcome) {
	h.active--
	switch {
	case outcome == Useless:
		if h.failed == nil {
			h.failed = map[run.Parts]event.Spans{}
		}
		h.failed[piece.Level] = h.failed[piece.Level].Union(piece.Spans)
	case outcome == Delivered && piece.Level == run.Sliced:
		h.drained = h.drained.Union(piece.Spans)
	}
}

// cost ranks what a holder's bytes cost the channel.
func (h *Holder) cost() int {
	switch {
	case h.Wired:
		return 0
	case h.Slow():
		return int(h.Slowness)
	default:
		return 1
	}
}

// load prefers idle holders, and among them the best ranked.
func (h *Holder) load() int { return 3*h.active + h.Rank }

// best is the cheapest holder, then the one with the most of what is needed, then the least loaded.
func best(holders []*Holder, turn int, need event.Spans, level run.Parts) (best *Holder, spans event.Spans) {
	for i := range holders {
		h := holders[(i+turn*7)%len(holders)]
		if best != nil && h.cost() > best.cost() {
			continue
		}
		offer := h.offer(need, level)
		if len(offer) > 0 && (best == nil || cmp.Or(h.cost()-best.cost(), spans.Len()-offer.Len(), h.load()-best.load()) < 0) {
			best, spans = h, offer
		}
	}
	return best, spans
}
