package app

import (
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
)

// A Query names a chart, and how many of its latest records to give.
type Query struct {
	Key   string `json:"key"`
	Lines int    `json:"lines"`
}

// A Page is what a patient's chart and a unit's have in common, beyond what the fold gives.
type Page struct {
	Lacks    string                   `json:"lacks"`    // one plain sentence
	Complete bool                     `json:"complete"` // that sentence is good news
	Earlier  int                      `json:"earlier"`  // how many records are left out
	States   map[event.ID]event.State `json:"states"`   // of this phone's own writes
}

// A Chart is a patient's screen. Its orders are the current ones.
type Chart struct {
	clinic.Patient
	Page
}

// A UnitChart is a blood unit's screen.
type UnitChart struct {
	clinic.Unit
	Page
}

// opened is the chart that was last shown.
type opened struct {
	entities []event.Entity
	shown    map[event.ID]bool
	news     []event.Event   // the last that were filed since, apart from the routine
	patient  *clinic.Patient // its fold, for as long as that stands
	key      string
}

// mostNews is how many records a form is told of at once.
const mostNews = 3

var routine = []string{clinic.KindVitals, clinic.KindNote, clinic.KindAcknowledge}

func (o *opened) touch(entity event.Entity, e *event.Entry) {
	if slices.Contains(o.entities, entity) {
		o.patient = nil
		if e.Body != nil && !o.shown[e.ID] && !slices.Contains(routine, e.Kind) {
			o.shown[e.ID], o.news = true, append(o.news[max(len(o.news)-mostNews+1, 0):], e.Event)
		}
	} else if entity.Type == clinic.UnitType && o.patient != nil && len(o.patient.Transfusions) > 0 {
		o.patient = nil
	}
}

func opening(entities []event.Entity, timeline []*clinic.Record) opened {
	o := opened{entities: entities, shown: make(map[event.ID]bool, len(timeline))}
	for _, r := range timeline {
		o.shown[r.ID] = !r.Missing
	}
	return o
}

func patients(keys []string) (entities []event.Entity) {
	for _, key := range keys {
		entities = append(entities, patient(key))
	}
	return entities
}

func (a *App) chart(q Query) Chart {
	if a.open.patient == nil || a.open.key != q.Key {
		p, _ := a.site().Patient(q.Key) // reading the cabinet cannot fail
		a.open = opening(patients(p.Keys), p.Timeline)
		a.open.patient, a.open.key = p, q.Key
	}
	a.fetch(a.open.entities)
	return a.trim(*a.open.patient, q.Lines)
}

func (a *App) trim(p clinic.Patient, lines int) Chart {
	page := a.page(patients(p.Keys), &p.Timeline, lines)
	p.Orders = slices.DeleteFunc(slices.Clone(p.Orders), func(o clinic.Order) bool { return o.DueAt == 0 })
	p.Doses, p.Transfusions = nil, nil
	return Chart{Patient: p, Page: page}
}

func (a *App) unitChart(q Query) UnitChart {
	u, _ := a.site().Unit(q.Key)
	a.open = opening([]event.Entity{unit(q.Key)}, u.Timeline)
	a.fetch(a.open.entities)
	page := a.page(a.open.entities, &u.Timeline, q.Lines)
	return UnitChart{Unit: *u, Page: page}
}

// handover gives the chart of everyone on the board, without the records.
func (a *App) handover() []Chart {
	charts, site := []Chart{}, a.site()
	for _, s := range a.wardBoard() {
		p, _ := site.Patient(s.Key)
		charts = append(charts, a.trim(*p, 0))
	}
	return charts
}

// page judges a whole timeline, and then cuts it to its last lines.
func (a *App) page(entities []event.Entity, timeline *[]*clinic.Record, lines int) Page {
	page := Page{Earlier: max(len(*timeline)-max(lines, 0), 0), States: map[event.ID]event.State{}}
	page.Lacks, page.Complete = a.lacks(entities, *timeline)
	*timeline = a.site().Describe((*timeline)[page.Earlier:])
	self := a.host.Status().Self.Phone
	for _, r := range *timeline {
		if r.ID.Phone == self {
			page.States[r.ID] = event.Safe // nothing else leaves the outbox
		}
	}
	for _, w := range a.outbox() {
		page.States[w.Event.ID] = w.State
	}
	return page
}

// news tells someone who is filling in a form of what others have written since the chart was shown to them.
// The engine will take it that they knew, so a second dose would otherwise raise no alert.
func (a *App) news(focus event.Entity) (lines []string) {
	if !slices.Contains(a.open.entities, focus) {
		return nil
	}
	site, self := a.site(), a.host.Status().Self.Phone
	for _, e := range a.open.news {
		if e.ID.Phone != self {
			lines = append(lines, clinic.NewRecord(&event.Entry{Event: e}).Describe()+" ("+site.Author(e.ID)+")")
		}
	}
	a.open.news = nil
	return lines
}
