package clinic

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/event"
)

// An Order is a drug that was prescribed.
type Order struct {
	ID       event.ID `json:"id"`
	Drug     string   `json:"drug"`
	Dose     string   `json:"dose,omitempty"`
	Route    string   `json:"route,omitempty"`
	EveryH   float64  `json:"every_h,omitempty"`
	Time     int64    `json:"time"`
	Stopped  bool     `json:"stopped,omitempty"`
	LastDose int64    `json:"last_dose,omitempty"` // when it was last given
	// Due names the next dose: one more than the last that is recorded. Two nurses who each give it write the same number.
	Due int `json:"due"`
	// DueAt is when that dose should be given. It is zero if no more are scheduled.
	DueAt int64 `json:"due_at,omitempty"`
	// UnreadEvery is an interval that was not understood, as it was written. Only the first dose is then scheduled.
	UnreadEvery string `json:"unread_every,omitempty"`
}

// Repeats reports whether the order is, or may be, for more than one dose.
func (o Order) Repeats() bool { return o.EveryH > 0 || o.UnreadEvery != "" }

// Open reports whether more doses may be wanted.
func (o Order) Open() bool { return !o.Stopped && (o.DueAt != 0 || o.Repeats()) }

// A Dose is a drug that was given, or withheld.
type Dose struct {
	ID    event.ID `json:"id"`
	Order event.ID `json:"order,omitzero"`
	Drug  string   `json:"drug"`
	Dose  string   `json:"dose,omitempty"`
	Given bool     `json:"given"`
	At    int64    `json:"at"`
}

// orders folds order events, and the doses against them, whose records and readings run in step.
func orders(events, doseRecords history, doses []Dose) []Order {
	list, index, stopped := []Order{}, map[event.ID]int{}, map[event.ID]bool{}
	for _, r := range events {
		if r.Field("stop") != "" {
			stopped[r.Ref("stop")] = true
			continue
		}
		index[r.ID], list = len(list), append(list, r.Order())
	}
	for i, d := range doses {
		if at, ok := index[d.Order]; ok {
			list[at].record(d, doseRecords[i].Field("due"))
		}
	}
	for i := range list {
		if list[i].Stopped = list[i].Stopped || stopped[list[i].ID]; list[i].Stopped {
			list[i].DueAt = 0
		}
	}
	return list
}

// Order reads an order event, as it stood before any dose.
func (r *Record) Order() Order {
	every, ok := interval(r.get("every_h"))
	o := Order{
		ID: r.ID, Drug: r.Drug(), Dose: r.Field("dose"), Route: r.Field("route"), EveryH: every, Time: r.At(),
		Stopped: slices.Contains([]string{"stopped", "completed", "cancelled"}, r.Field("status")), Due: 1, DueAt: r.At(),
	}
	if !ok {
		o.UnreadEvery = cmp.Or(asWritten(r.get("every_h")), asWritten(r.get("dosageInstruction.0.timing.repeat")))
	}
	return o
}

// interval reads the hours between doses. Zero is for once.
func interval(v gjson.Result) (hours float64, ok bool) {
	const century = 100 * 365 * 24
	if hours, ok = number(v); !ok || hours < 0 || hours > century {
		return 0, false
	}
	return hours, true
}

// record moves the order on past a dose, given or withheld.
func (o *Order) record(d Dose, due string) {
	if n, err := strconv.Atoi(due); err == nil {
		o.Due = max(o.Due, n+1)
	} else {
		o.Due++
	}
	if d.Given {
		o.LastDose = max(o.LastDose, d.At)
	}
	if o.EveryH > 0 {
		o.DueAt = max(o.DueAt, d.At+int64(o.EveryH*float64(time.Hour.Milliseconds())))
	} else {
		o.DueAt = 0
	}
}

// Drug is the drug that an order or a dose names.
func (r *Record) Drug() string {
	return r.Field("drug", "medicationCodeableConcept", "medicationCodeableConcept.coding.0.display")
}

// Given reports whether a dose was given, as it was unless it says otherwise.
func (r *Record) Given() bool { return r.Field("given") != "false" && r.Field("status") != "not-done" }

// Dose puts a drug, its amount and its route in words.
func (r *Record) Dose() string { return joined(" ", r.Drug(), r.Field("dose"), r.Field("route")) }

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
