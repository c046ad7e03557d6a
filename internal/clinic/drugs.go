package clinic

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
)

// An Order is a drug that was prescribed.
type Order struct {
	ID      event.ID `json:"id"`
	Drug    string   `json:"drug"`
	Dose    string   `json:"dose,omitempty"`
	Route   string   `json:"route,omitempty"`
	EveryH  float64  `json:"every_h,omitempty"`
	Time    int64    `json:"time"`
	Stopped bool     `json:"stopped,omitempty"`
	// Lapsed is an order that nobody stopped. It ended with a death, or with a stay that another has followed.
	Lapsed bool `json:"lapsed,omitempty"`
	// OnHold is an order that stands, but is not to be given for now.
	OnHold   bool  `json:"on_hold,omitempty"`
	LastDose int64 `json:"last_dose,omitempty"` // when its drug was last given, under any order or none
	// Withheld is the latest dose, if that was not given. An order for one dose stays open until it is given or stopped.
	Withheld *Dose `json:"withheld,omitempty"`
	// Due names the next dose: one more than the last that is recorded. Two nurses who each give it write the same number.
	Due int `json:"due"`
	// DueAt is when that dose should be given. It is zero if no more are scheduled.
	DueAt int64 `json:"due_at,omitempty"`
	// DosesUnknown says that the last dose may be among records that have not come, so nothing is said of what is due.
	DosesUnknown bool `json:"doses_unknown,omitempty"`
	// UnreadEvery is an interval that was not understood, as it was written. Only the first dose is then scheduled.
	UnreadEvery string `json:"unread_every,omitempty"`

	start     int64 // when its first dose was ordered for
	stoppedAt int64
	ownDose   int64 // the last that was given against this order
	spent     bool  // it was for one dose, which has been given
}

// Repeats reports whether the order is, or may be, for more than one dose.
func (o Order) Repeats() bool { return o.EveryH > 0 || o.UnreadEvery != "" }

// Open reports whether more doses may be wanted.
func (o Order) Open() bool { return !o.Stopped && !o.spent }

// Spent reports whether the order was for one dose, which has been given.
func (o Order) Spent() bool { return o.spent }

// every is the time between doses in milliseconds, or zero.
func (o Order) every() int64 { return int64(o.EveryH * float64(time.Hour.Milliseconds())) }

// A Dose is a drug that was given, or withheld.
type Dose struct {
	ID event.ID `json:"id"`
	// Order is the order that the dose names or, if it names none, the order of that drug which it counts against.
	Order  event.ID `json:"order,omitzero"`
	Drug   string   `json:"drug"`
	Dose   string   `json:"dose,omitempty"`
	Given  bool     `json:"given"`
	Reason string   `json:"reason,omitempty"` // why it was not given
	At     int64    `json:"at"`

	record *record.Record
}

// OrderOf reads an order event, as it stood before any dose.
func OrderOf(r *record.Record) Order {
	every, ok := interval(r.Get("every_h"))
	status := r.Field("status")
	o := Order{
		ID: r.ID, Drug: DrugOf(r), Dose: DoseAmount(r), Route: RouteOf(r), EveryH: every, Time: r.At(), Due: 1, DueAt: firstDue(r),
		Stopped: slices.Contains([]string{"stopped", "completed", "cancelled", "entered-in-error"}, status) || r.Field("doNotPerform") == "true",
		OnHold:  status == "on-hold" || status == "draft" || status == "unknown" || IntentOf(r) != "",
	}
	o.start = o.DueAt
	if !ok {
		o.UnreadEvery = cmp.Or(record.AsWritten(r.Get("every_h")), fhirSchedule(r))
	}
	return o
}

// interval reads the hours between doses. Zero is for once.
func interval(v gjson.Result) (hours float64, ok bool) {
	const century = 100 * 365 * 24
	hours, ok = record.NumberOf(v)
	if !ok || hours < 0 || hours > century {
		return 0, false
	}
	return hours, true
}

func doseOf(r *record.Record) Dose {
	d := Dose{ID: r.ID, Order: r.Ref("order"), Drug: DrugOf(r), Dose: DoseAmount(r), Given: Given(r), At: r.At(), record: r}
	if !d.Given {
		d.Reason = r.Field("reason")
	}
	if givenAhead(r) {
		d.At = r.Written()
	}
	return d
}

// givenAhead is true of a dose that says it was given well after it was written and stamped. That must be a slip, and
// it counts from its writing. A dose can be withheld beforehand.
func givenAhead(r *record.Record) bool {
	return r.Kind == record.KindDose && r.DatedAhead() && Given(r)
}

// DrugOf is the drug that an order or a dose names.
func DrugOf(r *record.Record) string {
	if name := r.Field("drug", "medicationCodeableConcept", "medicationCodeableConcept.coding.0.display", "medicationReference.display"); name != "" {
		return name
	}
	reference := r.Field("medicationReference.reference")
	if id, local := strings.CutPrefix(reference, "#"); local {
		for _, resource := range r.Get("contained").Array() {
			if resource.Get("id").Str == id {
				return cmp.Or(record.Text(resource.Get("code")), record.Text(resource.Get("code.coding.0.display")), reference)
			}
		}
	}
	// What is not at hand is still shown by its address or its code, which someone can look up.
	return cmp.Or(reference, r.Field("medicationCodeableConcept.coding.0.code"))
}

// Given reports whether a dose was given, as it was unless it says otherwise.
func Given(r *record.Record) bool { return r.Field("given") != "false" && !r.NotDone() }

// DoseInWords puts a drug, its amount and its route in words.
func DoseInWords(r *record.Record) string {
	return words.Joined(" ", DrugOf(r), DoseAmount(r), RouteOf(r))
}
