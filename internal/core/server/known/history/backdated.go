package history

import "lifeboat/internal/model/event"

// Backdated reports whether a stamp's time is from before its term was opened, as an imported event's is. It then says
// nothing of when the positions before it were stamped.
func (h *History) Backdated(term event.Term, seconds int64) bool {
	return seconds < h.Roster.OpenedAt(term)
}
