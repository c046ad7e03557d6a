package app

import (
	"slices"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// mostSought is how many positions an app asks a hub for at a time, for one chart's sake. A hub gives every
// ward's records at those, which is about 1.5 MB.
const mostSought = 32 << 10

// sought is the positions that the list names, that no sync brought, and that some chart on the screens may need.
type sought struct {
	positions event.Spans
	grew      time.Time
	alerts    time.Time // when seekStampsUnderAlerts last looked
}

// fetchMissed has the engine of an app with no server ask other phones for what that server saved after the last sync:
// all that came after the list, the ward's care, and what has been sought.
func (a *App) fetchMissed() {
	files := a.files()
	a.sought.positions = a.sought.positions.Minus(files.Whole())
	if !a.lackedSaved && a.named.overdue.Seq == 0 && len(a.wardNews.care)+len(a.sought.positions) == 0 {
		return
	}
	late := a.lateSaved()
	a.host.Do(func(p *phone.Phone, now clock.Now) {
		unreached := files.Unreached(p.Mesh().ViewAt(now).Unposted()).Union(files.Unreached(a.named.overdue)).Union(late)
		p.Mesh().WantMissed(now, unreached.Union(a.wardNews.care.Minus(files.Whole())).Union(a.sought.positions))
	})
}

// seekWardsCare leaves the charts that the list gives to the ward until its last news has been fetched, which is most often enough.
func (a *App) seekWardsCare() {
	newsIsDue := len(a.wardNews.care.Minus(a.files().Whole())) > 0
	a.seek(slices.DeleteFunc(slices.Clone(a.behind.lackCare), func(chart event.Entity) bool { return newsIsDue && a.listedHere()[chart] })...)
}

// seek has an app with no server fetch the saved care that some charts may lack. It reports whether that is worth waiting for.
func (a *App) seek(charts ...event.Entity) (coming bool) {
	var unmet event.Spans
	for _, chart := range charts {
		unmet = unmet.Union(a.files().Unmet(chart, mostSought))
	}
	a.seekPositions(unmet)
	return len(unmet) > 0 && since(a.sought.grew) < patience && a.inTouch()
}

func (a *App) seekPositions(positions event.Spans) {
	if len(positions.Minus(a.sought.positions)) > 0 {
		a.sought.positions, a.sought.grew = a.sought.positions.Union(positions), time.Now()
		a.fetchMissed()
	}
}

// seekStampsUnderAlerts fetches the stamps that a server gave, in its last seconds, to posts that an alert names.
// A later record may name such a post only by its position. Until that is known here, the two seem to disagree.
func (a *App) seekStampsUnderAlerts() {
	const most = 2048 // half a minute of a busy site
	if since(a.sought.alerts) < syncEvery {
		return
	}
	a.sought.alerts = time.Now()
	seek := func(chains []event.Entity, alerts []record.Alert) {
		for _, alert := range alerts {
			if len(alert.Events) > 1 {
				a.seekPositions(a.files().StampsBetween(chains, alert.Events, most))
			}
		}
	}
	if who := a.open.patient; who != nil {
		seek(a.open.entities, who.Alerts)
	}
	glanced := a.glances.current()
	for _, chart := range a.files().Posted() {
		if l := a.board.Lines[chart]; len(l.Alerts) > 0 {
			seek(l.chains(), l.Alerts)
		} else if glanced[chart] && !a.board.shows(chart) {
			who, _ := a.site().Summary(chart.Key) // reading the chart cache cannot fail
			seek(who.Chains, who.Alerts)
		}
	}
}
