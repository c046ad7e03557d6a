package app

import (
	"time"

	"lifeboat/internal/core/phone"
)

// An open app syncs every few seconds, which keeps other wards' summaries current. In a busy hour, a large site's server
// declines most of those syncs. The ward's own charts do not rest on them. A screen that shows other wards does, so while
// one is in use the app insists.

// wantWholeSite notes that a screen shows other wards' patients.
func (a *App) wantWholeSite() {
	if !a.wantsWholeSite() && a.host.Status().SyncDeclined {
		a.pace.synced = time.Time{}
	}
	a.pace.siteWanted = time.Now()
}

func (a *App) wantsWholeSite() bool { return time.Since(a.pace.siteWanted) < otherWardsKept }

// keepsToWard reports whether other wards' charts are left to the syncs that fall due.
func (a *App) keepsToWard(engine phone.Status) bool {
	return engine.SyncDeclined && !a.wantsWholeSite()
}

// syncOnScreen asks for an open app's sync.
func (a *App) syncOnScreen() {
	if a.wantsWholeSite() {
		a.host.SyncNow()
	} else {
		a.host.Do((*phone.Phone).Follow)
	}
}

// awaitsWholeSite reports whether other wards' summaries may be minutes old, although there is a server.
func (a *App) awaitsWholeSite(engine phone.Status) bool {
	return engine.SyncDeclined && !a.pace.current()
}
