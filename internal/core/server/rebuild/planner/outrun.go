package planner

import (
	"slices"

	"lifeboat/internal/format/run"
)

// Outrun reports whether a slow holder is sending a piece that quicker ones could send, as of the last survey.
// Over a satellite one page can take minutes, and nobody else is asked for it meanwhile.
func (p *Planner) Outrun(piece Piece) bool {
	if !piece.Holder.Slow() || piece.Coded() || piece.Level == run.Sliced {
		return false
	}
	offersAll := func(h *Holder) bool { return !h.Slow() && h.offer(piece.Spans, piece.Level).Len() == piece.Spans.Len() }
	// While a plain copy is on offer, a want goes by symbols only if fast holders have enough of them.
	bySymbols := func(w *want) bool {
		return w.coded && w.stage != Spare && slices.Contains(w.levels, piece.Level) && len(w.within(piece.Spans)) > 0
	}
	return slices.ContainsFunc(p.holders, offersAll) || slices.ContainsFunc(p.byPage[piece.Page()], bySymbols)
}
