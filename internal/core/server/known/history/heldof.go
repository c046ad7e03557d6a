package history

import (
	"iter"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// HeldOf yields, in order, those of some writes whose bodies are held at their first provable stamp, and that position.
func (h *History) HeldOf(ids stretch.Range) iter.Seq2[event.ID, event.Position] {
	return func(yield func(event.ID, event.Position) bool) {
		for counter, at := range h.Ledger.StampedFrom(ids.At(ids.From), ids.To) {
			id := ids.At(counter)
			if !h.Opened(at.Term) { // no phone could keep that stamp
				stamps := h.Provable(id)
				if len(stamps) == 0 {
					continue
				}
				at = stamps[0]
			}
			if h.Ledger.Holds(at) && !yield(id, at) {
				return
			}
		}
	}
}
