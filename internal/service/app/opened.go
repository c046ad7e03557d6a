package app

import (
	"maps"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// opened is the chart that was last shown.
type opened struct {
	entities    []event.Entity
	related     []event.Entity // the units that a patient was given, or the patients that a unit went to
	shown       map[event.ID]bool
	news        []event.Entry   // the last that were filed since, apart from the routine
	moreNews    bool            // there were others before those
	untold      []event.Span    // the positions of news that staff have been shown neither on the chart nor on a form
	untoldPosts []event.ID      // the same, of news that has no position
	patient     *clinic.Patient // its fold, for as long as that stands
	key         string
	heard       int // counts the news
	// flags reports whether some new vital signs would leave the patient flagged. It is nil for a unit.
	flags func(*record.Record) bool
}

// A Drawing names one answer about a chart.
type Drawing struct {
	Key   string `json:"key"`
	Heard int    `json:"heard"`
}

// mostNews is how many records a form is told of at once.
const mostNews = 3

// take notes that a chart has been folded. If it is the one that was open, its news stays until a drawing is shown.
func (o *opened) take(key string, entities []event.Entity, timeline []*record.Record) {
	if !slices.ContainsFunc(entities, func(e event.Entity) bool { return slices.Contains(o.entities, e) }) {
		*o = opened{heard: o.heard, shown: make(map[event.ID]bool, len(timeline))}
	}
	o.key, o.entities, o.related = key, entities, unitsGiven(timeline)
	for _, r := range timeline {
		o.shown[r.ID] = !r.Missing
	}
}

// draw names the answer to a query. One with no lines is for a form, and shows staff no record.
func (a *App) draw(q Query) Drawing {
	drawing := Drawing{Key: a.open.key, Heard: a.open.heard}
	if q.Lines > 0 && !q.Tentative {
		a.noteShown(drawing)
	}
	return drawing
}

// noteShown takes the screens' word that a drawing is in front of staff. If news has come since, another will follow.
func (a *App) noteShown(d Drawing) any {
	if o := &a.open; d == (Drawing{Key: o.key, Heard: o.heard}) {
		o.news, o.moreNews, o.untold, o.untoldPosts = nil, false, nil, nil
	}
	return nil
}

// isNews reports whether a record is more than routine.
func (o *opened) isNews(e *event.Entry) bool {
	if record.KindOf(e.Kind) == record.KindVitals {
		return o.flags != nil && o.flags(record.NewRecord(e))
	}
	return !record.DescriptorOf(e.Kind).Is(kinds.Quiet)
}

// flagTest gives opened.flags for a patient.
func (a *App) flagTest(p *clinic.Patient) func(*record.Record) bool {
	table := a.scoreTable()
	readings := maps.Clone(p.Readings)
	return func(vitals *record.Record) bool {
		readings.Add(vitals)
		return table.Score(p.Identity, readings).Level != ""
	}
}

func (o *opened) has(entity event.Entity) bool {
	return slices.Contains(o.entities, entity) || slices.Contains(o.related, entity)
}

// touch notes an entry, and reports whether the chart may read differently for it.
func (o *opened) touch(entity event.Entity, e *event.Entry) (changed bool) {
	if slices.ContainsFunc(o.entities, func(one event.Entity) bool { return clinic.AreKin(one, entity) }) {
		o.patient = nil
		changed = true
		if e != nil && e.Body != nil && !o.shown[e.ID] && o.isNews(e) {
			o.heard++
			o.moreNews = o.moreNews || len(o.news) == mostNews
			o.shown[e.ID] = true
			o.news = append(o.news[max(len(o.news)-mostNews+1, 0):], *e)
			if e.Position.Seq != 0 {
				o.untold = append(o.untold, e.Position.Span())
			} else {
				o.untoldPosts = append(o.untoldPosts, e.ID)
			}
		}
	} else if record.TypeOf(entity) == record.UnitType && o.patient != nil && len(o.related) > 0 {
		o.patient = nil
		changed = true
	}
	return changed
}

// news tells someone who is filling in a form of what others have written since the chart was shown to them.
// The engine will take it that they knew, so a second dose would otherwise raise no alert.
func (a *App) news(focus event.Entity) (lines []phrase.Phrase) {
	if !slices.Contains(a.open.entities, focus) {
		return nil
	}
	site := a.site()
	self := a.host.Status().Self.Phone
	for _, e := range a.open.news {
		if e.ID.Phone != self {
			lines = append(lines, phrase.Join(" ", clinic.Describe(record.NewRecord(&e)), phrase.Bracketed(site.Author(e.ID))))
		}
	}
	if a.open.moreNews {
		lines = append(lines, phrase.Say("warning.moreNews"))
	}
	if !a.open.moreNews {
		a.open.untold = slices.DeleteFunc(a.open.untold, func(at event.Span) bool {
			return slices.ContainsFunc(a.open.news, func(e event.Entry) bool { return e.Position == at.First() })
		})
		a.open.untoldPosts = slices.DeleteFunc(a.open.untoldPosts, func(id event.ID) bool {
			return slices.ContainsFunc(a.open.news, func(e event.Entry) bool { return e.ID == id })
		})
	}
	a.open.news = nil
	a.open.moreNews = false
	return lines
}
