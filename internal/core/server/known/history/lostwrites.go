package history

import (
	"maps"
	"slices"

	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/model/event"
)

// A lostWrite is a phone's newest, which its disk has damaged. No later write shows that hole, so the phone's word does.
type lostWrite struct {
	id     event.ID
	toldAt int64 // in Unix milliseconds
}

// NoteLostWrite takes that word. The write then counts as skipped, until it comes from somewhere else.
func (h *History) NoteLostWrite(id event.ID, now int64) {
	if h.lostWrites[id.Phone].id != id {
		h.lostWrites[id.Phone] = lostWrite{id, now}
	}
}

// skips is the ledger's, and then those that end in a lost write.
func (h *History) skips() []order.Skip {
	shown := h.Ledger.Skips()
	skips := slices.Clip(shown)
	for _, phone := range slices.Sorted(maps.Keys(h.lostWrites)) {
		skip, skipped := h.Ledger.SkipUpTo(h.lostWrites[phone].id, endOfHistory)
		if skipped && !slices.ContainsFunc(shown, func(s order.Skip) bool { return s.First == skip.First && s.Last >= skip.Last }) {
			skips = append(skips, skip)
		}
	}
	return skips
}

// afterSkip is the stamp that shows a skip. For a lost write, the phone's word stands in for one.
func (h *History) afterSkip(skip order.Skip) stamp {
	if skip.Next == endOfHistory {
		return stamp{time: h.lostWrites[skip.First.Phone].toldAt, first: endOfHistory}
	}
	return h.stampAt(skip.Next)
}
