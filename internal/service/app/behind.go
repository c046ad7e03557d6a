package app

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/app/chartcache"
)

// behind is the charts that the ward's screens rest on and that are known to lack something.
type behind struct {
	ours      map[event.Entity]bool // those that the list gives to this ward; nil until worked out
	charts    map[event.Entity]bool
	counted   bool                 // nothing has happened since that was worked out
	folding   bool                 // the board has yet to show all that was fetched
	asked     map[event.Entity]int // the Recent of each request under this list; a server may be holding entries back
	requested time.Time            // when the last batch was
	fetching  bool                 // a batch is on its way
	settled   bool                 // there is nothing more to ask for under this list
	losses    losses
	overtaken overtaken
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
		a.behind.ours = map[event.Entity]bool{}
		list, _ := a.files().List()
		for _, line := range list.Lines {
			if chartcache.Needs(a.board.Ward, line) {
				a.behind.ours[line.Entity] = true
			}
		}
	}
	return a.behind.ours
}

// needed is the charts that the ward's screens rest on: by the server's list, or by the phone's own board.
func (a *App) needed() map[event.Entity]bool {
	needed := maps.Clone(a.listedHere())
	for entity, l := range a.board.Lines {
		if l.Patient != nil && !l.Patient.InCare() {
			continue
		}
		needed[entity] = true
		for _, chain := range slices.Concat(l.chains(), l.Given) {
			needed[chain] = true
		}
	}
	return needed
}

// lagging gives the needed charts that are behind.
func (a *App) lagging() map[event.Entity]bool {
	b := &a.behind
	if !b.counted {
		b.charts = a.needed()
		maps.DeleteFunc(b.charts, func(entity event.Entity, _ bool) bool {
			return !a.files().Behind(entity) && !a.files().Card(entity).Owed
		})
		b.counted = true
	}
	b.folding = len(b.charts) > 0 || !a.listed.fresh() || a.board.overdue() || b.folding && len(a.board.stale) > 0
	return b.charts
}

// catchUp completes the charts that are behind: from the server, a batch at a time, or failing that from whatever
// this phone holds.
func (a *App) catchUp(engine phone.Status) {
	if !serving(engine) {
		a.behind.fetching = false
		for entity := range a.lagging() {
			a.files().Reread(entity)
		}
		return
	}
	a.noticeLostBatch()
	a.noticeLosses(engine)
	if a.behind.settled || a.listed.adopted.IsZero() || a.behind.fetching || len(a.board.stale) > 0 {
		return
	}
	requests := a.nextRequests()
	a.behind.settled = len(requests) == 0
	a.behind.fetching = len(requests) > 0
	if a.behind.fetching {
		a.behind.requested = time.Now()
		a.host.Do(func(p *phone.Phone, _ clock.Now) { p.Ask(&wire.AskCharts{Charts: requests}) })
	}
}

// noticeLostBatch stops waiting for a batch that was asked for on an earlier link. The engine has an answer a moment
// before the app does, so it is given until the next sync.
func (a *App) noticeLostBatch() {
	if a.behind.fetching && since(a.behind.requested) > syncEvery {
		a.host.Do(func(p *phone.Phone, _ clock.Now) { _, a.behind.fetching = p.Awaiting() })
	}
}

// nextRequests puts the ward's own charts first. Other wards' follow, in brief, as far as there is room.
func (a *App) nextRequests() (requests []wire.AskChart) {
	files := a.files()
	list, _ := files.List()
	request := func(entity event.Entity, recent int) {
		last, asked := a.behind.asked[entity]
		again := asked && last >= recent || slices.ContainsFunc(requests, func(r wire.AskChart) bool { return r.Entity == entity })
		if !again && len(requests) < wire.MaxChartsAsked {
			requests = append(requests, wire.AskChart{Entity: entity, Have: files.Have(entity), Recent: recent})
		}
	}
	for _, entity := range slices.SortedFunc(maps.Keys(a.lagging()), func(a, b event.Entity) int { return cmp.Compare(a.Key, b.Key) }) {
		if a.behind.ours[entity] || files.Card(entity).Owed {
			request(entity, files.Recent())
		} else {
			request(entity, 0) // the patient has most likely left this ward, and that is enough to show it
		}
	}
	for _, entity := range slices.Concat(a.open.entities, a.open.related) {
		if files.Behind(entity) && !a.lagging()[entity] {
			request(entity, files.Recent())
		}
	}
	for _, chain := range slices.Concat(a.inDoubtOfLoss(), a.inDoubtOfOrder()) {
		request(chain, files.Recent())
	}
	if len(requests) > 0 {
		return requests
	}
	for _, l := range a.board.Lines { // patients who have left, and whose alerts are in the inbox
		for _, chain := range slices.Concat(l.chains(), l.Given) {
			if card := files.Card(chain); card.Depth == chartcache.Full && (card.Owed || files.Behind(chain)) {
				request(chain, files.Recent())
			}
		}
		for _, chain := range l.patientChains() { // a merge there would end a unit's alert
			if files.Behind(chain) {
				request(chain, 0)
			}
		}
	}
	if len(requests) > 0 || files.Crowded() {
		return requests
	}
	for _, line := range list.Lines {
		if files.Card(line.Entity).Depth != chartcache.Unfollowed && files.Behind(line.Entity) {
			request(line.Entity, 0)
		}
	}
	return requests
}

// takeChart files the server's answer about one chart.
func (a *App) takeChart(chart phone.Chart) {
	a.files().FileChart(chart, now())
	if a.behind.asked == nil {
		a.behind.asked = map[event.Entity]int{}
	}
	a.behind.asked[chart.Entity] = max(a.behind.asked[chart.Entity], chart.Recent)
	a.behind.losses.noteAnswer(chart.Entity)
	a.behind.overtaken.noteAnswer(chart)
	a.behind.settled = false
	a.behind.fetching = a.behind.fetching && !chart.Batched
	a.saving.unsaved = true
	if a.saving.fetched += len(chart.Entries); a.saving.fetched < manyFetched {
		a.files().StoreFetched(chart)
	}
	if asked := a.answers[chart.Entity]; asked != nil && chart.Recent > 0 {
		asked.standing = chart.Standing
		asked.mayLack, asked.unsent, asked.unsentThen = chart.MayLack, chart.Unsent, a.listed.unsent
		asked.heard, asked.through = time.Now(), chart.Through
	}
}
