package history

import (
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// Omitted is what a file of the history lacks, and what no gap between its positions shows.
type Omitted struct {
	roster.KeptOut
	// Lacked is the writes that await review, and those that are known of and have no stamp.
	Lacked stretch.Ranges
	// FormerLacked is the same as each import gave it.
	FormerLacked []roster.LockedWrites
	// Unused is the positions between the file's own that hold no record of the history, and so are no gaps.
	Unused event.Spans
	// BlindSpells is when records may have been lost with no trace.
	BlindSpells []roster.BlindSpell
	// Unnamed says that it may lack more than these name, since it is of a stopped server's disk which is damaged.
	Unnamed bool
	// Listed is the positions that the file does have, and Unplaced its writes that have none. If it is cut, it omits some of them.
	Listed   event.Spans
	Unplaced stretch.Ranges
	// NextTerm is a number above that of every term.
	NextTerm uint32
}

// Omitted is given what review keeps out.
func (h *History) Omitted(keptOut roster.KeptOut) Omitted {
	unsent := h.Unsent()
	lacked := keptOut.Held.Union(unsent.Awaited).Union(unsent.Lost).Union(unsent.WrittenOff)
	stamped := h.Stamped().Union(h.FormerGaps())
	return Omitted{
		KeptOut: keptOut, Lacked: lacked, FormerLacked: h.Roster.LockedWrites(), NextTerm: h.Roster.Highest().Number() + 1,
		BlindSpells: h.Roster.BlindSpells(),
		Unused:      stamped.FromStart().Intersect(h.Void).Minus(stamped).Union(h.Ledger.Held(h.Ledger.Wrappers())),
	}
}
