package app

import (
	"slices"

	"lifeboat/internal/clinic"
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
}

// mostNews is how many records a form is told of at once.
const mostNews = 3

var routine = []string{record.KindVitals, record.KindNote, record.KindAcknowledge}

func opening(entities []event.Entity, timeline []*record.Record) opened {
	o := opened{entities: entities, related: unitsGiven(timeline), shown: make(map[event.ID]bool, len(timeline))}
	for _, r := range timeline {
		o.shown[r.ID] = !r.Missing
	}
	return o
}

func (o *opened) has(entity event.Entity) bool {
	return slices.Contains(o.entities, entity) || slices.Contains(o.related, entity)
}

// touch notes an entry, and reports whether the chart may read differently for it.
func (o *opened) touch(entity event.Entity, e *event.Entry) (changed bool) {
	if slices.ContainsFunc(o.entities, func(one event.Entity) bool { return clinic.AreKin(one, entity) }) {
		o.patient = nil
		changed = true
		if e != nil && e.Body != nil && !o.shown[e.ID] && !slices.Contains(routine, e.Kind) {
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
