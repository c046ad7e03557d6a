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
	askAgain   = 10 * time.Second // while the server's own chart may lack something
	maxAnswers = 256
)

// An answer is the server's word on one chart. From then on, syncs keep the chart current.
type answer struct {
	term    event.Term
	asked   time.Time
	came    bool
	mayLack bool
}

// fetch completes the charts that staff have open.
func (a *App) fetch(entities []event.Entity) {
	engine := a.host.Status()
	for _, entity := range entities {
		if serving(engine) {
			a.ask(entity, engine)
		} else {
			a.files.Reread(entity)
		}
	}
}

// ask asks the server for a chart, unless it has answered for it in this term or was asked a moment ago.
func (a *App) ask(entity event.Entity, engine phone.Status) {
	last := a.answers[entity]
	if last == nil || last.term != engine.Term {
		if len(a.answers) >= maxAnswers {
			clear(a.answers)
		}
		last = &answer{term: engine.Term}
		a.answers[entity] = last
	}
	if settled := last.came && !last.mayLack && !a.files.Card(entity).Owed; settled || time.Since(last.asked) < askAgain {
		return
	}
	last.asked = time.Now()
	a.host.Do(func(p *phone.Phone, now clock.Now) { p.OpenChart(now, entity) })
}

func (a *App) takeAnswer(chart phone.Chart) {
	a.files.FileChart(chart.Entity, chart.Entries, now())
	if asked := a.answers[chart.Entity]; asked != nil {
		asked.came, asked.mayLack = true, chart.MayLack
	}
}

// lacks gives a chart's one sentence, and whether it says that nothing is missing.
func (a *App) lacks(entities []event.Entity, timeline []*clinic.Record) (sentence string, complete bool) {
	engine := a.host.Status()
	doubt := clinic.Doubt{Offline: !serving(engine), AsOf: engine.AsOf, Rebuilding: engine.Rebuilding}
	partial := a.pace.unread > farBehind
	for _, entity := range entities {
		if said := a.answers[entity]; said != nil && said.came && said.term == engine.Term {
			doubt.Gaps = doubt.Gaps || said.mayLack
		} else {
			partial = partial || a.files.Card(entity).Owed || a.files.Broken(entity) || !begun(timeline)
		}
	}
	sentence = a.site().Lacks(timeline, doubt)
	complete = sentence == clinic.Site{}.Lacks(nil, clinic.Doubt{})
	if partial {
		return "This phone has only part of this chart, and may lack allergies.", false
	}
	return sentence, complete
}

// begun reports whether a timeline has the record that a chart starts with.
func begun(timeline []*clinic.Record) bool {
	return slices.ContainsFunc(timeline, func(r *clinic.Record) bool {
		return r.Kind == clinic.KindRegister || r.Kind == clinic.KindBloodReceive
	})
}
