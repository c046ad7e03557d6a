package app

import (
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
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
	return !listed && (a.lackedSaved || files.Card(entity).Depth == chartcache.Unfollowed || files.Behind(entity) || files.MayHavePast(entity))
}

// keepsInBrief reports whether the phone has only a summary of a chart, or has yet to fetch the rest.
func (a *App) keepsInBrief(entity event.Entity) bool { return a.files().Card(entity).Owed }

// noticeLackOfSaved has the units that unstamped records name folded again, when the phone learns that it has missed saved
// records, or has caught up. A receipt may be among those.
func (a *App) noticeLackOfSaved(engine phone.Status) {
	lacks := a.lacksSaved(engine)
	if lacks == a.lackedSaved {
		return
	}
	a.lackedSaved = lacks
	named := a.files().Posted()
	for _, w := range a.files().Writes() {
		named = append(named, w.Entities...)
	}
	for _, entity := range named {
		if record.TypeOf(entity) == record.UnitType {
			a.touch(entity, nil)
		}
	}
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
