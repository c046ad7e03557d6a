package app

import (
	"slices"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clock"
	"lifeboat/internal/event"
	"lifeboat/internal/phone"
)

const (
	askAgain   = 10 * time.Second
	maxAnswers = 256
	// uncounted stands for the number of phones that are unheard, which a phone is not told.
	uncounted = -1
)

// The standings that a server gives for the site, or for one chart.
const (
	rebuilding = "rebuilding"
	gaps       = "gaps"
	caughtUp   = "caught-up"
)

// An answer is the server's word on one chart. It holds while syncs keep the chart current and the site stands as it did.
type answer struct {
	term     event.Term
	site     string // its standing when the chart was asked for
	asked    time.Time
	standing string // the chart's own; empty until it has come
	mayLack  bool
}

// fetch completes the charts that staff have open.
func (a *App) fetch(entities []event.Entity) {
	engine := a.host.Status()
	for _, entity := range entities {
		if serving(engine) {
			a.ask(entity, engine)
		} else {
			a.files().Reread(entity)
		}
	}
}

// ask asks the server for a chart, unless its last answer still holds.
func (a *App) ask(entity event.Entity, engine phone.Status) {
	last := a.answers[entity]
	if last == nil || last.term != engine.Term || last.site != engine.Standing {
		if len(a.answers) >= maxAnswers {
			clear(a.answers)
		}
		last = &answer{term: engine.Term, site: engine.Standing}
		a.answers[entity] = last
	}
	final := last.standing != "" && last.standing != rebuilding && a.pace.current() && !a.files().Card(entity).Owed
	if !final && time.Since(last.asked) >= askAgain {
		last.asked = time.Now()
		a.host.Do(func(p *phone.Phone, now clock.Now) { p.OpenChart(now, entity) })
	}
}

func (a *App) takeAnswer(chart phone.Chart) {
	a.files().FileChart(chart.Entity, chart.Entries, now())
	if asked := a.answers[chart.Entity]; asked != nil {
		asked.standing, asked.mayLack = chart.Standing, chart.MayLack
	}
}

// judge gives the standing of one chart, and whether the server has vouched that every entry of it is named here.
func (a *App) judge(entity event.Entity, engine phone.Status) (standing string, named bool) {
	said := a.answers[entity]
	switch {
	case said != nil && said.standing != "" && said.term == engine.Term && said.site == engine.Standing &&
		(a.pace.current() || time.Since(said.asked) < 2*askAgain):
		return said.standing, !said.mayLack
	case !a.pace.current() && serving(engine):
		return rebuilding, false // that is when a server holds syncs back
	}
	return engine.Standing, false
}

// lacks gives a chart's one sentence, and whether it says that nothing is missing.
func (a *App) lacks(entities []event.Entity, timeline []*clinic.Record) (sentence string, complete bool) {
	engine := a.host.Status()
	doubt := clinic.Doubt{Offline: !serving(engine), AsOf: engine.AsOf}
	for _, entity := range entities {
		standing, named := a.judge(entity, engine)
		if !named && (a.pace.unread > farBehind || !begun(timeline) || a.files().Card(entity).Owed || a.files().Broken(entity)) {
			return "This phone has only part of this chart, and may lack allergies.", false
		}
		doubt.Rebuilding = doubt.Rebuilding || standing == rebuilding
		doubt.Gaps = doubt.Gaps || standing == gaps && !named
		if standing == caughtUp {
			doubt.Unheard = uncounted
		}
	}
	sentence = a.site().Lacks(timeline, doubt)
	return sentence, sentence == clinic.Site{}.Lacks(nil, clinic.Doubt{})
}

// begun reports whether a timeline has the record that a chart starts with.
func begun(timeline []*clinic.Record) bool {
	return slices.ContainsFunc(timeline, func(r *clinic.Record) bool {
		return r.Kind == clinic.KindRegister || r.Kind == clinic.KindBloodReceive
	})
}
