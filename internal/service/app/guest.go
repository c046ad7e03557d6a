package app

import (
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/app/chartcache"
	"lifeboat/internal/storage/store"
)

// Hooks let a harness watch an app, and run hundreds on one machine. They are not in Config, so that no setting can turn one on.
type Hooks struct {
	// Filed is told of each entry as it is put on a chart.
	Filed func(chart event.Entity, e *event.Entry)
	// Charts is given to the chart cache.
	Charts chartcache.Shortcuts
	// PutsOff reports whether the board may do without a record for now. Given nil, it reports whether it may still do without any.
	PutsOff func(*event.Entry) bool
	// NoInbox spares the counting of alerts at each turn.
	NoInbox bool
	// Reader lets apps share their decoding.
	Reader Reader
	// Recount is how long the app may go without looking at the charts that have not changed, to see if they are behind.
	Recount time.Duration
	// Resubscribe is how long the app may keep its subscription while the same patients are on its board.
	Resubscribe time.Duration
}

// A Guest is an app on an engine that a harness runs, and writes to by itself. It is safe for concurrent use.
type Guest struct{ app *App }

// Attach starts an app on a running host, with a store for its charts. The host's reports must go to Report.
//
// A guest has room for every chart, and never tidies or saves them: that takes no air, and most of an app's processor.
func Attach(host *phonehost.Host, charts store.Store, hooks Hooks) *Guest {
	a := newApp(Config{Cache: charts, Budget: math.MaxInt32})
	a.saving.never = true
	a.hooks, a.putOff = hooks, map[event.Entity]bool{}
	a.board.inherited = nil // no other release has folded it
	host.Do(func(p *phone.Phone, _ clock.Now) { a.adopt(p) })
	a.host = host
	g := &Guest{app: a}
	g.use(func(a *App) {
		a.files().TakeShortcuts(hooks.Charts)
		a.trustListedOrder()
	})
	return g
}

// trustListedOrder spares an app that starts on another's charts from asking for each again. A harness stamps a history in
// batches, so every entry of it seems to have waited, and to have been overtaken.
func (a *App) trustListedOrder() {
	list, _ := a.files().List()
	if held := list.Header.Held; len(held) > 0 {
		for _, line := range list.Lines {
			var answer phone.Chart
			answer.Entity, answer.Through = line.Entity, held[len(held)-1].Last()
			a.behind.overtaken.noteAnswer(answer)
		}
	}
}

// A resubscription is when a guest last worked out its subscription at a turn, and for which patients.
type resubscription struct {
	at       time.Time
	patients uint64
}

var patientSeed = maphash.MakeSeed()

// keepsSubscription reports whether Hooks.Resubscribe spares the app from working it out again, as it would for each post.
func (a *App) keepsSubscription() bool {
	if a.hooks.Resubscribe == 0 {
		return false
	}
	var patients uint64
	for entity, l := range a.board.Lines {
		if l.Patient != nil {
			patients += maphash.String(patientSeed, entity.Key)
		}
	}
	if last := a.resubscribed; last.patients == patients && time.Since(last.at) < a.hooks.Resubscribe {
		return true
	}
	a.resubscribed = resubscription{at: time.Now(), patients: patients}
	return false
}

// use calls f with the app to itself, unless it has been detached.
func (g *Guest) use(f func(*App)) {
	g.app.mu.Lock()
	defer g.app.mu.Unlock()
	if g.app.host != nil {
		f(g.app)
	}
}

// Detach stops the app, and leaves the host running.
func (g *Guest) Detach() {
	g.use(func(a *App) { a.host = nil })
}

// Report takes the host's phonehost.Config.Report.
func (g *Guest) Report(out phone.Output) {
	if g.app.Host() != nil {
		g.app.report(out)
	}
}

// Work is App.Work.
func (g *Guest) Work(on Occasion) (Status, error) {
	g.use((*App).takeUpPutOff)
	return g.app.Work(on)
}

// Wrote puts on their charts some writes that the harness gave to the engine, as App.Write would have.
func (g *Guest) Wrote(ids []event.ID) {
	g.use(func(a *App) {
		var written []event.Event
		for _, id := range ids {
			if e, ok := a.ownWrite(id); ok {
				written = append(written, e)
			}
		}
		a.fileWritten(written)
	})
}

// CaughtUp reports whether the app has a fresh list of the charts in use, and has fetched all that it wants of them.
func (g *Guest) CaughtUp() (caughtUp bool) {
	g.use(func(a *App) { caughtUp = a.listed.fresh() && a.behind.settled && len(a.board.stale) == 0 })
	return caughtUp
}

// Bequeath detaches the app, and leaves in its Cache what any other app of its ward could start from.
func (g *Guest) Bequeath() {
	g.use(func(a *App) {
		for _, id := range slices.Collect(maps.Keys(a.files().Writes())) {
			a.files().UnlistWrite(id)
		}
		a.files().Save()
		for _, l := range a.board.Lines {
			for i := range l.Alerts { // their words are most of a board, and no guest shows them
				l.Alerts[i].Text, l.Alerts[i].Remedy = "", ""
			}
		}
		a.board.save(a.cache)
		a.host = nil
	})
}

// Patients gives those who are on the ward's board.
func (g *Guest) Patients() map[event.Entity]bool {
	patients := map[event.Entity]bool{}
	g.use(func(a *App) {
		for _, l := range a.board.Lines {
			if l.Patient != nil && l.Patient.InCare() && l.Patient.InWard(a.board.Ward) {
				for _, chain := range l.Patient.Chains {
					patients[chain] = true
				}
			}
		}
	})
	return patients
}

// Records names the records that are on a chart with their bodies. It asks no server for any.
func (g *Guest) Records(chart event.Entity) (records map[event.ID]bool) {
	g.use(func(a *App) { records = a.files().Bodies(chart) })
	return records
}
