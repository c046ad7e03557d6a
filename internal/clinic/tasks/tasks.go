// Package tasks says what is still to be done for a patient, and by when. docs/clinical-rules.md gives its rules for staff.
//
// It keeps these invariants:
//
//  1. A tourniquet, packs or a return to theatre stay open until a record says that they are done, or their own record is
//     corrected. Neither time, a new stay nor a later operation closes them, since that operation may have been on another wound.
//  2. Every task has a time, so that none can sink out of sight. Where staff gave none, a default says so.
//  3. Nothing is read from free text.
package tasks

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// The kinds of task.
const (
	Dose         = "dose"
	Observations = "observations"
	Tourniquet   = "tourniquet"
	Packs        = "packs"
	Theatre      = "theatre"
	Referral     = "referral" // a referred patient came with this wristband, and was given the chart that the task names
	Offer        = "offer"    // a referral offers an order, which nobody has continued or declined
	Lab          = "lab"      // a request, which a result that names it closes too
	XRay         = "xray"     // likewise
	Other        = "other"
)

// FieldAnswered marks a record by which a referral closes a request that had a result. Any other that closes one cancels it.
const FieldAnswered = "answered"

// outlastStay are the kinds that a patient who comes back still has.
var outlastStay = []string{Tourniquet, Packs, Theatre}

// dueAfter is how long after its start each kind of recorded task is due, if staff gave no time. Any other is due at once.
var dueAfter = map[string]time.Duration{
	Tourniquet: 2 * time.Hour, Packs: 24 * time.Hour, Theatre: 24 * time.Hour, Referral: 0,
	Lab: time.Hour, XRay: time.Hour,
}

// observeEvery is how often vital signs are due in each triage category, if the last set gave no interval.
var observeEvery = map[string]time.Duration{"red": time.Hour, "yellow": 4 * time.Hour}

// observeFlaggedEvery is the longest interval at each level of an early warning flag, whatever was given.
var observeFlaggedEvery = map[earlywarning.Level]time.Duration{earlywarning.High: 15 * time.Minute, earlywarning.Medium: time.Hour}

const observeOthersEvery = 12 * time.Hour

// A Task is one thing to be done for a patient. Its times are in Unix milliseconds.
type Task struct {
	Kind  string `json:"kind"`
	Due   int64  `json:"due"`
	Since int64  `json:"since,omitempty"` // when it began or, for observations, when they were last taken
	// Text is staff's own words: the drug, the limb, the number of packs or the plan.
	Text string `json:"text,omitempty"`
	// Tests is what a request asks for, by the names in the site's table.
	Tests []string `json:"tests,omitempty"`
	// Record opened the task, and is what a record names to close it. It is zero for a dose and for observations.
	Record event.ID `json:"record,omitzero"`
	// ByDefault says that nobody gave the time at which it is due.
	ByDefault bool `json:"by_default,omitempty"`
	// Unsure says that a colleague may have done it already, without the reader's knowing.
	Unsure bool `json:"unsure,omitempty"`
	// Allergy has the substances of the allergies that a dose matches.
	Allergy string `json:"allergy,omitempty"`
}

// Open is what a chart's records say is still to be done, apart from its doses.
type Open struct {
	Recorded []Task
	Offered  []Task
	// Observed is when vital signs were last taken, and Every the interval that was given with them. Either may be zero.
	Observed int64
	Every    time.Duration
	// Checked and CheckEvery are the same for a set with no sign of circulation or breathing, such as a GCS alone.
	Checked    int64
	CheckEvery time.Duration
}

// Fold reads a chart's tasks and operations. Those of an earlier stay count only for what is still in the patient, or
// is still to be operated on. Vital signs count only in the last stay. The relatives are as for RaiseParted.
func Fold(chart, relatives record.History, inLastStay func(*record.Record) bool) (open Open) {
	type closing struct {
		kind   string
		record event.ID
	}
	done := map[closing]bool{}
	var answers record.History
	referred, earlier, originals := map[event.ID]bool{}, map[event.ID]bool{}, map[event.ID]event.ID{}
	for _, r := range chart {
		if r.Kind == record.KindTask || r.Kind == record.KindSurgery {
			referred[r.ID], earlier[r.ID] = r.Field(record.FieldOrigin) != "", !inLastStay(r)
			originals[r.ID] = r.OriginalID()
		}
		switch {
		case !r.Stands():
		case r.Kind == record.KindVitals && inLastStay(r):
			open.Observe(r)
		case r.Kind == record.KindSurgery:
			open.Recorded = append(open.Recorded, afterOperation(r)...)
		case r.Kind == record.KindTask && r.Field("done") != "" && r.Field(FieldAnswered) == "true":
			answers = append(answers, r)
		case r.IsReport(), r.Kind == record.KindTask && r.Field("done") != "":
			done[closing{KindOf(r), ClosedBy(r)}] = true
		case r.Kind == record.KindTask && (inLastStay(r) || slices.Contains(outlastStay, KindOf(r))):
			open.Recorded = append(open.Recorded, newTask(r, KindOf(r), r.Field("text"), careTime(r), "due"))
		}
	}
	for _, r := range unlessResultGone(answers, chart, relatives) {
		done[closing{KindOf(r), ClosedBy(r)}] = true
	}
	// A referral that brings a patient back restates the tasks that they left with. Each is still one task.
	first := map[closing]closing{}
	for _, t := range open.Recorded {
		fact, own := closing{t.Kind, originals[t.Record]}, closing{t.Kind, t.Record}
		if original, met := first[fact]; met && referred[t.Record] && earlier[original.record] {
			done[own] = done[own] || done[original]
			done[original] = true
		}
		first[fact] = own
	}
	open.Recorded = slices.DeleteFunc(open.Recorded, func(t Task) bool {
		isRequest := t.Kind == Lab || t.Kind == XRay // which was Other up to 0.8.0, and was closed as that
		return done[closing{t.Kind, t.Record}] || isRequest && done[closing{Other, t.Record}]
	})
	return open
}

// unlessResultGone leaves out each record with FieldAnswered whose result has come, and is struck or split off in every copy.
func unlessResultGone(answers, chart, relatives record.History) record.History {
	if len(answers) == 0 {
		return nil
	}
	stands := map[event.ID]bool{}
	for _, r := range relatives {
		if r.IsReport() {
			stands[r.OriginalID()] = false
		}
	}
	for _, r := range chart {
		if r.IsReport() {
			stands[r.OriginalID()] = stands[r.OriginalID()] || !r.Struck
		}
	}
	return slices.DeleteFunc(answers, func(r *record.Record) bool {
		standing, here := stands[r.OriginalID()]
		return here && !standing
	})
}

// Removals gives the records that say that packs or a tourniquet came off, here or at a site that referred the patient.
func Removals(records record.History) record.History {
	return slices.DeleteFunc(records.Of(record.KindTask, record.KindReferred), func(r *record.Record) bool {
		r = cmp.Or(r.Referred(), r)
		return r.Kind != record.KindTask || r.Field("done") == "" || KindOf(r) != Packs && KindOf(r) != Tourniquet
	})
}

// Observe takes in one more set of vital signs, in any order.
func (o *Open) Observe(r *record.Record) {
	switch at := careTime(r); {
	case at < o.Observed:
	case r.Field("pulse", "systolic", "resp", "spo2") != "":
		o.Observed, o.Every = at, repeatIn(r)
		if o.Checked <= at {
			o.Checked, o.CheckEvery = 0, 0
		}
	case at > o.Observed && at >= o.Checked && r.Field("gcs", "temp", "pain", "refill", "oxygen", "diastolic") != "":
		o.Checked, o.CheckEvery = at, repeatIn(r)
	}
}

// ShortestInterval is the shorter of the two that staff have asked for, or zero.
func (o Open) ShortestInterval() time.Duration {
	return min(cmp.Or(o.Every, o.CheckEvery), cmp.Or(o.CheckEvery, o.Every))
}

// repeatIn is the interval that was given with a set of vital signs, or zero.
func repeatIn(r *record.Record) time.Duration {
	if minutes, given := r.Number("repeat_min"); given && minutes >= 1 && minutes <= 7*24*60 {
		return time.Duration(minutes) * time.Minute
	}
	return 0
}

// careTime is when a record's timer starts. A fast clock must not put off what is due.
func careTime(r *record.Record) int64 { return r.NoLaterThanStamp(r.CareTime()) }

// KindOf gives the kind of task that a record opens or closes.
func KindOf(r *record.Record) string {
	switch r.Kind {
	case record.KindLabs:
		return Lab
	case record.KindXRay:
		return XRay
	}
	kind := event.PlainName(r.Field("task"))
	if _, known := dueAfter[kind]; known {
		return kind
	}
	return Other
}

// ClosedBy gives the record whose task a record closes, or zero. A result closes the request that it names.
func ClosedBy(r *record.Record) event.ID {
	switch {
	case r.IsReport():
		return r.Ref(record.FieldRequest)
	case r.Kind == record.KindTask:
		return r.Ref("done")
	}
	return event.ID{}
}

func newTask(r *record.Record, kind, text string, since int64, dueField string) Task {
	due, given := r.Moment(dueField)
	if !given {
		due = since + dueAfter[kind].Milliseconds()
	}
	return Task{Kind: kind, Due: due, Since: since, Text: text, Tests: testsOf(r), Record: r.ID, ByDefault: !given}
}

func testsOf(r *record.Record) (tests []string) {
	for _, test := range record.Head(r.Get("tests").Array(), record.LeastReach) {
		tests = append(tests, record.Text(test))
	}
	return tests
}

// OfRequest reports whether a record asks the laboratory or X-ray for something, or ends such a request.
func OfRequest(r *record.Record) bool {
	return r.Kind == record.KindTask && (KindOf(r) == Lab || KindOf(r) == XRay) || r.IsReport() && r.Field(record.FieldRequest) != ""
}

// afterOperation gives what a surgery note leaves to be done. Packs come out at the return to theatre, if that has a time.
func afterOperation(r *record.Record) (left []Task) {
	since := min(r.Ended(), careTime(r))
	if n, isNumber := r.Number("packs_left"); n > 0 || !isNumber && r.Field("packs_left") != "" {
		left = append(left, newTask(r, Packs, r.Field("packs_left"), since, "return_at"))
	}
	if r.Field("planned_return", "return_at") != "" {
		left = append(left, newTask(r, Theatre, r.Field("planned_return"), since, "return_at"))
	}
	return left
}

// NextObservations gives the next set of vital signs, for a patient in care. There is none for the triage category of
// the dead, unless somebody has asked for one.
func (o Open) NextObservations(category string, flag *earlywarning.Score, arrived int64) []Task {
	if category == "black" && o.Every+o.CheckEvery == 0 {
		return nil
	}
	every := cmp.Or(o.Every, observeEvery[category], observeOthersEvery)
	if flag != nil {
		every = min(every, observeFlaggedEvery[flag.Level])
	}
	next := Task{Kind: Observations, Due: cmp.Or(o.Observed, arrived) + every.Milliseconds(), Since: o.Observed, ByDefault: every != o.Every}
	if asked := o.Checked + o.CheckEvery.Milliseconds(); o.CheckEvery != 0 && asked < next.Due { // it never puts off a pulse
		next = Task{Kind: Observations, Due: asked, Since: o.Checked}
	}
	return []Task{next}
}

// Doses gives the next dose of each order.
func Doses(b drugs.Brief) (doses []Task) {
	for i, due := range slices.Concat(b.Due, b.DueUnknown) {
		doses = append(doses, Task{Kind: Dose, Due: due.At, Text: due.Drug, Allergy: due.Allergy, Unsure: i >= len(b.Due)})
	}
	return doses
}

// SoonestFirst orders tasks by when they are due.
func SoonestFirst(a, b Task) int {
	return cmp.Or(cmp.Compare(a.Due, b.Due), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Text, b.Text))
}

// Describe puts a record that opens or closes a task in one line.
func Describe(r *record.Record) phrase.Phrase {
	var tests []phrase.Phrase
	for _, test := range testsOf(r) {
		tests = append(tests, phrase.Term("test", test))
	}
	what := phrase.Join(phrase.Comma, phrase.List(phrase.Comma, tests), r.Field("text"))
	if r.Field(FieldAnswered) == "true" {
		return phrase.Join(phrase.Colon, phrase.Label("task.done", Other), what)
	}
	if r.Field("done") != "" {
		return phrase.Join(phrase.Colon, phrase.Label("task.done", KindOf(r)), what)
	}
	due, given := r.Moment("due")
	details := phrase.Join(phrase.Comma, what, phrase.When(given, phrase.Label("task.due", r.Zoned(due))))
	return phrase.Join(phrase.Colon, phrase.Label("task.open", KindOf(r)), details)
}
