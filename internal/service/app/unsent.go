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
	for _, w := range a.files().Writes() {
		for _, entity := range w.Entities {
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
	for _, id := range a.files().WritesOn(entity) {
		if e, ok := a.ownWrite(id); ok {
			entries = append(entries, event.Entry{Event: e})
		}
	}
	return entries
}

// asWritten puts the unstamped writes that end a history in the order that they were made, however they were filed.
// Clocks order different phones' writes, but never two of one boot, or two of this phone's.
func asWritten(history []event.Entry, bootOrder func(boot uint64) int) []event.Entry {
	first := slices.IndexFunc(history, func(e event.Entry) bool { return e.Position.Seq == 0 })
	if first < 0 {
		return history
	}
	unstamped := history[first:]
	slices.SortStableFunc(unstamped, func(a, b event.Entry) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.ID.Phone, b.ID.Phone))
	})
	byPhone := map[event.PhoneID][]event.Entry{}
	began := map[uint64]int{} // the rank of each boot by its earliest write
	for _, e := range unstamped {
		byPhone[e.ID.Phone] = append(byPhone[e.ID.Phone], e)
		began[e.ID.Boot] = cmp.Or(began[e.ID.Boot], len(began)+1)
	}
	for _, own := range byPhone {
		slices.SortFunc(own, func(a, b event.Entry) int {
			if a.ID.Boot == b.ID.Boot {
				return cmp.Compare(a.ID.Counter, b.ID.Counter)
			}
			return cmp.Or(cmp.Compare(bootOrder(a.ID.Boot), bootOrder(b.ID.Boot)), cmp.Compare(began[a.ID.Boot], began[b.ID.Boot]))
		})
	}
	for i := range unstamped {
		phone := unstamped[i].ID.Phone
		unstamped[i], byPhone[phone] = byPhone[phone][0], byPhone[phone][1:]
	}
	return history
}
