package app

import (
	"cmp"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/surge"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/app/chartcache"
)

// otherWardsKept is how long after the overview was last drawn its summaries go on being folded.
const otherWardsKept = 30 * time.Second

// otherWards has the summaries of the patients in care who are not on this phone's board. Only the overview reads them,
// so they are folded only while it is in use, and are not stored.
type otherWards struct {
	folded map[event.Entity]*clinic.Summary
	stale  map[event.Entity]time.Time // since when
	wanted time.Time

	bedTable string
	beds     surge.Wards // as that was read
}

// touch notes that a chart has changed.
func (o *otherWards) touch(entity event.Entity) {
	if o.folded[entity] != nil {
		for _, chain := range append([]event.Entity{entity}, o.folded[entity].Chains...) {
			o.stale[chain] = cmp.Or(o.stale[chain], time.Now())
		}
	}
}

// awaitsFold reports whether a chart has changed since its summary was folded, and will be folded again.
func (o *otherWards) awaitsFold(entity event.Entity) bool {
	return o.busy() && !o.stale[entity].IsZero()
}

// busy reports whether any summary is wanted and not yet folded.
func (o *otherWards) busy() bool { return len(o.stale) > 0 && time.Since(o.wanted) < otherWardsKept }

func (a *App) foldOtherWards(until time.Time) {
	if !a.others.busy() {
		return
	}
	site := a.site()
	for entity := range a.others.stale {
		sum, _ := site.Summary(entity.Key) // reading the chart cache cannot fail
		if a.files().Card(entity).Depth != chartcache.Full {
			sum.Flag = nil // the phone has none of their vital signs, or only old ones
		}
		a.others.folded[entity] = &sum
		delete(a.others.stale, entity)
		if time.Now().After(until) {
			break
		}
	}
	if len(a.others.stale) == 0 { // drawing the overview after each stint would take longer than the folds
		a.version++
	}
}

// An Overview is the whole site, as far as this phone knows it. Its queues are cut to the length that was asked for.
type Overview struct {
	surge.Overview
	AllWaiting int `json:"all_waiting"`
	AllTheatre int `json:"all_theatre"`
	// Uncounted is how many charts in use this phone has not yet read, or is behind on. Their beds may seem free.
	Uncounted int `json:"uncounted"`
}

func (a *App) overview(rows int) Overview {
	patients, uncounted := a.patientsInCare()
	o := Overview{Overview: surge.Survey(patients, a.beds(), a.siteNow()), Uncounted: uncounted}
	o.AllWaiting, o.AllTheatre = len(o.Waiting), len(o.Theatre)
	o.Waiting, o.Theatre = record.Head(o.Waiting, max(rows, 0)), record.Head(o.Theatre, max(rows, 0))
	return o
}

// patientsInCare gives those of every ward, and has the charts of any that are not yet known folded.
func (a *App) patientsInCare() (patients []*clinic.Summary, uncounted int) {
	counted := map[string]bool{}
	count := func(sum *clinic.Summary) {
		if sum == nil || !sum.OnBoard() {
			return
		}
		if key := record.KeyOf(sum.Key); !counted[key] {
			counted[key] = true
			patients = append(patients, sum)
		}
	}
	for _, l := range a.board.Lines {
		count(l.Patient)
	}
	last := a.others
	a.others.folded = make(map[event.Entity]*clinic.Summary, len(last.folded))
	a.others.stale = map[event.Entity]time.Time{}
	a.others.wanted = time.Now()
	for _, entity := range a.files().PatientsInUse() {
		if a.board.shows(entity) {
			continue
		}
		sum := last.folded[entity]
		a.others.folded[entity] = sum
		changed, stale := last.stale[entity]
		if sum == nil || stale {
			a.others.stale[entity] = changed
		}
		if sum == nil || stale && since(changed) > foldWithin || a.files().Behind(entity) {
			uncounted++
		}
		count(sum)
	}
	if uncounted > 0 && serving(a.host.Status()) { // the round of summaries may be a minute away
		followed := func(line census.Line) bool { return a.files().Card(line.Entity).Depth != chartcache.Unfollowed }
		a.fetchLacking(a.lackingPatients(followed), false)
	}
	return patients, uncounted
}
