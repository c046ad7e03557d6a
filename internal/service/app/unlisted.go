package app

import (
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/app/chartcache"
)

// mayLackUnlisted reports whether the phone may have only part of a chart that it is not fetching. The server lists each
// unit that gives a patient in care an alert.
func (a *App) mayLackUnlisted(entity event.Entity) bool {
	files := a.files()
	list, _ := files.List()
	_, listed := list.Find(entity)
	return !listed && (files.Card(entity).Depth == chartcache.Unfollowed || files.Behind(entity) || files.MayHavePast(entity))
}

// refoldNewlyListed has each unit that has come onto the list folded again, and so its patients. That ends the doubt of
// mayLackUnlisted, though no record may come with it.
func (a *App) refoldNewlyListed(old, list *census.List) {
	for _, line := range list.Lines {
		if record.TypeOf(line.Entity) != record.UnitType {
			continue
		}
		if _, wasListed := old.Find(line.Entity); !wasListed {
			a.board.stale[line.Entity] = true
		}
	}
}
