package judge

import (
	"slices"

	"lifeboat/check/record"
)

// clockSlack is how far, in milliseconds, the clocks of two sound machines are taken to differ.
const clockSlack = 250

var (
	wholeAsOf   = Claim{4, "a whole history or chart has every write that was local before its time"}
	gapsListed  = Claim{4, "a position below one that is shown is either shown or listed as missing"}
	gapsTrue    = Claim{4, "a missing entry is described as it was written"}
	noGapsShown = Claim{4, "a chart with a missing entry is not called whole or caught-up"}
	plainIsFull = Claim{4, "a plain read is never answered while rebuilding or with gaps, unless it says that it is early"}
	earlyIsFull = Claim{4, "an early chart that states no limit hides no position below one that it shows"}
)

func judgeStandings(h *history, v *Verdict) {
	for _, s := range h.from(record.Export, record.Chart) {
		settled := s.settled()
		if s.Plain {
			v.hold(plainIsFull, settled || s.Early != "", "%v", s)
		}
		if s.Source == record.Chart {
			v.hold(noGapsShown, !settled || s.excusesHoles(), "%v", s)
		}
		lines := s.byID()
		if s.State == record.Whole {
			judgeWhole(h, v, s, lines)
		}
		if settled || s.Listed && s.State == record.Gaps {
			judgeGaps(h, v, gapsListed, s, lines)
		}
		if s.Early == record.Unlimited && !s.excuses.heldBack {
			judgeGaps(h, v, earlyIsFull, s, lines)
		}
		judgeHoles(h, v, s)
	}
}

// excusesHoles spends the allowance of a copy of the view.
func (s view) excusesHoles() bool {
	return !slices.ContainsFunc(s.Holes, func(hole record.Hole) bool {
		return !s.excuse(&write{ids: []string{hole.ID}, positions: []record.Position{hole.Position}})
	})
}

// judgeWhole needs the view's time. One that has yet to come is from a wrong clock, and proves nothing.
func judgeWhole(h *history, v *Verdict, s view, lines map[string]*record.Line) {
	if s.AsOf > s.at+clockSlack {
		v.Counts["whole views whose time is from a wrong clock"]++
		return
	}
	for _, w := range h.about(s) {
		if h.owes(s, w) {
			v.hold(wholeAsOf, lines[w.id()] != nil || s.excuse(w), "%v is not in %v, as of %d", w, &s, s.AsOf)
		}
	}
}

// owes reports whether a whole view must have a write. An exception for a phone excuses only that phone's writes, and only
// those that were not yet safe.
func (h *history) owes(s view, w *write) bool {
	at := h.promisedAt(w)
	if h.cloned[w.who] || s.excuses.anyPhone || slices.Contains(s.excuses.phones, w.Author) {
		at = w.reached(record.Safe)
	}
	return at != 0 && at < s.AsOf-clockSlack
}

// judgeGaps needs no clock: positions are dense, so a server that shows one knows of all before it in that term.
func judgeGaps(h *history, v *Verdict, claim Claim, s view, lines map[string]*record.Line) {
	highest := s.highest()
	for _, w := range h.about(s) {
		for _, p := range w.positions {
			if p.Seq < highest[p.Term] {
				v.hold(claim, lines[w.id()] != nil || s.lists(p) || s.excuse(w), "%v is hidden in %v", w, &s)
			}
		}
	}
}

func (s view) lists(p record.Position) bool {
	return slices.ContainsFunc(s.Holes, func(hole record.Hole) bool { return hole.Position == p }) ||
		slices.ContainsFunc(s.Unnamed, func(r record.Range) bool { return r.Has(p) })
}

func judgeHoles(h *history, v *Verdict, s view) {
	for _, hole := range s.Holes {
		if w := h.byID[hole.ID]; w != nil {
			same := hole.Kind == w.Kind && slices.Contains(w.Entities, hole.Entity) && s.credits(hole.Author, hole.ID, w)
			v.hold(gapsTrue, same, "%v is listed as %+v", w, hole)
		}
	}
}
