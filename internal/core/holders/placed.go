package holders

import (
	"slices"

	"lifeboat/internal/core/history"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// placed is the carried writes that the server holds, and where. It spares looking up a million ids for every list.
type placed struct {
	ids  stretch.Ranges
	lots []lot
}

// A lot is consecutive writes at consecutive positions.
type lot struct {
	ids stretch.Range
	at  event.Span
}

// find adds those of some writes that the server has come to hold.
func (p *placed) find(h *history.History, ids stretch.Ranges) {
	var found []lot
	for _, r := range ids.Minus(p.ids) {
		for counter, at := range h.Ledger.StampedFrom(r.At(r.From), r.To) {
			id := r.At(counter)
			if !h.Opened(at.Term) { // no phone could keep that stamp
				stamps := h.Provable(id)
				if len(stamps) == 0 {
					continue
				}
				at = stamps[0]
			}
			if h.Ledger.Holds(at) {
				found = extend(found, id, at)
			}
		}
	}
	if len(found) > 0 {
		p.lots = append(p.lots, found...)
		p.ids = p.ids.Union(idsOf(found))
	}
}

func extend(lots []lot, id event.ID, at event.Position) []lot {
	if n := len(lots) - 1; n >= 0 && lots[n].ids.Precedes(stretch.Only(id)) && lots[n].at.Term == at.Term && lots[n].at.To+1 == at.Seq {
		lots[n].ids.To++
		lots[n].at.To++
		return lots
	}
	return append(lots, lot{stretch.Only(id), at.Span()})
}

func idsOf(lots []lot) stretch.Ranges {
	ranges := make([]stretch.Range, len(lots))
	for i, l := range lots {
		ranges[i] = l.ids
	}
	return stretch.RangesOf(ranges...)
}

// prune forgets the lots that nobody carries any more, and those that the server has since lost to damage.
func (p *placed) prune(h *history.History, carried stretch.Ranges) {
	p.lots = slices.DeleteFunc(p.lots, func(l lot) bool {
		return !carried.Overlaps(l.ids) || h.Ledger.CountHeld(event.Spans{l.at}) < l.at.Len()
	})
	p.ids = idsOf(p.lots)
}

func (p *placed) positions() event.Spans {
	spans := make([]event.Span, len(p.lots))
	for i, l := range p.lots {
		spans[i] = l.at
	}
	return event.SpansOf(spans...)
}

// among names the writes that are at some positions.
func (p *placed) among(positions event.Spans) stretch.Ranges {
	var ranges []stretch.Range
	for _, l := range p.lots {
		for _, span := range positions.Within(l.at) {
			ids := l.ids
			ids.From += span.From - l.at.From
			ids.To -= l.at.To - span.To
			ranges = append(ranges, ids)
		}
	}
	return stretch.RangesOf(ranges...)
}
