package app

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/app/chartcache"
)

// briefEvery is the least time between two rounds of other wards' summaries. Syncs keep those current, and when a full
// channel makes syncs late, asking for the charts as well would keep it full.
const briefEvery = time.Minute

// behind is the charts that the ward's screens rest on and that are known to lack something.
type behind struct {
	ours          map[event.Entity]bool // those that the list gives to this ward; nil until worked out
	ourPatients   []event.Entity        // and those of them that are patients'
	charts        map[event.Entity]bool
	lackCare      []event.Entity        // those of them on the board that may lack more than notes and vital signs
	counted       bool                  // nothing has happened since that was worked out
	folding       bool                  // the board has yet to show all that was fetched
	gathering     bool                  // and that may have had doses
	fetched       map[event.Entity]bool // the charts that have changed otherwise than in the day's routine, since no line was stale
	sweeping      bool                  // any stale line may lack a dose, whatever made it so
	asked         map[event.Entity]int  // the Recent of each request under this list; a server may be holding entries back
	requested     time.Time             // when the last batch was
	urgent, other bool                  // a batch of that sort is on its way
	settled       bool                  // there is nothing more to ask for under this list
	briefing      bool                  // a round of other wards' summaries is under way
	briefed       time.Time             // when the last ended
	losses        losses
	overtaken     overtaken
}

func (b *behind) fetching() bool { return b.urgent || b.other }

func (b *behind) awaits(urgent bool) *bool {
	if urgent {
		return &b.urgent
	}
	return &b.other
}

func (b *behind) listChanged() {
	b.ours = nil
	b.counted = false
	b.settled = false
	clear(b.asked)
}

// listedHere is the charts that the server's list gives to this ward.
func (a *App) listedHere() map[event.Entity]bool {
	if a.behind.ours == nil {
		a.behind.ours, a.behind.ourPatients = map[event.Entity]bool{}, nil
		list, _ := a.files().List()
		for _, line := range list.Lines {
			if !line.NeededBy(a.board.Ward) {
				continue
			}
			if a.behind.ours[line.Entity] = true; record.TypeOf(line.Entity) == record.PatientType {
				a.behind.ourPatients = append(a.behind.ourPatients, line.Entity)
			}
		}
	}
	return a.behind.ours
}

// needed is the charts that the ward's screens rest on: by the server's list, or by the phone's own board.
func (a *App) needed() map[event.Entity]bool {
	needed := maps.Clone(a.listedHere())
	for entity, l := range a.board.Lines {
		if l.Patient != nil && !l.Patient.InCare() || l.Unit != nil && a.passedOver(entity) {
			continue
		}
		needed[entity] = true
		for _, chain := range slices.Concat(l.chains(), slices.DeleteFunc(slices.Clone(l.Given), a.passedOver)) {
			needed[chain] = true
		}
	}
	return needed
}

// neededPatients is needed without the blood, which can be nine charts in ten.
func (a *App) neededPatients() map[event.Entity]bool {
	a.listedHere()
	needed := make(map[event.Entity]bool, len(a.behind.ourPatients))
	for _, entity := range a.behind.ourPatients {
		needed[entity] = true
	}
	for entity, l := range a.board.Lines {
		if l.Patient != nil && l.Patient.InCare() {
			needed[entity] = true
			for _, chain := range l.Patient.Chains {
				needed[chain] = true
			}
		}
	}
	return needed
}

// isWards reports whether a chart is the ward's by the list, or is part of a row of its board. Others give only alerts.
func (a *App) isWards(entity event.Entity) bool {
	return a.listedHere()[entity] || slices.ContainsFunc(a.board.chainsOf(entity), func(chain event.Entity) bool {
		who := a.board.Lines[chain].Patient
		return who != nil && (a.board.Ward == "" || who.InWard(a.board.Ward))
	})
}

// lagging gives the needed charts that are behind.
func (a *App) lagging() map[event.Entity]bool {
	b := &a.behind
	if !b.counted {
		b.charts = a.mayLag()
		maps.DeleteFunc(b.charts, func(entity event.Entity, _ bool) bool {
			return !a.files().Behind(entity) && !a.files().Card(entity).Owed
		})
		b.lackCare = slices.DeleteFunc(unitsFirst(b.charts), func(entity event.Entity) bool { return !a.isWards(entity) || !a.files().LacksCare(entity) })
		b.counted = true
	}
	unchecked, unfolded := !a.listed.fresh() || a.board.overdue(), len(a.board.stale) > 0
	b.folding = len(b.charts) > 0 || unchecked || b.folding && unfolded
	b.gathering = len(b.lackCare) > 0 || b.gathering && unfolded
	b.sweeping = unchecked || b.sweeping && unfolded
	if !unfolded {
		clear(b.fetched)
	}
	return b.charts
}

// mayLackFetched reports whether a stale line may lack a dose that was fetched for its chart. One that only waits to show
// a colleague's post is no worse for another chart's being behind.
func (b *behind) mayLackFetched(chart event.Entity) bool {
	return b.sweeping || b.gathering && b.fetched[chart]
}

func (b *behind) noteFetched(chart event.Entity) {
	if b.fetched == nil {
		b.fetched = map[event.Entity]bool{}
	}
	b.fetched[chart] = true
}

// unitsFirst puts those before patients, since each unit has its patients folded again. It is otherwise in no fixed order.
func unitsFirst(charts map[event.Entity]bool) []event.Entity {
	return slices.SortedFunc(maps.Keys(charts), func(a, b event.Entity) int { return cmp.Compare(a.Type, b.Type) })
}

// catchUp completes the charts that are behind: from the server, a batch at a time, or failing that from whatever
// this phone holds.
func (a *App) catchUp(engine phone.Status) {
	if !serving(engine) {
		a.behind.urgent, a.behind.other = false, false
		for entity := range a.lagging() {
			a.files().Reread(entity)
		}
		a.seekWardsCare()
		a.seekStampsUnderAlerts()
		a.noticeNamed(engine)
		a.fetchMissed()
		return
	}
	a.sought, a.named = sought{}, named{posts: a.named.posts}
	a.noticeLostBatch()
	a.noticeLosses(engine)
	if a.behind.settled || a.listed.adopted.IsZero() || a.behind.urgent {
		return
	}
	ask, later := a.nextRequests(engine)
	a.behind.settled = len(ask.Charts) == 0 && !later
	a.sendBatch(ask)
}

func (a *App) sendBatch(ask *wire.AskCharts) {
	if len(ask.Charts) > 0 {
		*a.behind.awaits(ask.Urgent) = true
		a.behind.requested = time.Now()
		a.host.Do(func(p *phone.Phone, _ clock.Now) { p.Ask(ask) })
	}
}

// noticeLostBatch stops waiting for a batch that was asked for on an earlier link. The engine has an answer a moment
// before the app does, so it is given until the next sync.
func (a *App) noticeLostBatch() {
	if b := &a.behind; b.fetching() && since(b.requested) > syncEvery {
		a.host.Do(func(p *phone.Phone, _ clock.Now) {
			if _, awaited := p.Awaiting(); !awaited {
				b.urgent, b.other = false, false
			}
		})
	}
}

// nextRequests asks for what the ward's news will not bring: its care first, then the rest of its charts, and then other
// wards' in brief, as far as there is room. If it asks for nothing, it reports whether something must wait.
func (a *App) nextRequests(engine phone.Status) (ask *wire.AskCharts, later bool) {
	list, _ := a.files().List()
	ask = &wire.AskCharts{}
	if a.wardNews.lacksCare(list.Header.Held) {
		return ask, true
	}
	lagging := a.lagging()
	a.requestCare(ask)
	ask.Urgent = len(ask.Charts) > 0
	if ask.Urgent || a.behind.other || len(a.board.stale) > 0 || list.Early() || a.rebuilding(engine) || len(a.wardNews.rest) > 0 {
		return ask, true
	}
	a.requestLagging(ask, unitsFirst(lagging))
	if a.requestDoubted(ask); len(ask.Charts) > 0 || len(a.wardNews.aheadOfSyncs) > 0 {
		return ask, true
	}
	if a.requestAlerted(ask); len(ask.Charts) > 0 || a.files().Crowded() || since(a.behind.briefed) < briefEvery {
		return ask, false
	}
	for _, line := range list.Lines {
		if a.files().Card(line.Entity).Depth != chartcache.Unfollowed && a.files().Behind(line.Entity) {
			a.addRequest(ask, line.Entity, 0)
		}
	}
	a.behind.noteBriefs(len(ask.Charts))
	return ask, false
}

// noteBriefs ends a round of other wards' summaries with the first batch that is not full.
func (b *behind) noteBriefs(asked int) {
	if b.briefing = b.briefing || asked > 0; b.briefing && asked < wire.MaxChartsAsked {
		b.briefing, b.briefed = false, time.Now()
	}
}

// addRequest leaves out a chart that has been asked for under this list.
func (a *App) addRequest(ask *wire.AskCharts, entity event.Entity, recent int) {
	last, asked := a.behind.asked[entity]
	again := asked && last >= recent || slices.ContainsFunc(ask.Charts, func(r wire.AskChart) bool { return r.Entity == entity })
	if !again && len(ask.Charts) < wire.MaxChartsAsked {
		ask.Charts = append(ask.Charts, a.files().Request(entity, recent))
	}
}

// requestCare leaves for later the notes and vital signs of a patient who has come from another ward.
// An early list can name thousands of used units that the server has yet to get, so under one the patients go first.
func (a *App) requestCare(ask *wire.AskCharts) {
	charts := slices.Clone(a.behind.lackCare)
	if list, _ := a.files().List(); list.Early() {
		slices.Reverse(charts)
	}
	for _, entity := range charts {
		switch card := a.files().Card(entity); {
		case !a.listedHere()[entity]:
			if len(a.board.stale) == 0 { // or a fold may yet show that they have left
				a.addRequest(ask, entity, 0)
			}
		case card.Owed && card.Size > 0:
			a.addRequest(ask, entity, chartcache.JustCare)
		default:
			a.addRequest(ask, entity, a.files().Recent())
		}
	}
}

func (a *App) requestLagging(ask *wire.AskCharts, charts []event.Entity) {
	for _, entity := range charts {
		if a.listedHere()[entity] || a.files().Card(entity).Owed {
			a.addRequest(ask, entity, a.files().Recent())
		} else {
			a.addRequest(ask, entity, 0) // the patient has most likely left this ward, and that is enough to show it
		}
	}
}

// requestDoubted adds the charts that the open one rests on, and those that only the server's word can settle.
func (a *App) requestDoubted(ask *wire.AskCharts) {
	files := a.files()
	for _, entity := range slices.Concat(a.open.entities, a.open.related) {
		if files.Behind(entity) && !a.lagging()[entity] {
			a.addRequest(ask, entity, files.Recent())
		}
	}
	for _, chain := range slices.Concat(a.inDoubtOfLoss(), a.inDoubtOfOrder()) {
		a.addRequest(ask, chain, files.Recent())
	}
}

// requestAlerted adds the charts of patients who have left, and whose alerts are in the inbox.
func (a *App) requestAlerted(ask *wire.AskCharts) {
	files := a.files()
	for _, l := range a.board.Lines {
		for _, chain := range slices.Concat(l.chains(), l.Given) {
			if card := files.Card(chain); card.Depth == chartcache.Full && (card.Owed || files.Behind(chain)) {
				a.addRequest(ask, chain, files.Recent())
			}
		}
		for _, chain := range l.patientChains() { // a merge there would end a unit's alert
			if files.Behind(chain) {
				a.addRequest(ask, chain, 0)
			}
		}
	}
}

// takeChart files the server's answer about one chart.
func (a *App) takeChart(chart phone.Chart) {
	a.behind.settled = false
	if chart.Batched {
		*a.behind.awaits(chart.Urgent) = false
	}
	if !a.files().JoinStamps(&chart) {
		if asked := a.answers[chart.Entity]; asked != nil {
			asked.asked = time.Time{} // so it is asked for again at once
		}
		return
	}
	a.files().FileChart(chart, now())
	if a.behind.asked == nil {
		a.behind.asked = map[event.Entity]int{}
	}
	a.behind.asked[chart.Entity] = max(a.behind.asked[chart.Entity], chart.Recent)
	a.behind.losses.noteAnswer(chart.Entity)
	a.behind.overtaken.noteAnswer(chart)
	a.behind.counted = false
	a.saving.unsaved = true
	if a.saving.fetched += len(chart.Entries); a.saving.fetched < manyFetched {
		a.files().StoreFetched(chart)
	}
	if asked := a.answers[chart.Entity]; asked != nil && chart.Recent > 0 {
		asked.standing, asked.awaited = chart.Standing, false
		asked.mayLack, asked.unsent, asked.unsentThen = chart.MayLack, chart.Unsent, a.listed.unsent
		asked.heard, asked.through = time.Now(), chart.Through
	}
}
