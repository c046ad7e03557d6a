package history

import (
	"slices"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// A server that lacks a page cannot tell a write that was never stamped from one that is in that page. An earlier server
// may have been able to, and a phone that reports says which of its writes came after the page. This file reads both from
// the roster, where holekeeper.go puts them.

// unhidden is the part of a skip that can be in no absent page, nor at any of the positions that are still coming.
func (h *History) unhidden(skip order.Skip, unindexed, coming event.Spans) (ids stretch.Range, some bool) {
	ids = stretch.Only(skip.First)
	ids.To = skip.Last
	if _, enrolled := h.Roster.Member(ids.Phone); !enrolled || len(unindexed) == 0 {
		return ids, enrolled
	}
	hidden := func(after event.Position) bool {
		return h.mayHide(unindexed, ids.Phone, after, skip.Next) || h.mayHide(coming, ids.Phone, after, endOfHistory)
	}
	if !hidden(h.stampBefore(skip)) {
		return ids, true
	}
	for _, bound := range h.Roster.BoundsOf(ids.Phone) {
		if later, some := bound.Later(ids); some && bound.Term <= skip.Next.Term && !hidden(event.Position{Term: bound.Term}) {
			return later, true
		}
	}
	return ids, false
}

// followsAbsent reports whether a write that a page names was made after all that is absent had been stamped.
func (h *History) followsAbsent(absent event.Spans, id event.ID, namedIn event.Span) bool {
	for _, bound := range h.Roster.BoundsOf(id.Phone) {
		_, later := bound.Later(stretch.Only(id))
		if later && bound.Term <= namedIn.Term && !h.mayHide(absent, id.Phone, event.Position{Term: bound.Term}, endOfHistory) {
			return true
		}
	}
	return false
}

func (h *History) recordedHoles() (ids stretch.Ranges) {
	for _, hole := range h.Roster.Holes() {
		ids = ids.Union(hole.IDs)
	}
	return ids
}

// stillAbsent is those of some writes that have no stamp here, and are not held for review.
func (h *History) stillAbsent(ids stretch.Ranges) (absent stretch.Ranges) {
	for id := range ids.Minus(h.idsKeptOut()).All() {
		if len(h.Ledger.Stamps(id)) == 0 {
			absent.Add(id)
		}
	}
	return absent
}

// withRecorded adds the roster's skipped writes to those that the history itself shows.
func (h *History) withRecorded(shown []Skipped) []Skipped {
	if len(h.Roster.Holes()) == 0 || h.Only != nil {
		return shown
	}
	var listed stretch.Ranges
	for _, skipped := range shown {
		listed = listed.Union(skipped.IDs)
	}
	all := slices.Clip(shown)
	for _, hole := range h.Roster.Holes() {
		if hole.Before == 0 {
			continue
		}
		if ids := h.stillAbsent(hole.IDs.Minus(listed)); len(ids) > 0 {
			writtenOff := h.Roster.WrittenOffWhole(ids[0].Phone) || len(ids.Minus(h.Roster.UnsentWrittenOff())) == 0
			all = append(all, Skipped{IDs: ids, Before: hole.Before, WrittenOff: writtenOff})
			listed = listed.Union(ids)
		}
	}
	return all
}

// namedAndRecorded is the part of Named that the roster says is in no page.
func (h *History) namedAndRecorded() ledger.Awaited {
	recorded := h.recordedHoles()
	if len(recorded) == 0 {
		return nil
	}
	edition := -1 - h.Roster.Length() - h.keptOut.held // which is none of Named's
	return h.Ledger.Awaited(edition, func(id event.ID, _ bool) bool { return recorded.Has(id) && !h.idsKeptOut().Has(id) })
}
