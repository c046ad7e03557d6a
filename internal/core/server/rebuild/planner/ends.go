package planner

import (
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// Nearly every busy phone has sent a few writes to a server that was already dead. Its outbox waits until the new server
// knows whether those were stamped, which only the last entries of a term can show. So those come ahead of the rest of the tail.

// endEntries is how many of a term's last entries make its end.
const endEntries = 128

func endsOf(extent event.Spans) (ends event.Spans) {
	for _, term := range extent {
		term.From = term.To + 1 - uint32(min(term.Len(), endEntries))
		ends = append(ends, term)
	}
	return ends
}

// EndComing reports whether a ready holder can name much of the end of a term's tail that the server cannot.
// Each phone that reports may show one more entry, and outboxes cannot wait a round trip for every one of those.
func (p *Planner) EndComing() bool {
	for _, w := range p.queue {
		if w.stage != Tail {
			break
		}
		need := p.need(w.page, run.Index).Intersect(p.ends)
		if 8*need.Len() > p.ends.Within(w.page).Len() && p.anyOffers(need, run.Index, false) {
			return true
		}
	}
	return false
}

// endFor is the next piece of a term's end, if that is in the page of a want for the tail. An end moves as more phones
// report, so this may go beside a longer piece of the same page.
func (c *chooser) endFor(w *want) (Piece, bool) {
	unasked := c.need(w.page, run.Index).Intersect(c.ends)
	for _, piece := range c.coming[w.page] {
		unasked = unasked.Minus(piece.Spans)
	}
	if len(unasked) == 0 {
		return Piece{}, false
	}
	for _, level := range w.levels {
		h := c.best(c.holders, unasked.Len(), func(h *Holder) int { return h.offer(unasked, level).Len() })
		if h != nil {
			return Piece{Holder: h, Spans: h.offer(unasked, level), Level: level}, true
		}
	}
	return Piece{}, false
}

// EndMoved reports whether phones have shown an earlier term than the open one to end much later than the last survey took it to.
func (p *Planner) EndMoved(extent event.Spans, open event.Term) bool {
	return slices.ContainsFunc(endsOf(extent), func(end event.Span) bool {
		return end.Term != open && 8*event.Spans{end}.Minus(p.ends).Len() > end.Len()
	})
}
