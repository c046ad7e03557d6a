package app

import (
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/flowsheet"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/model/silence"
	"lifeboat/internal/service/referral"
)

// A Query names a chart, and how many of its latest records to give.
type Query struct {
	Key   string `json:"key"`
	Lines int    `json:"lines"`
	// Tentative says that the answer may never reach the screen. If it does, the screen says so: see noteShown.
	Tentative bool `json:"tentative"`

	onPaper bool // see record.Doubt.CautionsOnly
}

// A Page is what a patient's chart and a unit's have in common, beyond what the fold gives.
type Page struct {
	Drawing  Drawing                  `json:"drawing"`
	Lacks    phrase.Phrase            `json:"lacks"`    // one plain sentence
	Complete bool                     `json:"complete"` // that sentence is no caution
	Earlier  int                      `json:"earlier"`  // how many records are left out
	States   map[event.ID]event.State `json:"states"`   // of this phone's own writes, and of colleagues' that have no stamp
	At       map[event.ID]int64       `json:"at"`       // when care was given, where that is not when it was written
	// Signed has each record's signature.
	Signed map[event.ID]phrase.Phrase `json:"signed"`

	namesSilent bool // its sentence names a silent phone, though it may be no caution
}

// A Chart is a patient's screen. Its orders are the current ones.
type Chart struct {
	clinic.Patient
	Page
	Photos []Photo      `json:"photos"`
	Tasks  []tasks.Task `json:"tasks"`
	Items  []Item       `json:"items"`
	// Labs are the records that have the latest result of some test, in order of care.
	Labs   []Dated     `json:"labs"`
	Fluids *DaysFluids `json:"fluids,omitempty"`
	// TakenOut is the packs and tourniquets that have been removed in this stay. An operation's note still says that it left them in.
	TakenOut []Dated `json:"taken_out,omitempty"`
	// Received is the referral that the patient came with.
	Received *referral.Received `json:"received,omitempty"`
	// RepeatMin is the interval that was given with the last vital signs, in minutes.
	RepeatMin float64 `json:"repeat_min,omitempty"`
	// Unheard is the phones that may have given a dose unseen.
	Unheard []Unheard `json:"unheard,omitempty"`
}

// A UnitChart is a blood unit's screen.
type UnitChart struct {
	Bag
	Page
}

var onlyReferralLacks = phrase.Say("lacks.referral")

func (a *App) chart(q Query) Chart {
	a.fileIfJustStarted()
	if a.open.patient == nil || a.open.key != q.Key {
		p, _ := a.site().Patient(q.Key) // reading the chart cache cannot fail
		a.open.take(q.Key, p.Chains, p.Timeline)
		a.open.patient, a.open.flags = p, a.flagTest(p)
		a.noticeOvertaken(p.Chains)
		a.subscribe()
	}
	a.fetch(a.open.entities)
	chart := a.trim(*a.open.patient, q)
	chart.Drawing = a.draw(q)
	return chart
}

func (a *App) trim(p clinic.Patient, q Query) Chart {
	taken, received := photos(p.Timeline), referral.ReceivedBy(&p)
	items, awaited := itemsOf(&p), p.AwaitedResults()
	doubt := p.Narrowed(a.doubtOfDoses(p.Chains))
	mayHoldMore := p.MayHoldMore(p.Timeline, doubt.Silences)
	page := a.page(p.Chains, &p.Timeline, p.Alerts, q)
	if p.Records == 0 && page.Complete {
		page.Lacks = phrase.Say("lacks.noRecord")
		page.Complete = false
	}
	if page.Complete && received != nil && !received.Complete {
		page.Lacks = onlyReferralLacks
	}
	p.Doubt(doubt)
	if serving(a.host.Status()) { // with no server, its sentence names them already
		if p.AwaitsPhone() {
			a.noteSilences(&page, doubt.Silences, true)
		} else {
			isRecent := func(s silence.Silence) bool { return doubt.Now-s.Knew < record.DoseMatters.Milliseconds() }
			a.noteSilences(&page, mayHoldMore, slices.ContainsFunc(mayHoldMore, isRecent))
			doubt.Silences = nil
		}
	}
	p.Orders = slices.DeleteFunc(p.Orders, func(o drugs.Order) bool { return !o.Current(a.siteNow()) })
	p.Doses = nil
	p.Transfusions = nil
	if p.Vitals != nil {
		page.noteTime(p.Vitals)
	}
	chart := Chart{Patient: p, Page: page, Photos: taken, Received: received, Tasks: a.tasksOf(p.Summary), RepeatMin: p.Open.ShortestInterval().Minutes()}
	chart.Items, chart.Fluids = items, daysFluids(&p, a.siteNow())
	chart.Labs = a.dated(flowsheet.LatestResults(append(awaited, p.LastStay.Records...))...)
	chart.TakenOut = a.dated(tasks.Removals(p.LastStay.Records)...)
	chart.Unheard = unheardOf(doubt.Silences)
	return chart
}

// noteSilences names silent phones in place of a chart's word that nothing is missing. That is a caution only while a dose
// on one of them would matter, or one flat battery would mark a ward's charts for days.
func (a *App) noteSilences(page *Page, silences []silence.Silence, caution bool) {
	if len(silences) == 0 {
		return
	}
	if page.Complete {
		ofReferral := phrase.When(page.Lacks == onlyReferralLacks, phrase.Say("lacks.referralToo"))
		page.Lacks, page.Complete = phrase.Join(" ", ofReferral, someUnheard), !caution
	}
	page.Lacks, page.namesSilent = phrase.Join(" ", page.Lacks, a.nameUnheard(silences)), true
}

func (a *App) unitChart(q Query) UnitChart {
	u, _ := a.site().Blood().Unit(q.Key)
	a.open.take(q.Key, u.Chains, u.Timeline)
	a.open.related = append(a.open.related, u.PatientChains...)
	for _, other := range u.OtherLabels() {
		a.open.related = append(a.open.related, a.files().Kin(other)...)
	}
	a.fetch(a.open.entities)
	page := a.page(a.open.entities, &u.Timeline, u.Alerts, q)
	if len(u.Patients) > 1 && slices.ContainsFunc(u.PatientChains, a.files().Behind) {
		page.Lacks = bandsUnchecked + " " + page.Lacks
		page.Complete = false
	}
	page.Drawing = a.draw(q)
	return UnitChart{Bag: a.bag(u), Page: page}
}

// handover gives the chart of everyone on the board, without the records.
func (a *App) handover() []Chart {
	charts := []Chart{}
	site := a.site()
	for _, s := range a.wardBoard() {
		p, _ := site.Patient(s.Key)
		charts = append(charts, a.trim(*p, Query{onPaper: true}))
	}
	return charts
}

// page judges a whole timeline, and then cuts it to its last lines.
func (a *App) page(entities []event.Entity, timeline *[]*record.Record, alerts []record.Alert, q Query) Page {
	page := Page{Earlier: max(len(*timeline)-max(q.Lines, 0), 0), States: map[event.ID]event.State{}, At: map[event.ID]int64{}}
	page.Signed = map[event.ID]phrase.Phrase{}
	doubt := record.Doubt{UncheckedUntil: record.UncheckedUntil(alerts), CutReferral: record.HasCutReferral(alerts), CautionsOnly: q.onPaper}
	page.Lacks, page.Complete = a.lacks(entities, *timeline, doubt)
	engine := a.host.Status()
	self := engine.Self.Phone
	labels := a.labels(engine)
	for _, r := range (*timeline)[:page.Earlier] { // a printed chart counts these too
		if state := labels.of(r.ID); state != "" {
			page.States[r.ID] = state
		}
	}
	*timeline = a.site().Describe((*timeline)[page.Earlier:])
	for _, r := range *timeline {
		page.noteTime(r)
		page.Signed[r.ID] = r.Signature()
		state := labels.of(r.ID)
		switch {
		case state != "":
		case r.Position.Seq == 0 && !r.Missing && a.files().IsPost(r.ID, self):
			state = posted
		case r.ID.Phone == self && a.saved(r.ID, r.Position):
			state = event.Safe
		}
		if state = labels.withPicture(state, pictureOf(r)); state != "" {
			page.States[r.ID] = state
		}
	}
	return page
}

func (p Page) noteTime(r *record.Record) {
	if at := r.At(); at != r.Time {
		p.At[r.ID] = at
	}
}
