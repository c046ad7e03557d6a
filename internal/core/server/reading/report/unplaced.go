package report

import (
	"fmt"
	"maps"
	"slices"

	"lifeboat/internal/core/server/known/history"
)

// unplaced is a standing's exceptions for the phones that have entries whose place in the order is not known.
func unplaced(h *history.History, heldBack bool) (except []string) {
	names := map[string]bool{}
	for boot := range h.Ledger.Order().Unplaced {
		m, _ := h.Roster.Member(boot.Phone)
		_, imported := h.Roster.FormerWards()[boot.Phone]
		names[nameOf(m, boot.Phone, imported)] = true
	}
	if heldBack {
		return []string{fmt.Sprintf("some events of %d phones, held back until their place is known", len(names))}
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		except = append(except, fmt.Sprintf("the order of phone %s's events across a restart, whose first event is missing", name))
	}
	return except
}
