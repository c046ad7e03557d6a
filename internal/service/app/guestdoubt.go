package app

import (
	"encoding/json"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/model/event"
)

// This file has all that a harness asks of an app about doubt. Both calls go the way that the screens' own do.

// Doubts says why the board would tell staff to ask before they give a patient a dose that falls due now, if it would.
// It tries a dose of its own making, so that the answer does not depend on the patient's orders.
func (g *Guest) Doubts(patient event.Entity) (why string) {
	g.use(func(a *App) {
		l := a.board.Lines[patient]
		if l.Patient == nil {
			return
		}
		row, now := *l.Patient, a.siteNow()
		row.Brief = drugs.Brief{Due: []drugs.Due{{At: now, After: now - (4 * time.Hour).Milliseconds()}}}
		for _, due := range a.drugsOnLine(row).DueUnknown {
			why = due.Why + ", " + a.stepOfCatchingUp(patient)
		}
	})
	return why
}

// stepOfCatchingUp names the first thing that the app waits for on a chart. It is for a drill's log, and decides nothing.
func (a *App) stepOfCatchingUp(chart event.Entity) string {
	list, _ := a.files().List()
	switch {
	case a.listed.adopted.IsZero():
		return "with no list"
	case !a.listed.fresh():
		return "with an old list"
	case a.wardNews.lacksCare(list.Header.Held):
		return "awaiting news"
	case a.files().LacksCare(chart):
		return "awaiting the chart"
	case !list.Ready(chart):
		return "not ready on the list"
	case a.board.stale[chart]:
		return "unfolded"
	}
	return "up to date"
}

// Confirm does what staff do before they record a dose: it opens the chart, and has the form check the write, which
// asks the phones that could have given it. The write is in the command line's JSON form. What the form says is dropped.
func (g *Guest) Confirm(patient event.Entity, write json.RawMessage) {
	var now int64
	g.use(func(a *App) {
		a.chart(Query{Key: patient.Key})
		now = a.siteNow()
	})
	_, _ = checked(g.app, (*check).draft)(Draft{Write: write, Now: now})
}
