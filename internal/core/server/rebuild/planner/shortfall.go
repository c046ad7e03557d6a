package planner

import (
	"cmp"
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// A shortfall is how many more phones one page's symbols needed at the last survey.
type shortfall struct {
	page   event.Span
	level  run.Parts
	phones int
}

// compareShortfalls puts pages before large bodies, which take many more phones, and then the neediest first.
func compareShortfalls(a, b shortfall) int {
	rank := func(s shortfall) int {
		if s.level == LargeLevel {
			return 1
		}
		return 0
	}
	return cmp.Or(rank(a)-rank(b), b.phones-a.phones)
}

// Shortfall is about how many more phones must come before every page that has symbols can be decoded.
// Once they all can, it is how many more the large bodies need. A page may have come some other way since the survey.
func (p *Planner) Shortfall() int {
	for ; len(p.shortfalls) > 0; p.shortfalls = p.shortfalls[1:] {
		if worst := p.shortfalls[0]; len(p.need(worst.page, worst.level)) > 0 {
			return worst.phones
		}
	}
	return 0
}

// settleShortfalls ends a survey. It leaves out the pages that the connected phones' outboxes will make whole.
func (p *Planner) settleShortfalls() {
	if len(p.shortfalls) == 0 {
		return
	}
	var queued []event.Span
	for _, h := range p.holders {
		queued = append(queued, h.Outbox...)
	}
	if coming := event.SpansOf(queued...); len(coming) > 0 {
		p.shortfalls = slices.DeleteFunc(p.shortfalls, func(s shortfall) bool { return len(p.need(s.page, s.level).Minus(coming)) == 0 })
	}
	slices.SortStableFunc(p.shortfalls, compareShortfalls)
}
