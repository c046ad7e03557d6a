package planner

import (
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A Holder is a phone or mirror as the planner sees it. The server keeps the exported fields up to date.
type Holder struct {
	Owner    any // the server's own record of it
	Holdings runstore.Holdings
	Shares   share.Holdings
	Outbox   event.Spans   // the positions of the stamped writes that it had to hand over, when it connected
	Number   event.PhoneID // the one that its symbols were made for

	Ready     bool    // connected and answering
	Wired     bool    // what it sends does not cross the air
	Distant   bool    // its round trip is far longer than a cable's
	Measured  bool    // its speed is known
	Promising bool    // its speed is not known, and may well be better than that of the measured ones
	Slowness  float64 // how many times as long as a good phone's its bytes take

	active int
	// What it has been asked for on this connection, and has not delivered.
	failed      map[run.Parts]event.Spans
	failedCoded [share.LayerCount]event.Spans
	drained     event.Spans // its slices of these have been fetched
	portioned   event.Spans // and its portions of these
}

// Retry forgets what the holder failed to deliver, and if asked, which of its slices were fetched.
func (h *Holder) Retry(slicesToo bool) {
	h.failed = nil
	clear(h.failedCoded[:])
	if slicesToo {
		h.drained = nil
		h.portioned = nil
	}
}

// RetrySymbols forgets that the holder had nothing new of a block.
func (h *Holder) RetrySymbols(block share.Block) {
	h.failedCoded[block.Layer] = h.failedCoded[block.Layer].Minus(event.Spans{block.Span})
}

// Slow reports whether the holder is to be used only for what no other has.
func (h *Holder) Slow() bool { return h.Slowness > 1 }

// onCable reports whether the holder is quicker than any phone, and takes no air. A mirror may instead be behind a satellite.
func (h *Holder) onCable() bool { return h.Wired && !h.Distant && !h.Slow() }

// full reports whether the holder has as many answers in hand as it keeps.
func (h *Holder) full() bool { return h.active >= wire.MaxAnswers }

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
	if !piece.joined {
		h.active--
	}
	switch {
	case outcome == Useless && piece.Coded():
		h.failedCoded[piece.Layer] = h.failedCoded[piece.Layer].Union(piece.Spans)
	case outcome == Useless:
		if h.failed == nil {
			h.failed = map[run.Parts]event.Spans{}
		}
		h.failed[piece.Level] = h.failed[piece.Level].Union(piece.Spans)
	case outcome == Delivered && piece.Portion:
		h.portioned = h.portioned.Union(piece.Spans)
	case outcome == Delivered && piece.Level == run.Sliced:
		h.drained = h.drained.Union(piece.Spans)
	}
}

// cost ranks what a holder's bytes cost the channel.
func (h *Holder) cost() int {
	switch {
	case h.onCable():
		return 0
	case h.Slow():
		return int(h.Slowness)
	default:
		return 1
	}
}
