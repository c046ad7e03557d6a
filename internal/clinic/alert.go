package clinic

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/event"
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
	AlertReceipt  = "receipt"

	AlertDeath     = "death"
	AlertAllergy   = "allergy"
	AlertDuplicate = "duplicate"
	AlertStay      = "stay"
	AlertLost      = "lost"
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

	AlertReceipt:  "Read its label, and receive it again to settle it.",
	AlertIdentity: "Split the chart, or say that it is one person, to settle it.",
}

// An inbox collects the alerts of one chart.
type inbox struct {
	site   Site
	entity event.Entity
	acked  map[string]bool
	alerts []Alert // without their texts
	// texts puts each in words, which costs more than finding it. A long stay can have thousands that are never shown.
	texts []func() string
	// cutShort says that the chart has too much for some check to be made in full.
	cutShort bool
}

func (s Site) inbox(entity event.Entity, h history) *inbox {
	in := &inbox{site: s, entity: entity, acked: map[string]bool{}}
	for _, r := range h.of(KindAcknowledge) {
		in.acked[r.Field("alert")] = true
	}
	return in
}

// raise adds an alert about some records, each put in words by say. The result is good until the next is raised.
func (in *inbox) raise(kind, headline string, records history, say func(*Record) string) *Alert {
	a := Alert{ID: alertID(kind, records), Kind: kind, Entity: in.entity, Remedy: remedies[kind], Events: make([]event.ID, len(records))}
	for i, r := range records {
		a.Events[i] = r.ID
		a.Time = max(a.Time, r.Written())
	}
	a.Acknowledged = in.acked[a.ID]
	records = slices.Clone(records)
	return in.add(a, func() string {
		words := make([]string, len(records))
		for i, r := range records {
			words[i] = joined(" ", say(r), in.site.attribution(r))
		}
		return headline + ": " + joined("; ", words...) + "."
	})
}

func alertID(kind string, records history) string {
	ids := make([]string, len(records))
	for i, r := range records {
		ids[i] = r.ID.String()
	}
	slices.Sort(ids) // a phone sees its own unstamped write last, and the server may not
	return kind + ":" + joined("+", ids...)
}

func (in *inbox) add(a Alert, text func() string) *Alert {
	in.alerts = append(in.alerts, a)
	in.texts = append(in.texts, text)
	return &in.alerts[len(in.alerts)-1]
}

// worded gives the alerts that the site lists, with their texts, and how many it leaves out.
func (in *inbox) worded() (listed []Alert, more int) {
	listed = []Alert{}
	for i, picked := range foremost(in.alerts, cmp.Or(in.site.AlertsOfAKind, len(in.alerts))) {
		if picked {
			in.alerts[i].Text = in.texts[i]()
			listed = append(listed, in.alerts[i])
		}
	}
	return listed, len(in.alerts) - len(listed)
}

// foremost marks at most so many alerts of each kind: open ones before those that were acknowledged, and new ones before old.
func foremost(alerts []Alert, ofAKind int) []bool {
	if len(alerts) <= ofAKind {
		return slices.Repeat([]bool{true}, len(alerts))
	}
	newestFirst := make([]int, len(alerts))
	for i := range newestFirst {
		newestFirst[i] = i
	}
	slices.SortFunc(newestFirst, func(a, b int) int { return cmp.Or(cmp.Compare(alerts[b].Time, alerts[a].Time), b-a) })
	picked := make([]bool, len(alerts))
	counts := map[string]int{}
	for _, acknowledged := range []bool{false, true} {
		for _, i := range newestFirst {
			if a := &alerts[i]; a.Acknowledged == acknowledged && counts[a.Kind] < ofAKind {
				counts[a.Kind]++
				picked[i] = true
			}
		}
	}
	return picked
}

// attribution gives words such as "by phone 41 at 02:56 on 1 Mar".
func (s Site) attribution(r *Record) string {
	when := "at " + s.clock(r.At())
	if who := cmp.Or(r.Field("by"), s.author(r.ID)); who != "" {
		return "by " + who + " " + when
	}
	return when
}
