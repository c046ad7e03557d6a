package history

import "lifeboat/internal/model/event"

// Unsent is the writes that are known only because an edge names them: no server here has stamped them.
type Unsent struct {
	Awaited    int        // their phones may yet hand them over
	Lost       []event.ID // their phones are written off, so they count as missing
	WrittenOff int        // how many of the lost
}

// Unsent is empty while a page is absent, since the writes may be in that, and would be counted twice. It is not for a
// server that is rebuilding.
func (h *History) Unsent() (unsent Unsent) {
	awaited := h.Ledger.Awaited()
	if len(awaited) == 0 || len(h.Stamped().Minus(h.Ledger.Known()).Minus(h.Ledger.Returned())) > 0 {
		return unsent
	}
	for id := range awaited {
		if author := h.Roster.Author(id.Phone); !author.WrittenOff || author.Revoked {
			unsent.Awaited++
			continue
		}
		unsent.Lost = append(unsent.Lost, id)
		if h.Roster.UnsentWrittenOff().Has(id) {
			unsent.WrittenOff++
		}
	}
	return unsent
}
