package clinic

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/event"
)

// The kinds of alert.
const (
	AlertTriage = "triage"
	AlertPlace  = "place"
	AlertDose   = "dose"
	AlertHolder = "holder"
	AlertUnit   = "unit"
	AlertLate   = "late"
)

const (
	// lateAfter is how long a write may take to reach the server before others should be told of it.
	lateAfter = 10 * time.Minute
	// doseMatters is how long an unseen dose bears on the next one.
	doseMatters = 4 * time.Hour
)

// An Alert is something that a person should look at. Every holder of the same records raises it with the same ID.
type Alert struct {
	ID           string       `json:"id"`
	Kind         string       `json:"kind"`
	Entity       event.Entity `json:"entity"` // where to write its acknowledgement
	Text         string       `json:"text"`
	Time         int64        `json:"time"`
	Events       []event.ID   `json:"events"`
	Acknowledged bool         `json:"acknowledged"`
}

// An inbox collects the alerts of one chart.
type inbox struct {
	site   Site
	entity event.Entity
	acked  map[string]bool
	alerts []Alert
}

func (s Site) inbox(entity event.Entity, h history) *inbox {
	in := &inbox{site: s, entity: entity, acked: map[string]bool{}, alerts: []Alert{}}
	for _, r := range h.of(KindAcknowledge) {
		in.acked[r.Field("alert")] = true
	}
	return in
}

// raise adds an alert about some records, each put in words by say.
func (in *inbox) raise(kind, headline string, records history, say func(*Record) string) {
	a := Alert{Kind: kind, Entity: in.entity}
	var words, ids []string
	for _, r := range records {
		a.Events, a.Time = append(a.Events, r.ID), max(a.Time, r.Time)
		words = append(words, joined(" ", say(r), in.site.attribution(r)))
		ids = append(ids, r.ID.String())
	}
	slices.Sort(ids) // a phone sees its own unstamped write last, and the server may not
	a.ID = kind + ":" + joined("+", ids...)
	a.Text, a.Acknowledged = headline+": "+joined("; ", words...)+".", in.acked[a.ID]
	in.alerts = append(in.alerts, a)
}

// attribution gives words such as "by phone 41 at 02:56".
func (s Site) attribution(r *Record) string {
	when := "at " + s.clock(r.At())
	if who := cmp.Or(r.Field("by"), s.author(r.ID)); who != "" {
		return "by " + who + " " + when
	}
	return when
}

// doubleDoses raises each due dose that was given by someone who did not know that it had been.
func (in *inbox) doubleDoses(w witness, doses history) {
	type slot struct{ order, due string }
	var slots []slot
	given := map[slot]history{}
	for _, r := range doses {
		due := r.Field("due")
		if due == "" || !r.Given() {
			continue
		}
		s := slot{order: r.Field("order", "drug"), due: due}
		if given[s] = append(given[s], r); len(given[s]) == 2 {
			slots = append(slots, s)
		}
	}
	for _, s := range slots {
		// A later top-up does not undo a double dose, so any pair of neighbours that are concurrent counts.
		for i, r := range given[s][1:] {
			if !w.saw(r, given[s][i]) {
				in.raise(AlertDose, "One dose was given twice", given[s][i:i+2], (*Record).Dose)
			}
		}
	}
}

// lateArrivals raises doses and allergies that others may have acted without.
func (in *inbox) lateArrivals(w witness, h history) {
	var late history
	var next, nextTerm *Record // the next order or dose, and the first one of a later term
	for _, r := range slices.Backward(h.of(KindAllergy, KindOrder, KindDose)) {
		if next != nil && next.Position.Term > r.Position.Term {
			nextTerm = next
		}
		if r.Kind != KindOrder && r.Position.Seq != 0 && (r.slowToArrive() || w.missed(nextTerm, r)) {
			late = append(late, r)
		}
		if r.Kind != KindAllergy && r.Position.Seq != 0 {
			next = r
		}
	}
	for _, r := range slices.Backward(late) {
		in.raise(AlertLate, "Arrived late", history{r}, (*Record).Describe)
	}
}

func (r *Record) slowToArrive() bool { return r.entry.Stamped*1000-r.Time > lateAfter.Milliseconds() }

// missed reports whether drugs were ordered or given, under a new server, without a record of the old one.
func (w witness) missed(next, old *Record) bool {
	if next == nil || w.saw(next, old) {
		return false
	}
	return old.Kind == KindAllergy || next.Time-old.Time < doseMatters.Milliseconds()
}
