package history

import (
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// Unsent is the writes that no server here has stamped, and that are known only by an edge or by their phones' later writes.
type Unsent struct {
	Awaited    int            // their phones may yet hand them over
	Lost       stretch.Ranges // their phones are written off, so they count as missing
	WrittenOff int            // how many of the lost
	Skipped    stretch.Ranges // those of either kind that no edge names, so that their charts are not known
}

// Unsent is empty while a page is absent, since the writes may be in that, and would be counted twice. It is not for a
// server that is rebuilding.
func (h *History) Unsent() (unsent Unsent) {
	awaited, skipped := h.Ledger.Awaited(), h.skipped()
	if len(awaited)+len(skipped) == 0 || len(h.Stamped().Minus(h.Ledger.Known()).Minus(h.Ledger.Returned())) > 0 {
		return unsent
	}
	var each []stretch.Range
	for id := range awaited {
		each = append(each, stretch.Only(id))
	}
	named := stretch.RangesOf(each...)
	unsent.Skipped = skipped.Minus(named)
	for _, r := range named.Union(skipped) {
		if author := h.Roster.Author(r.Phone); !author.WrittenOff || author.Revoked {
			unsent.Awaited += r.Len()
		} else {
			unsent.Lost = append(unsent.Lost, r)
		}
	}
	unsent.WrittenOff = unsent.Lost.Intersect(h.Roster.UnsentWrittenOff()).Len()
	return unsent
}

// skipped is the holes in the counters of this site's phones, less the writes that are kept out on purpose. A revoked
// phone's writes go to review, and it is under the standing's exceptions in any case.
func (h *History) skipped() stretch.Ranges {
	const mostChecked = 1 << 12 // of one hole, which a faulty phone could make endless
	holes := slices.DeleteFunc(h.Ledger.Skipped(), func(r stretch.Range) bool {
		m, enrolled := h.Roster.Member(r.Phone)
		return !enrolled || m.Revoked
	})
	var keptOut stretch.Ranges
	for _, r := range holes {
		for n := range min(r.Len(), mostChecked) {
			if id := r.At(r.From + uint32(n)); h.KeepsOut(id) {
				keptOut.Add(id)
			}
		}
	}
	return holes.Minus(keptOut)
}

// KeepsOut reports whether a write may not be stamped unasked, because of its phone's role or an operator's rejection.
func (h *History) KeepsOut(id event.ID) bool {
	return h.Roster.RoleForbids(id) || h.Roster.Rejected(id)
}
