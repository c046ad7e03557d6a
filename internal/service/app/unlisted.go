package app

import (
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
