package history

import "lifeboat/internal/model/event"

// FormerGaps is the positions of former sites whose entries are not here, although the rest was imported.
func (h *History) FormerGaps() event.Spans { return h.Roster.FormerExtent().Minus(h.Ledger.Returned()) }
