package server

import (
	"lifeboat/internal/core/history"
	"lifeboat/internal/core/planner"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// library is the server as the planner sees it.
type library struct{ s *Server }

func (l library) Absorbing(page event.Span) bool { return l.s.ledger.Decoding(page) }

func (l library) Shortage(page event.Span) *run.Shortage { return l.s.ledger.Shortage(page) }

// Has leaves the bodies that a page holds apart to a level of their own.
func (l library) Has(page event.Span, level run.Parts) event.Spans {
	anyApart := l.s.runStore.Apart().Overlaps(page)
	if level == planner.LargeLevel && !anyApart && !l.s.large.coded.Overlaps(page) {
		return event.Spans{page}
	}
	has := l.has(page, level&^run.Apart)
	if !level.Has(run.Whole) || level != planner.LargeLevel && !anyApart {
		return has
	}
	var omitted event.Spans
	for _, it := range l.s.runStore.InPage(page) {
		omitted = omitted.Union(it.Omitted())
	}
	if level == planner.LargeLevel {
		large := omitted.Union(l.s.large.coded.Within(page).Intersect(l.s.history.Extent))
		return event.Spans{page}.Minus(large.Minus(has))
	}
	return has.Union(omitted)
}

func (l library) has(page event.Span, level run.Parts) event.Spans {
	p := l.s.ledger.Page(page)
	has := planner.AtLevel(runstore.Holdings{Index: p.Known, Essential: p.Essential, Whole: p.Held}, level)
	stamped := l.s.history.Extent.Within(page)
	scattered := len(has) > history.FewSpans
	if scattered { // as essential bodies are, in thousands of pieces; only the two ends matter to the hull
		has = event.Spans{has[0], has[len(has)-1]}
	}
	need := stamped.Minus(has)
	if len(need) > 0 && (scattered || l.Absorbing(page)) {
		if scattered {
			need = stamped.Within(need.Hull())
		}
		need = need.Minus(planner.AtLevel(runstore.Sum(l.s.runStore.InPage(page)), level))
	}
	return event.Spans{page}.Minus(need)
}

func (l library) Stamped(page event.Span) (int64, bool) {
	items := l.s.runStore.InPage(page)
	if len(items) == 0 || page.Term == l.s.term {
		return 0, false
	}
	return items[len(items)-1].Time, true
}

// Symbols allows for a page that has been sealed twice. Its other bodies can be read only with the index of their own
// seal, so a block of them may be stranded. Both ways out are then tried: its essentials, and the other seal's bodies.
func (l library) Symbols(page event.Span, level run.Parts) (share.Layer, event.Spans, int) {
	pile := l.s.pile
	need := event.Spans{page}.Minus(l.Has(page, level))
	if level == planner.LargeLevel {
		need = need.Intersect(l.s.large.coded)
		if len(need) == 0 {
			return 0, nil, 0
		}
		return share.Large, need, pile.Lacks(need, share.Large)
	}
	stranded := l.s.stranded(page)
	if level != run.Whole {
		if len(need) > 0 {
			return share.Essentials, need, pile.Lacks(need, share.Essentials)
		}
		if len(stranded) == 0 {
			return 0, nil, 0
		}
		block := stranded[0]
		block.Layer = share.Essentials
		return share.Essentials, event.Spans{block.Span}, pile.LacksOf(block)
	}
	if len(need) == 0 || len(stranded) > 0 && len(l.s.runStore.InPage(page)) == 0 {
		return 0, nil, 0 // it is here, or waits only for the essentials
	}
	return share.Rest, need, pile.Lacks(need, share.Rest, stranded...)
}

func (l library) Taken(page event.Span, layer share.Layer, phone event.PhoneID) int {
	return l.s.pile.Taken(page, layer, phone)
}
