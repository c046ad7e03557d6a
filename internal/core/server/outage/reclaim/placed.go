package reclaim

import (
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// placed is the carried writes that the server holds, and where. It spares looking up a million ids for every list.
type placed struct {
	ids  stretch.Ranges
	lots stretch.Lots
}

// find adds those of some writes that the server has come to hold.
func (p *placed) find(h *history.History, ids stretch.Ranges) {
	var found stretch.Lots
	for _, r := range ids.Minus(p.ids) {
		for id, at := range h.HeldOf(r) {
			found = found.With(id, at)
		}
	}
	if len(found) > 0 {
		p.lots = append(p.lots, found...)
		p.ids = p.ids.Union(found.IDs())
	}
}

// prune forgets the lots that nobody carries any more, and those that the server has since lost to damage.
func (p *placed) prune(h *history.History, carried stretch.Ranges) {
	p.lots = slices.DeleteFunc(p.lots, func(l stretch.Lot) bool {
		return !carried.Overlaps(l.IDs) || h.Ledger.CountHeld(event.Spans{l.Span()}) < l.IDs.Len()
	})
	p.ids = p.lots.IDs()
}
