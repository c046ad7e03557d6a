package app

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/app/chartcache"
)

// Lists and the ward's news keep coming when syncs are late, and only syncs bring other wards' records. So a fresh list is no
// evidence that those are here. Only each chart's own tally is, and a screen that rests on such charts has them fetched.

// lackingPatients gives those of some patients on the list whose charts lack care.
func (a *App) lackingPatients(among func(census.Line) bool) (charts []event.Entity) {
	list, _ := a.files().List()
	for _, line := range list.Lines {
		if record.TypeOf(line.Entity) == record.PatientType && among(line) && a.files().LacksCare(line.Entity) {
			charts = append(charts, line.Entity)
		}
	}
	return charts
}

// fetchLacking asks the server for some charts, other wards' in brief, or failing that a hub. It reports whether an answer is awaited.
func (a *App) fetchLacking(charts []event.Entity, urgent bool) (coming bool) {
	if len(charts) == 0 {
		return false
	}
	if !serving(a.host.Status()) {
		return a.seek(charts...)
	}
	if a.noticeLostBatch(); !*a.behind.awaits(urgent) {
		ask := &wire.AskCharts{Urgent: urgent}
		for _, chart := range charts {
			if a.listedHere()[chart] {
				a.addRequest(ask, chart, a.files().Recent())
			} else {
				a.addRequest(ask, chart, 0)
			}
		}
		a.sendBatch(ask)
	}
	return *a.behind.awaits(urgent)
}

// lacksBeds reports whether a patient of a ward may be in a bed that this phone does not know of. It has their charts fetched.
func (c *check) lacksBeds(ward string) bool {
	charts := c.lackingPatients(func(line census.Line) bool { return stays.Among(line.Wards)(ward) })
	for _, chart := range charts {
		if !slices.Contains(c.charts, chart) {
			c.charts = append(c.charts, chart)
		}
	}
	c.waiting = c.fetchLacking(charts, true) || c.waiting
	return len(charts) > 0
}

// lackedNames counts the patients whom a search may have missed: those whose names this phone has not had, which it
// fetches, and if nobody was found, all who may have been renamed.
func (a *App) lackedNames(foundNobody bool) int {
	files := a.files()
	if !files.MayHaveMissed(patient("")) { // a card takes its name even from a chart that is not kept
		return 0
	}
	nameless := func(line census.Line) bool { return files.Card(line.Entity).Name == "" }
	a.fetchLacking(a.lackingPatients(nameless), false)
	return len(a.lackingPatients(func(line census.Line) bool {
		return nameless(line) || foundNobody && files.Card(line.Entity).Depth != chartcache.Unfollowed
	}))
}
