package app

import (
	"slices"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/silence"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/app/chartcache"
)

// listHolds is how long after asking for a list the phone may still say that its board is current.
const listHolds = 20 * time.Second

// earlyListEvery leaves the air to a rebuild. Each list has news follow it, and posts show care meanwhile.
const earlyListEvery = 2 * syncEvery

// A list of fewer lines than this is not worth lending to a new server.
const worthLending = 128

// listed is the app's dealings with the server's list of charts in use.
type listed struct {
	asked   time.Time
	first   time.Time  // when the first list of this term came
	newest  *heardList // the last to come; the next is asked for as changes to it
	adopted time.Time  // when the chart cache's list was asked for; zero if that was on another link
	early   *heardList // that list, if it is an early one
	unsent  uint64     // as in the last wire.List
	// ordinary is the last list that was not early, while newer ones are. See wire.AskList.
	ordinary *census.List
}

type heardList struct {
	*census.List
	asOf     int64
	standing string
	asked    time.Time // or later, by as long as the server took to make it
	silences []silence.Silence
	taken    bool // the chart cache has gone by it
}

// since goes by the wall clock, since the other stands still while a phone sleeps.
func since(t time.Time) time.Duration { return time.Since(t.Round(0)).Abs() }

// fresh reports whether the chart cache's list is recent enough to vouch for the screens.
func (l *listed) fresh() bool { return since(l.adopted) < listHolds }

// askForList asks for changes to the list, unless it has asked within a period or is still waiting.
func (a *App) askForList(period time.Duration) {
	if since(a.listed.asked) < period {
		return
	}
	a.sendListRequest(a.listRequest())
}

// askAfterDoubts asks again soon, and then less and less often, while an early list puts some of the ward's doses in doubt.
// Most silent phones were only slow to hand over to the new server, and most charts that are not ready await only the directory.
func (a *App) askAfterDoubts() {
	const soonest = time.Second
	l := &a.listed
	if l.early == nil || l.newest == nil || since(l.first) < soonest {
		return
	}
	if len(l.newest.silences) > 0 || a.awaitsPatient(l.newest.List) {
		a.askForList(max(soonest, since(l.first)/2))
	}
}

// awaitsPatient reports whether a list says that the chart of one of the ward's patients is still being gathered.
func (a *App) awaitsPatient(list *census.List) bool {
	for line := range list.Gathering() {
		if record.TypeOf(line.Entity) == record.PatientType && line.NeededBy(a.board.Ward) {
			return true
		}
	}
	return false
}

func (a *App) listRequest() *wire.AskList {
	have := a.newestList()
	ask := &wire.AskList{Have: have.Header.Edition, Fresh: !a.listed.fresh(), News: a.following()}
	ask.Offers = ask.Have.Term != a.host.Status().Term && len(have.Lines) >= worthLending
	if a.listed.newest != nil {
		ask.Silences = wire.SumOfSilences(a.listed.newest.silences)
	}
	if have.Early() && a.listed.ordinary != nil {
		ask.Ordinary = a.listed.ordinary.Header.Edition
	}
	return ask
}

func (a *App) lendList() {
	ask := a.listRequest()
	ask.Lend(a.newestList())
	a.sendListRequest(ask)
}

func (a *App) sendListRequest(ask *wire.AskList) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) {
		if awaited, _ := p.Awaiting(); !awaited {
			a.listed.asked = time.Now()
			p.Ask(ask)
		}
	})
}

func (a *App) newestList() *census.List {
	if a.listed.newest != nil {
		return a.listed.newest.List
	}
	list, _ := a.files().List()
	return list
}

// takeList acts on the server's answer, if one has come.
func (a *App) takeList() {
	var answer *wire.List
	a.host.Do(func(p *phone.Phone, _ clock.Now) { answer = p.TakeList() })
	if answer == nil {
		return
	}
	if answer.Borrows {
		a.lendList()
	} else if heard := a.readList(answer); heard != nil {
		a.hearList(heard)
		if answer.News != nil {
			a.takeNews(answer.News, heard.List)
		}
	}
}

// hearList has the chart cache go by the last list but one, until the entries that the last names are here. So a busy chart
// is not called behind, and fetched, at every turn.
func (a *App) hearList(heard *heardList) {
	if !heard.Early() {
		a.listed.ordinary = nil
	} else if had := a.newestList(); !had.Early() {
		a.listed.ordinary = had
	}
	last := a.listed.newest
	if a.listed.newest = heard; a.listed.first.IsZero() {
		a.listed.first = time.Now()
	}
	a.wardNews.noteList(heard.List, a.files().Listed())
	if last != nil && !a.listed.adopted.IsZero() && since(last.asked) < listHolds {
		a.adoptList(last)
	} else {
		a.adoptList(heard)
	}
}

// adoptIfCaughtUp goes by the last list, once the ward has all the care that it names, or the one before vouches for nothing.
func (a *App) adoptIfCaughtUp() {
	last := a.listed.newest
	if !a.listed.adopted.IsZero() && !last.asked.IsZero() && (!a.wardNews.lacksCare(last.Header.Held) || !a.listed.fresh()) {
		a.adoptList(last)
	}
}

func (a *App) adoptList(adopted *heardList) {
	if adopted.taken {
		return
	}
	adopted.taken = true
	old, listedAt := a.files().List()
	if listedAt == 0 { // without a stored list, a phone that restarts cannot tell an unused wristband
		a.saving.saved = time.Time{}
	}
	a.files().Adopt(adopted.List, adopted.asOf, a.host.Status().Self.Ward, now())
	a.refoldNewlyListed(old, adopted.List)
	if a.listed.early = nil; adopted.Early() {
		a.listed.early = adopted
	} else if adopted.standing != rebuilding {
		a.saving.unsaved = a.saving.unsaved || !slices.Equal(a.files().Assurance().Silences, adopted.silences)
		a.files().Assure(chartcache.Assurance{
			AsOf: adopted.asOf, Standing: adopted.standing, Term: adopted.Header.Edition.Term, Silences: adopted.silences,
		})
		a.recallSilences()
		a.forgetAnswersOfRebuild(adopted.asked)
	}
	a.listed.adopted = adopted.asked
	for entity := range a.board.Lines {
		a.dropIfFinished(entity)
	}
	a.behind.listChanged()
	a.saving.unsaved = a.saving.unsaved || old != adopted.List || since(a.saving.saved) > phone.DefaultSyncPeriod
	a.version++
}

// forgetAnswersOfRebuild drops the server's word that a chart was still being gathered, once a later list shows that to be over.
// Only an open chart is asked for again, so the word would otherwise keep the chart's line on the board in doubt.
func (a *App) forgetAnswersOfRebuild(listAsked time.Time) {
	for _, said := range a.answers {
		if said.standing == rebuilding && said.heard.Before(listAsked) {
			said.standing = ""
		}
	}
}

// readList gives nil for changes that do not lead to a signed list, and has the whole list asked for next.
func (a *App) readList(answer *wire.List) *heardList {
	a.listed.unsent = answer.Unsent
	heard := &heardList{List: a.newestList(), asOf: answer.AsOf, standing: answer.Standing, asked: a.listed.asked, silences: answer.Silences}
	heard.asked = heard.asked.Add(min(time.Duration(answer.Waited)*time.Millisecond, since(heard.asked)))
	if answer.SameSilences && a.listed.newest != nil {
		heard.silences = a.listed.newest.silences
	}
	if len(answer.Packed) == 0 {
		return heard
	}
	changes, err := answer.Changes()
	if err == nil {
		if ordinary := a.listed.ordinary; ordinary != nil && ordinary.Header.Edition == changes.From {
			heard.List = ordinary
		}
		var server trust.Key
		a.host.Do(func(p *phone.Phone, _ clock.Now) { server, _ = p.Roster().ServerOf(changes.Header.Edition.Term) })
		heard.List, err = heard.Apply(changes, server)
	}
	if err != nil {
		a.listed.newest, a.listed.ordinary = &heardList{List: &census.List{}}, nil
		return nil
	}
	return heard
}

// assurance is the last word on how current this phone's charts are. It comes with the list or, until there is one, with
// the last sync. A server that is rebuilding gives none, since it may lack records of any age. But its early list
// says who is silent, for as long as that server is there.
func (a *App) assurance(engine phone.Status) chartcache.Assurance {
	assurance := a.lastAssurance(engine)
	if early := a.listed.early; early != nil && early.Header.Edition.Term == engine.Term && serving(engine) {
		assurance.Term, assurance.Silences = engine.Term, early.silences
	}
	return assurance
}

func (a *App) lastAssurance(engine phone.Status) chartcache.Assurance {
	switch {
	case a.chartCache != nil && a.chartCache.Assurance().AsOf != 0:
		return a.chartCache.Assurance()
	case engine.Standing == rebuilding:
		return chartcache.Assurance{Standing: rebuilding}
	}
	return chartcache.Assurance{AsOf: engine.AsOf, Standing: engine.Standing}
}
