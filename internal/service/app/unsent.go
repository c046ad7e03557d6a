package app

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// unsentCharts are those that the phone's outbox has writes on, with all that is read with them. No server may be there
// to give them back. A picture is not among them, since it can be shown from the outbox.
func (a *App) unsentCharts() map[event.Entity]bool {
	charts := map[event.Entity]bool{}
	for _, w := range a.outbox() {
		for _, entity := range w.Event.Entities {
			if !record.Folded(entity) {
				continue
			}
			charts[entity] = true
			for _, chain := range a.board.tied[entity] {
				charts[chain] = true
			}
		}
	}
	return charts
}

// unsent gives the outbox's writes on one entity.
func (a *App) unsent(entity event.Entity) (entries []event.Entry) {
	for _, w := range a.outbox() {
		if slices.Contains(w.Event.Entities, entity) {
			entries = append(entries, event.Entry{Event: w.Event})
		}
	}
	return entries
}

// asWritten puts the unstamped writes that end a history in the order that they were made, however they were filed.
func asWritten(history []event.Entry, bootOrder func(boot uint64) int) []event.Entry {
	if first := slices.IndexFunc(history, func(e event.Entry) bool { return e.Position.Seq == 0 }); first >= 0 {
		slices.SortStableFunc(history[first:], func(a, b event.Entry) int {
			if a.ID.Boot == b.ID.Boot {
				return cmp.Compare(a.ID.Counter, b.ID.Counter)
			}
			return cmp.Compare(bootOrder(a.ID.Boot), bootOrder(b.ID.Boot))
		})
	}
	return history
}
