package app

import (
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

const (
	askAgain     = 10 * time.Second
	answerWithin = 2 * time.Second
	maxAnswers   = 256
	// uncounted stands for the number of phones that are unheard, which a phone is not told.
	uncounted = -1
)

// The standings that a server gives for the site, or for one chart.
const (
	rebuilding = "rebuilding"
	gaps       = "gaps"
	caughtUp   = "caught-up"
	whole      = "whole"
	checking   = "checking" // the app's own, until it has a list to go by
)

// An answer is the server's word on one chart. It holds while the list of charts in use keeps coming and the site stands as it did.
type answer struct {
	term       event.Term
	site       string // its standing when the chart was asked for
	asked      time.Time
	awaited    bool
	heard      time.Time
	standing   string // the chart's own; empty until it has come
	mayLack    bool
	through    event.Position // as in wire.Chart
	unsent     bool           // as in wire.Chart
	unsentThen uint64         // as in the last wire.List before it came
}

// fetch completes the charts that staff have open.
func (a *App) fetch(entities []event.Entity) {
	engine := a.host.Status()
	a.behind.settled = a.behind.settled && !slices.ContainsFunc(a.open.related, a.files().Behind)
	for _, entity := range entities {
		a.files().Follow(entity, now())
		if serving(engine) {
			a.ask(entity, engine, askAgain)
		} else {
			a.files().Reread(entity)
			a.seek(entity)
		}
	}
}

// ask asks the server for a chart, unless it was asked within a period or its last answer still holds, which it reports.
func (a *App) ask(entity event.Entity, engine phone.Status, period time.Duration) (final bool) {
	last := a.answerOn(entity, engine)
	// The site can fall short and be whole again between two syncs, so a doubt that no sync has shown may be over.
	passing := last.standing == rebuilding || last.standing != whole && last.site == whole || last.unsentThen != a.listed.unsent ||
		last.unsent && a.listed.unsent == 0 // it was marked in a rebuild, when no list comes
	final = last.standing != "" && !passing && a.listed.fresh() &&
		!a.files().Card(entity).Owed && !a.files().Behind(entity)
	if !final {
		a.request(entity, engine, period)
	}
	return final
}

// answerOn is a blank one if the server has given none since its term or the site's standing changed.
func (a *App) answerOn(entity event.Entity, engine phone.Status) *answer {
	last := a.answers[entity]
	if last == nil || last.term != engine.Term || last.site != engine.Standing {
		if len(a.answers) >= maxAnswers {
			clear(a.answers)
		}
		last = &answer{term: engine.Term, site: engine.Standing}
		a.answers[entity] = last
	}
	return last
}

// request asks the server for a chart, unless it was asked within a period, or the answer is most likely on its way.
func (a *App) request(entity event.Entity, engine phone.Status, period time.Duration) {
	last := a.answerOn(entity, engine)
	if last.awaited {
		period = max(period, answerWithin)
	}
	if time.Since(last.asked) >= period {
		last.asked, last.awaited = time.Now(), true
		request := a.files().Request(entity, a.files().Recent())
		a.host.Do(func(p *phone.Phone, _ clock.Now) { p.Ask(&request) })
	}
}

// judge gives the standing of one chart, and whether the server has vouched that every entry of it is named here.
func (a *App) judge(entity event.Entity, engine phone.Status) (standing string, named bool) {
	said := a.answers[entity]
	switch {
	case serving(engine) && !a.listed.fresh() && !a.rebuilding(engine):
		return checking, false
	case said != nil && said.standing != "" && said.term == engine.Term && said.site == engine.Standing &&
		(a.listed.fresh() || since(said.heard) < 2*askAgain):
		return said.standing, !said.mayLack
	case serving(engine) && a.rebuilding(engine):
		return rebuilding, false
	case !serving(engine):
		return a.assurance(engine).Standing, false
	case (!a.pace.current() || engine.Standing == rebuilding) && a.listed.early == nil && a.assurance(engine).Term == engine.Term: // the list is later
		return a.assurance(engine).Standing, false
	}
	return engine.Standing, false
}

// mayLackCare reports whether the server may have, or may be about to have, a record of care that a chart lacks.
// An early list vouches for some charts before the rebuild is over.
func (a *App) mayLackCare(entity event.Entity, engine phone.Status) bool {
	files := a.files()
	if files.MayShowEndedOrder(entity) {
		return true
	}
	if early := a.listed.early; early != nil && a.listed.fresh() {
		return !early.Ready(entity) && !files.BeganSinceList(entity) || files.LacksCare(entity)
	}
	standing, _ := a.judge(entity, engine)
	return standing == rebuilding || standing == checking || a.listed.early != nil || files.LacksCare(entity)
}

// lacks gives a chart's sentence, and whether it says that nothing that care needs is missing.
// It adds its own doubts to those that the caller has.
func (a *App) lacks(entities []event.Entity, timeline []*record.Record, doubt record.Doubt) (sentence phrase.Phrase, complete bool) {
	engine := a.host.Status()
	doubt.Offline, doubt.AsOf, doubt.Live = !serving(engine), a.asOf(engine), a.liveCaveat(entities, engine)
	doubt.Held = clinic.AwaitsReview(entities, a.assurance(engine).Silences...)
	doubt.LostInReview = clinic.LostInReview(entities, timeline, a.assurance(engine).Silences)
	var brief, unchecked, past bool
	leftOut := 0
	for _, entity := range entities {
		standing, named := a.judge(entity, engine)
		if a.partial(entity, named) || !named && !begun(timeline) {
			if record.TypeOf(entity) == record.UnitType {
				return phrase.Say("lacks.part"), false
			}
			return partOfChart, false
		}
		past = past || !named && a.mayHavePast(entity, engine)
		n := a.files().LeftOut(entity)
		leftOut += n
		brief = brief || n > 0 && a.onlySummary(entity)
		unchecked = unchecked || standing == checking
		doubt.Rebuilding = doubt.Rebuilding || standing == rebuilding
		doubt.Gaps = doubt.Gaps || standing == gaps && !named || a.answers[entity] != nil && a.answers[entity].unsent
		doubt.Gaps = doubt.Gaps || a.lacksImported(entity)
		if standing == caughtUp {
			doubt.Unheard = uncounted
		}
	}
	unchecked = unchecked || a.bloodIsBehind(entities, timeline) || past && !doubt.Rebuilding
	sentence = a.site().Lacks(timeline, doubt)
	complete = sentence == clinic.Site{}.Lacks(nil, record.Doubt{CautionsOnly: doubt.CautionsOnly})
	switch {
	case unchecked && !doubt.Offline:
		return phrase.Say("lacks.checking"), false
	case past && doubt.Offline:
		return sentence + " " + phrase.Say("lacks.earlierStay"), false
	case brief && complete:
		return onlyBrief, false
	case brief:
		return onlyBrief + " " + sentence, false
	case leftOut > 0 && complete && doubt.CautionsOnly:
		return phrase.Say("lacks.older", "count", leftOut), true
	case leftOut > 0 && complete:
		return phrase.Say("lacks.onlyOlder", "count", leftOut), true
	case leftOut > 0:
		return sentence + " " + phrase.Say("lacks.older", "count", leftOut), false
	}
	return sentence, complete
}

var (
	partOfChart = phrase.Say("lacks.partOfChart")
	onlyBrief   = phrase.Say("lacks.onlyBrief")
)

// mayHavePast reports whether a patient may have been here before, without this phone's knowing.
func (a *App) mayHavePast(entity event.Entity, engine phone.Status) bool {
	return engine.Enrolled && record.TypeOf(entity) == record.PatientType && a.files().MayHavePast(entity)
}

// bloodIsBehind reports whether the phone is behind on a unit that could give a chart an alert.
func (a *App) bloodIsBehind(entities []event.Entity, timeline []*record.Record) bool {
	list, _ := a.files().List()
	_, inUse := list.Find(entities[0]) // if so, the list also names each unit that gives it an alert
	return slices.ContainsFunc(unitsGiven(timeline), func(given event.Entity) bool {
		_, listed := list.Find(given)
		return (listed || !inUse || slices.Contains(a.board.Lines[entities[0]].Given, given)) && a.files().Behind(given)
	})
}

func unitsGiven(timeline []*record.Record) (units []event.Entity) {
	for _, r := range timeline {
		if r.Kind != record.KindTransfusion {
			continue
		}
		for _, key := range r.Units() {
			units = append(units, unit(key))
		}
	}
	return units
}

// partial reports whether a chart lacks entries that it cannot name.
func (a *App) partial(entity event.Entity, named bool) bool {
	return a.files().Behind(entity) || a.owedUnlisted(entity) || !named && a.files().Skips(entity)
}

// partialInCare is partial, but false if all that the chart lacks is known to be notes, vital signs, or the stamps of its posts.
func (a *App) partialInCare(entity event.Entity) bool {
	return a.files().LacksCare(entity) || a.owedUnlisted(entity) || a.files().SkipsCare(entity) || a.files().MayShowEndedOrder(entity)
}

func (a *App) owedUnlisted(entity event.Entity) bool {
	list, _ := a.files().List()
	_, listed := list.Find(entity)
	return a.files().Card(entity).Owed && !listed
}

// asOf is the time up to which the phone can vouch for its ward, in Unix milliseconds.
func (a *App) asOf(engine phone.Status) int64 { return a.assurance(engine).AsOf }

// boardLacks says how the board and the blood list may differ from the server's, if they may.
func (a *App) boardLacks(engine phone.Status) phrase.Phrase {
	unchecked := phrase.Say("board.unchecked")
	if a.chartCache == nil {
		return unchecked // the stored board is drawn before anything else is read
	}
	switch n := a.chartsBehind(engine); {
	case !serving(engine):
		return a.serverlessBoardLacks(engine)
	case n > 0:
		return phrase.Say("board.behind", "count", n)
	case !a.listed.fresh() || a.behind.folding:
		return unchecked
	case a.rebuilding(engine) || a.listed.early != nil:
		return phrase.Say("board.rebuilding")
	}
	return a.serverLacks(engine)
}

// serverlessBoardLacks is boardLacks with no server. A chart can then stay behind for hours, so that hides no other caution.
func (a *App) serverlessBoardLacks(engine phone.Status) phrase.Phrase {
	var sentence phrase.Phrase
	switch _, listedAt := a.files().List(); {
	case a.assurance(engine).Standing == rebuilding:
		sentence = phrase.Say("board.offlineMidRebuild")
	case listedAt != 0 && a.inTouch():
		sentence = a.liveBoardLacks(engine)
	case a.inTouch():
		sentence = phrase.Join(" ", phrase.Say("board.unchecked"), a.nameUnheardOfWard(engine))
	case listedAt != 0:
		sentence = phrase.Say("board.offline")
	default:
		sentence = phrase.Say("board.unchecked")
	}
	if n := a.chartsBehind(engine); n > 0 {
		return withCaution(phrase.Say("board.behind", "count", n), sentence)
	}
	return sentence
}

// chartsBehind counts the charts for which the board may lack something. With no server, that leaves out a patient's summary
// that is up to date: it has who they are and their allergies, and the rest will not come before a server does.
func (a *App) chartsBehind(engine phone.Status) (n int) {
	for chart := range a.lagging() {
		if serving(engine) || record.TypeOf(chart) == record.UnitType || a.files().Behind(chart) || a.owedUnlisted(chart) {
			n++
		}
	}
	return n
}

// withCaution puts a caution before what a list says with no server, and in place of its word that all is well.
func withCaution(caution, lacks phrase.Phrase) phrase.Phrase {
	rest := strings.Replace(string(lacks), string(phrase.Say("board.live")), "", 1)
	return phrase.Join(" ", caution, phrase.Phrase(strings.TrimSpace(strings.Replace(rest, string(caution), "", 1))))
}

// begun reports whether a timeline has the record that a chart starts with.
func begun(timeline []*record.Record) bool {
	return slices.ContainsFunc(timeline, func(r *record.Record) bool {
		return r.Kind == record.KindRegister || r.Kind == record.KindBloodReceive
	})
}
