package record

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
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
	AlertClock  = "clock"

	AlertIdentity = "identity"
	AlertAge      = "age"
	AlertUnsorted = "unsorted"
	AlertLabel    = "label"
	AlertUntimed  = "untimed"
	AlertMismatch = "mismatch"
	AlertUnfit    = "unfit"
	AlertTooLarge = "too_large"
	AlertReceipt  = "receipt"

	AlertUnreceived = "unreceived"

	AlertDeath     = "death"
	AlertAllergy   = "allergy"
	AlertDuplicate = "duplicate"
	AlertStay      = "stay"
	AlertPlanned   = "planned"
	AlertLost      = "lost"
	AlertReferral  = "referral"
	AlertUnfiled   = "unfiled"
	AlertParted    = "parted"

	AlertLookalike = "lookalike"
	AlertRepeat    = "repeat"
	AlertResent    = "resent"
	AlertCritical  = "critical"
	AlertOverdose  = "overdose"
)

// An Alert is something that a person should look at. Every holder of the same records raises it with the same ID.
type Alert struct {
	ID           string        `json:"id"`
	Kind         string        `json:"kind"`
	Entity       event.Entity  `json:"entity"` // where to write its acknowledgement
	Text         phrase.Phrase `json:"text"`
	Time         int64         `json:"time"`
	Events       []event.ID    `json:"events"`
	Acknowledged bool          `json:"acknowledged"`
	// Remedy says how to end a dispute, which an acknowledgement does not. It is empty for other alerts.
	Remedy phrase.Phrase `json:"remedy,omitempty"`
	// Hazard marks a danger to the patient. It counts as acknowledged only once it has a Decision.
	Hazard   bool      `json:"hazard,omitempty"`
	Decision *Decision `json:"decision,omitempty"`
	// Unit is the blood unit whose chart has the same alert. A decision that names it too settles both.
	Unit string `json:"unit,omitempty"`
}

// Remedies says how to end each kind of dispute.
var Remedies = map[string]phrase.Phrase{
	AlertTriage: phrase.Say("remedy.triage"),
	AlertPlace:  phrase.Say("remedy.place"),
	AlertGroup:  phrase.Say("remedy.group"),
	AlertHolder: phrase.Say("remedy.holder"),
	AlertOrder:  phrase.Say("remedy.vitals"),

	AlertPlanned:  phrase.Say("remedy.planned"),
	AlertReceipt:  phrase.Say("remedy.receipt"),
	AlertAge:      phrase.Say("remedy.age"),
	AlertIdentity: phrase.Say("remedy.identity"),
}

// A Describer puts a record in words.
type Describer func(*Record) phrase.Phrase

// An Inbox collects the alerts of one chart.
type Inbox struct {
	Site    Site
	Entity  event.Entity
	Acked   map[string]bool
	decided map[string]*Decision // by alert
	sizes   map[string][]string  // see decidedSizes
	Alerts  []Alert              // without their texts
	// texts puts each in words, which costs more than finding it. A long stay can have thousands that are never shown.
	texts []func() phrase.Phrase
	// CutShort says that the chart has too much for some check to be made in full.
	CutShort bool
}

// NewInbox starts on the alerts of a chart, whose acknowledgements are written on an entity.
func (s Site) NewInbox(entity event.Entity, h History) *Inbox {
	in := &Inbox{Site: s, Entity: entity, Acked: map[string]bool{}, decided: decisionsIn(h)}
	for _, r := range h.Of(KindAcknowledge) {
		in.Acked[r.Field("alert")] = true
	}
	return in
}

// Raise adds an alert about some records, each put in words by say. The result is good until the next is raised.
func (in *Inbox) Raise(kind string, headline phrase.Phrase, records History, say Describer) *Alert {
	a := Alert{ID: AlertID(kind, records), Kind: kind, Entity: in.Entity, Remedy: Remedies[kind], Events: make([]event.ID, len(records))}
	for i, r := range records {
		a.Events[i] = r.ID
		a.Time = max(a.Time, r.Written())
	}
	a.Acknowledged = in.Acked[a.ID]
	records = slices.Clone(records)
	return in.Add(a, func() phrase.Phrase {
		terms := make([]phrase.Phrase, len(records))
		for i, r := range records {
			terms[i] = phrase.Join(" ", say(r), in.Site.Attribution(r))
		}
		return headline + phrase.Colon + phrase.List(phrase.Semicolon, terms) + "."
	})
}

// AlertID is the same for every holder of the same records.
func AlertID(kind string, records History) string {
	ids := make([]string, len(records))
	for i, r := range records {
		ids[i] = r.ID.String()
	}
	slices.Sort(ids) // a phone sees its own unstamped write last, and the server may not
	return kind + ":" + words.Joined("+", ids...)
}

// Add takes an alert that is complete but for its text.
func (in *Inbox) Add(a Alert, text func() phrase.Phrase) *Alert {
	in.Alerts = append(in.Alerts, a)
	in.texts = append(in.texts, text)
	return &in.Alerts[len(in.Alerts)-1]
}

// Worded gives the alerts that the site lists, with their texts, and how many it leaves out.
func (in *Inbox) Worded() (listed []Alert, more int) {
	listed = []Alert{}
	for i, picked := range foremost(in.Alerts, cmp.Or(in.Site.AlertsOfAKind, len(in.Alerts))) {
		if picked {
			in.Alerts[i].Text = in.texts[i]()
			listed = append(listed, in.Alerts[i])
		}
	}
	return listed, len(in.Alerts) - len(listed)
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

// Attribution gives words such as "by phone 41 at 02:56 on 1 Mar".
func (s Site) Attribution(r *Record) phrase.Phrase {
	if who := cmp.Or(r.Field("by"), s.AuthorOf(r.ID)); who != "" {
		return phrase.Say("record.byAt", "who", phrase.Join(" ", who, phrase.Bracketed(r.recordedBy())), "time", s.Clock(r.At()))
	}
	return phrase.Say("record.at", "time", s.Clock(r.At()))
}

// RaiseTooLarge raises a chart that could not be folded in full, if this is one. Acknowledging it would not make the chart right.
func (in *Inbox) RaiseTooLarge() {
	if in.CutShort || in.Site.Abridged != nil && in.Site.Abridged.Cut() {
		alert := Alert{ID: AlertTooLarge, Kind: AlertTooLarge, Entity: in.Entity, Events: []event.ID{}, Remedy: phrase.Say("remedy.export")}
		in.Add(alert, func() phrase.Phrase {
			return phrase.Say("alert.tooLarge")
		})
	}
}
