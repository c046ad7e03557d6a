package clinic

import (
	"cmp"
	"slices"

	"lifeboat/internal/event"
)

// The kinds of alert.
const (
	AlertTriage = "triage"
	AlertPlace  = "place"
	AlertGroup  = "group"
	AlertDose   = "dose"
	AlertHolder = "holder"
	AlertUnit   = "unit"
	AlertLate   = "late"
	AlertOrder  = "order"

	AlertIdentity = "identity"
	AlertUnsorted = "unsorted"
	AlertLabel    = "label"
	AlertUntimed  = "untimed"
	AlertMismatch = "mismatch"
	AlertTooLarge = "too_large"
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
	// Remedy says how to end a dispute, which an acknowledgement does not. It is empty for other alerts.
	Remedy string `json:"remedy,omitempty"`
}

var remedies = map[string]string{
	AlertTriage: "Triage again to settle it.",
	AlertPlace:  "Record a move or a discharge to settle it.",
	AlertGroup:  "Record the group under Details to settle it.",
	AlertHolder: "Record where the unit is to settle it.",
	AlertOrder:  "Take the vitals again to settle it.",

	AlertIdentity: "Split the chart, or say that it is one person, to settle it.",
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

// raise adds an alert about some records, each put in words by say. The result is good until the next is raised.
func (in *inbox) raise(kind, headline string, records history, say func(*Record) string) *Alert {
	a := Alert{Kind: kind, Entity: in.entity, Remedy: remedies[kind]}
	var words, ids []string
	for _, r := range records {
		a.Events, a.Time = append(a.Events, r.ID), max(a.Time, r.Written())
		words = append(words, joined(" ", say(r), in.site.attribution(r)))
		ids = append(ids, r.ID.String())
	}
	slices.Sort(ids) // a phone sees its own unstamped write last, and the server may not
	a.ID = kind + ":" + joined("+", ids...)
	a.Text, a.Acknowledged = headline+": "+joined("; ", words...)+".", in.acked[a.ID]
	in.alerts = append(in.alerts, a)
	return &in.alerts[len(in.alerts)-1]
}

// attribution gives words such as "by phone 41 at 02:56".
func (s Site) attribution(r *Record) string {
	when := "at " + s.clock(r.At())
	if who := cmp.Or(r.Field("by"), s.author(r.ID)); who != "" {
		return "by " + who + " " + when
	}
	return when
}
