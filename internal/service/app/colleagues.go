package app

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/model/silence"
	"lifeboat/internal/service/app/chartcache"
)

// This file says which colleagues' phones matter to the screens, and which of those are silent.

// mostNamed is how many phones a sentence names. The chart lists them all.
const mostNamed = 3

// colleagues is what a hub is asked about, beyond the board.
type colleagues struct {
	phones []event.PhoneID // as of the last subscription
	opened clinic.Summary  // the patient whose chart was last shown
	// These are what a form was last checked against.
	scope   Scope
	checked clinic.Summary
}

// An Unheard is a phone that may have recorded care which is not shown.
type Unheard struct {
	Name string `json:"name"`
	// Since is when it was last heard, in Unix milliseconds, or zero if that is not known.
	Since int64 `json:"since"`
}

// otherDevices gives those that may be recording care, apart from this one. The caller holds the engine.
func (a *App) otherDevices(p *phone.Phone, table *heard.Table, self roster.Member, listedAt int64) []roster.Member {
	return slices.DeleteFunc(slices.Clone(p.Roster().Members()), func(m roster.Member) bool {
		// Only a server can end a write-off, but a phone's new record shows that it is back. A post does not say which copy wrote it.
		outOfUse := m.WrittenOff && (m.Copied || m.Superseded || m.Retiring || a.lastPosts[m.Phone] <= listedAt)
		return m.Line == self.Line || m.Revoked || outOfUse || !table.MayWrite(m)
	})
}

// colleaguesOf gives the phones that could give some patients a dose, and those that serve any of some wards.
func (a *App) colleaguesOf(patients []*clinic.Summary, wards ...string) (phones []event.PhoneID) {
	self, siteNow := a.host.Status().Self, a.siteNow()
	_, listedAt := a.files().List()
	var ifSilent []silence.Silence
	a.host.Do(func(p *phone.Phone, now clock.Now) {
		table := p.Heard(now)
		for _, m := range a.otherDevices(p, table, self, listedAt) {
			for _, ward := range table.Wards(m) {
				ifSilent = append(ifSilent, silence.Silence{Phone: m.Phone, Ward: ward, Heard: table.HeardAt(m.Phone, siteNow)})
			}
		}
	})
	concerns := clinic.ConcernsAny(patients)
	for _, s := range ifSilent {
		if slices.ContainsFunc(wards, func(ward string) bool { return servesWard(s, ward) }) || concerns(s) {
			phones = append(phones, s.Phone)
		}
	}
	slices.Sort(phones)
	return slices.Compact(phones)
}

// servesWard takes no ward to mean all of them, for a phone and for a board.
func servesWard(s silence.Silence, ward string) bool {
	return s.Ward == "" || ward == "" || stays.SameWard(s.Ward, ward)
}

// patientsOnScreens gives those on the board, and those of the open chart and of the last form.
func (a *App) patientsOnScreens() (patients []*clinic.Summary) {
	if a.open.patient != nil {
		a.colleagues.opened = a.open.patient.Summary
	}
	for _, s := range []*clinic.Summary{&a.colleagues.opened, &a.colleagues.checked} {
		if len(s.Chains) > 0 {
			patients = append(patients, s)
		}
	}
	for _, l := range a.board.Lines {
		if l.Patient != nil && l.Patient.OnBoard() {
			patients = append(patients, l.Patient)
		}
	}
	return patients
}

// summaryOnScreens gives the patient of a chart, if that is one of theirs.
func (a *App) summaryOnScreens(chains []event.Entity) *clinic.Summary {
	for _, s := range a.patientsOnScreens() {
		if len(chains) > 0 && slices.Contains(s.Chains, chains[0]) {
			return s
		}
	}
	return nil
}

// silences gives the phones that may hold a dose which this app lacks. A server works them out from its table, and sends
// them with its list of charts, so that they hold for what that list names. With no server, the app goes by its own table.
func (a *App) silences(engine phone.Status) []silence.Silence {
	served := serving(engine)
	all := slices.DeleteFunc(slices.Clone(a.assurance(engine).Silences), func(s silence.Silence) bool {
		return s.Phone != 0 && (!served || s.Phone == engine.Self.Phone && !engine.Self.Copied)
	})
	if served || a.chartCache == nil {
		return all
	}
	siteNow := a.siteNow()
	_, listedAt := a.files().List()
	var silent []silence.Silence
	a.host.Do(func(p *phone.Phone, now clock.Now) {
		view, table := p.Mesh().ViewAt(now), p.Heard(now)
		if !view.InTouch() { // every dose is then in doubt, and nobody in particular is missed
			return
		}
		watched := slices.DeleteFunc(a.otherDevices(p, table, engine.Self, listedAt), func(m roster.Member) bool {
			_, found := slices.BinarySearch(a.colleagues.phones, m.Phone)
			return !found
		})
		silent = table.Silences(watched, hubReader{view, table, a.chartCache}, view.LatestTime(siteNow))
	})
	for i := range silent {
		silent[i].Heard = cmp.Or(silent[i].Heard, a.asOf(engine)) // if no hub knows, the last list is the last word
	}
	return append(silent, all...)
}

// recallSilences tells the engine whom the last server named. It follows each change of the assurance, and each start.
func (a *App) recallSilences() {
	if a.host == nil {
		return
	}
	assurance := a.chartCache.Assurance()
	a.host.Do(func(p *phone.Phone, now clock.Now) { p.RecallSilences(now, assurance.Term, assurance.Silences) })
}

// A hubReader is an app with no server. It has a phone's saved writes from the last one, and the rest from its hub.
type hubReader struct {
	view  *live.View
	table *heard.Table
	files *chartcache.Cache
}

func (r hubReader) InTouch(m roster.Member) bool {
	h, ok := r.view.Heard(m.Phone)
	return ok && h.Ago <= live.InTouchFor && r.files.Reaches(h.Unposted) && !r.table.HasTwin(m) // a hub cannot tell twins apart
}

func (r hubReader) Has(row post.Row) bool {
	saved := row.Saved
	if h, ok := r.view.Heard(row.Phone); ok && h.Row >= row.Number { // it has posted the last of those
		saved = h.Unposted
	}
	return r.view.Has(row) && r.files.Reaches(saved)
}

// unheardOf gives those of some silences that name a phone.
func unheardOf(silences []silence.Silence) (unheard []Unheard) {
	for _, s := range silences {
		if u := (Unheard{Name: s.Name, Since: s.Heard}); u.Name != "" && !slices.Contains(unheard, u) {
			unheard = append(unheard, u)
		}
	}
	return unheard
}

// nameUnheard gives a sentence that names the first few of some silent phones, or nothing if there are none.
func (a *App) nameUnheard(silences []silence.Silence) phrase.Phrase {
	unheard := unheardOf(silences)
	if len(unheard) == 0 {
		return ""
	}
	var parts []phrase.Phrase
	site := a.site()
	for _, u := range record.Head(unheard, mostNamed) {
		if u.Since == 0 {
			parts = append(parts, phrase.Plain(u.Name))
		} else {
			parts = append(parts, phrase.Say("lacks.phoneSince", "phone", u.Name, "time", record.Site(site).Clock(u.Since)))
		}
	}
	if more := len(unheard) - mostNamed; more > 0 {
		parts = append(parts, phrase.Say("lacks.morePhones", "count", more))
	}
	return phrase.Say("lacks.noWord", "phones", phrase.List(phrase.Comma, parts))
}

func (a *App) nameUnheardOfWard(engine phone.Status) phrase.Phrase {
	return a.nameUnheard(slices.DeleteFunc(a.silences(engine), func(s silence.Silence) bool { return !servesWard(s, a.board.Ward) }))
}
