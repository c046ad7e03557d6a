package app

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/model/silence"
)

// This file builds the one doubt by which the board, the chart, its paper and its forms say whether a dose is due.

var (
	stillCatchingUp = phrase.Say("lacks.catchingUp")
	someUnheard     = phrase.Say("lacks.someUnheard")
	notAllPosts     = phrase.Say("lacks.notAllPosts")
)

// doubtOfDoses says whether a colleague may have recorded a dose on a chart without this phone's knowing.
func (a *App) doubtOfDoses(chains []event.Entity) record.Doubt {
	engine := a.host.Status()
	doubt := record.Doubt{Silences: a.silences(engine), Now: a.siteNow(), Lead: a.clock(engine).Lead}
	gathering := func(chain event.Entity) bool { return a.mayLackCare(chain, engine) }
	if serving(engine) {
		// The list of a server that was rebuilding says nothing of silences.
		doubt.Rebuilding = a.assurance(engine).Term != engine.Term || slices.ContainsFunc(chains, gathering)
	} else {
		doubt.Offline = !a.inTouch() || a.unposted(chains, engine) != ""
		doubt.EarlierStay = slices.ContainsFunc(chains, func(chain event.Entity) bool { return a.mayLackRecentStay(chain, engine) })
	}
	return doubt
}

// mayLackRecentStay reports whether a patient who seems new may have left so lately that a dose of that stay still counts.
// Most phones have read none of the site's old history, but all that is recent. A stored run dates whatever came before it.
func (a *App) mayLackRecentStay(chain event.Entity, engine phone.Status) (may bool) {
	const recent = 12 * time.Hour
	unread := a.files().LastUncarded()
	if unread.Seq == 0 || !a.mayHavePast(chain, engine) {
		return false
	}
	longAgo := (a.siteNow() - recent.Milliseconds()) / 1000
	datesIt := func(it runstore.Item) bool { return it.Time < longAgo && !it.Span.Last().Before(unread) }
	a.host.Do(func(p *phone.Phone, _ clock.Now) { may = !slices.ContainsFunc(p.RunStore().Items(), datesIt) })
	return may
}

// drugsOnLine gives what a line of the board may say is due. While the phone catches up, a line may lack a dose that its chart has.
func (a *App) drugsOnLine(s clinic.Summary) drugs.Brief {
	doubt := a.doubtOfDoses(s.Chains)
	unfolded := func(chain event.Entity) bool { return a.board.stale[chain] && a.behind.mayLackFetched(chain) }
	doubt.Rebuilding = doubt.Rebuilding || slices.ContainsFunc(s.Chains, unfolded)
	return s.Doubted(doubt)
}

// unposted says why a chart may lack a record that no hub has given it, if it may. It is for a phone with no server.
func (a *App) unposted(chains []event.Entity, engine phone.Status) (why phrase.Phrase) {
	_, listedAt := a.files().List()
	// The list of a server that was still rebuilding comes with no assurance.
	assured := listedAt != 0 && listedAt == a.assurance(engine).AsOf
	if !assured || slices.ContainsFunc(chains, func(chain event.Entity) bool { return a.partialInCare(chain) || a.lacksNamed(chain) }) {
		why = notAllPosts
	}
	a.view(func(v *live.View) {
		for _, chain := range chains {
			for _, topic := range topics.Care(chain) {
				if v.CatchingUp(topic) {
					why = stillCatchingUp
				} else if !v.Covers(topic) {
					why = notAllPosts
				}
			}
		}
	})
	return cmp.Or(a.missedSaved(engine), why)
}

// lacksNamed reports whether another phone has named a record of a chart that this app has not got: one of the last that
// were saved, or one of its own.
func (a *App) lacksNamed(chain event.Entity) bool {
	if record.TypeOf(chain) == record.UnitType && a.lacksNamedOn(a.host.Status(), topics.Blood) {
		return true
	}
	var saved []wire.Outside
	var owed []event.ID
	a.view(func(v *live.View) {
		for _, topic := range topics.Care(chain) {
			saved = append(saved, v.Outside(topic)...)
		}
		owed = v.Owed(topics.Care(chain))
	})
	for _, o := range saved {
		if o.Topic != topics.Blood && !a.files().HasPassed(o.Position) {
			owed = append(owed, o.ID)
		}
	}
	return len(owed) > 0 && len(a.unfiled(owed, append([]event.Entity{chain}, a.files().Kin(chain)...))) > 0
}

// missedSaved says so if the server saved records after this app's last sync, which no hub can give it.
func (a *App) missedSaved(engine phone.Status) phrase.Phrase {
	var last, departure event.Position
	a.host.Do(func(p *phone.Phone, _ clock.Now) { departure = p.Roster().LastDeparture() })
	a.view(func(v *live.View) { last = v.Unposted() })
	if a.files().Reaches(last) && a.files().HasPassed(departure) && len(a.lateSaved()) == 0 {
		return ""
	}
	return a.lacksLastSaved(engine)
}

func (a *App) lacksLastSaved(engine phone.Status) phrase.Phrase {
	if asOf := a.asOf(engine); asOf != 0 {
		return phrase.Say("lacks.missedSaved", "time", record.Site(a.site()).Clock(asOf))
	}
	return notAllPosts
}

// liveCaveat takes the place of a chart's word that it is only as of the last server. It is empty if that word stands.
func (a *App) liveCaveat(chains []event.Entity, engine phone.Status) phrase.Phrase {
	if serving(engine) || !a.inTouch() {
		return ""
	}
	var silences []silence.Silence
	if who := a.summaryOnScreens(chains); who != nil {
		silences = who.Narrowed(record.Doubt{Silences: a.silences(engine)}).Silences
	}
	return phrase.Join(" ", cmp.Or(a.unposted(chains, engine), a.awaitedNotes(chains), phrase.Say("lacks.live")), phrase.When(a.apart(), someUnheard), a.nameUnheard(silences))
}

// liveBoardLacks is boardLacks for a phone that is in touch with a hub.
func (a *App) liveBoardLacks(engine phone.Status) phrase.Phrase {
	sentence := phrase.Say("board.live")
	a.view(func(v *live.View) {
		for _, topic := range []post.Topic{topics.Ward(a.board.Ward), topics.Patients, topics.Blood} { // the last to be caught up on
			if v.CatchingUp(topic) || v.Behind() {
				sentence = phrase.Say("board.catchingUp")
			} else if !v.Covers(topic) {
				sentence = phrase.Say("board.earlyOutage")
			}
		}
	})
	if a.apart() {
		sentence = withCaution(someUnheard, sentence)
	}
	if a.named.overdue.Seq != 0 {
		sentence = a.lacksLastSaved(engine)
	}
	return phrase.Join(" ", cmp.Or(a.missedSaved(engine), sentence), a.nameUnheardOfWard(engine))
}
