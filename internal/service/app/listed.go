package app

import (
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/silence"
	"lifeboat/internal/service/app/chartcache"
)

// listHolds is how long after asking for a list the phone may still say that its board is current.
const listHolds = 20 * time.Second

// listed is the app's dealings with the server's list of charts in use.
type listed struct {
	asked   time.Time
	newest  *heardList // the last to come; the next is asked for as changes to it
	adopted time.Time  // when the chart cache's list was asked for; zero if that was on another link
	unsent  uint64     // as in the last wire.List
}

type heardList struct {
	*census.List
	asOf     int64
	standing string
	asked    time.Time
	silences []silence.Silence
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
	have := a.newestList().Header.Edition
	a.host.Do(func(p *phone.Phone, _ clock.Now) {
		if awaited, _ := p.Awaiting(); !awaited {
			a.listed.asked = time.Now()
			p.Ask(&wire.AskList{Have: have, Fresh: !a.listed.fresh()})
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

// takeList acts on the server's answer, if one has come. While lists keep coming the chart cache goes by the last but one.
// A sync has had time to bring what that names, so a busy chart is not called behind, and fetched, at every turn.
func (a *App) takeList() {
	var heard *heardList
	a.host.Do(func(p *phone.Phone, _ clock.Now) {
		if answer := p.TakeList(); answer != nil {
			heard = a.readList(p, answer)
		}
	})
	if heard == nil {
		return
	}
	adopted := heard
	if last := a.listed.newest; last != nil && !a.listed.adopted.IsZero() && since(last.asked) < listHolds/2 {
		adopted = last
	}
	old, listedAt := a.files().List()
	if listedAt == 0 { // without a stored list, a phone that restarts cannot tell an unused wristband
		a.saving.saved = time.Time{}
	}
	a.files().Adopt(adopted.List, adopted.asOf, a.host.Status().Self.Ward, now())
	a.refoldNewlyListed(old, adopted.List)
	if adopted.standing != rebuilding {
		a.files().Assure(chartcache.Assurance{
			AsOf: adopted.asOf, Standing: adopted.standing, Term: adopted.Header.Edition.Term, Silences: adopted.silences,
		})
	}
	a.listed.newest = heard
	a.listed.adopted = adopted.asked
	for entity := range a.board.Lines {
		a.dropIfFinished(entity)
	}
	a.behind.listChanged()
	a.saving.unsaved = a.saving.unsaved || old != adopted.List || since(a.saving.saved) > phone.DefaultSyncPeriod
	a.version++
}

// readList gives nil for changes that do not lead to a signed list, and has the whole list asked for next.
func (a *App) readList(p *phone.Phone, answer *wire.List) *heardList {
	a.listed.unsent = answer.Unsent
	heard := &heardList{List: a.newestList(), asOf: answer.AsOf, standing: answer.Standing, asked: a.listed.asked, silences: answer.Silences}
	if len(answer.Packed) == 0 {
		return heard
	}
	changes, err := answer.Changes()
	if err == nil {
		server, _ := p.Roster().ServerOf(changes.Header.Edition.Term)
		heard.List, err = heard.Apply(changes, server)
	}
	if err != nil {
		a.listed.newest = &heardList{List: &census.List{}}
		return nil
	}
	return heard
}

// assurance is the last word on how current this phone's charts are. It comes with the list or, until there is one, with
// the last sync. A server that is rebuilding gives none, since it may lack records of any age.
func (a *App) assurance(engine phone.Status) chartcache.Assurance {
	switch {
	case a.chartCache != nil && a.chartCache.Assurance().AsOf != 0:
		return a.chartCache.Assurance()
	case engine.Standing == rebuilding:
		return chartcache.Assurance{Standing: rebuilding}
	}
	return chartcache.Assurance{AsOf: engine.AsOf, Standing: engine.Standing}
}
