package clinic

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"
)

// This file reads what FHIR R4's resources say in their own way: names, dosages and statuses.

// conceptText puts a CodeableConcept in words. One that has only a code is shown by that, which someone can look up.
func conceptText(v gjson.Result) string {
	return cmp.Or(text(v), text(v.Get("coding.0.display")), text(v.Get("coding.0.code")))
}

// nameUses are the uses of a HumanName, the fittest to stand for a patient first. R4 gives their order no meaning.
var nameUses = []string{"official", "usual", "", "nickname", "temp", "anonymous"}

// fhirName chooses among a Patient's names. One that is no longer in use is given only for want of any other, as that.
func (r *Record) fhirName() string {
	best := ""
	bestRank := len(nameUses) + 1
	for _, name := range r.get("name").Array() {
		written := cmp.Or(text(name.Get("text")), joined(" ", text(name.Get("given")), text(name.Get("family"))))
		rank := slices.Index(nameUses, name.Get("use").Str)
		if rank < 0 || endedBefore(name.Get("period"), r.Time) {
			rank = len(nameUses)
			written = around("", written, " (former name)")
		}
		if written != "" && rank < bestRank {
			best = written
			bestRank = rank
		}
	}
	return best
}

// endedBefore reports whether a Period was over at a time. Its end may be only a year or a month, and sorts as text.
func endedBefore(period gjson.Result, ms int64) bool {
	end := period.Get("end").Str
	day := time.UnixMilli(ms).UTC().Format(time.DateOnly)
	return end != "" && end < day[:min(len(end), len(day))]
}

// fhirDeath says that a Patient has died. Only a discharge ends a stay, so it is put before staff to act on.
func (r *Record) fhirDeath() string {
	if r.Field("deceasedBoolean") != "true" && r.Field("deceasedDateTime") == "" {
		return ""
	}
	return joined(" ", "said to have died", r.Field("deceasedDateTime"))
}

// AllergyStatus gives the codes of an AllergyIntolerance's two statuses. Any other record has none.
func (r *Record) AllergyStatus() (clinical, verification string) {
	code := func(field string, known ...string) string {
		v := r.get(field)
		for _, coding := range v.Get("coding").Array() {
			if slices.Contains(known, coding.Get("code").Str) {
				return coding.Get("code").Str
			}
		}
		return strings.ToLower(conceptText(v))
	}
	return code("clinicalStatus", "active", "inactive", "resolved"),
		code("verificationStatus", "unconfirmed", "confirmed", "refuted", "entered-in-error")
}

// allergyWithdrawn reports whether an allergy says that the patient is not at risk. One whose status is not
// understood stands.
func (r *Record) allergyWithdrawn() bool {
	clinical, verification := r.AllergyStatus()
	return clinical == "inactive" || clinical == "resolved" || verification == "refuted" || verification == "entered-in-error"
}

// allergyStanding gives what an allergy from another system says of itself, unless that is simply that it holds.
func (r *Record) allergyStanding() string {
	clinical, verification := r.AllergyStatus()
	return joined(", ", slices.DeleteFunc([]string{verification, clinical}, func(code string) bool {
		return code == "active" || code == "confirmed"
	})...)
}

// dosages gives a MedicationRequest's instructions, or a MedicationAdministration's one.
func (r *Record) dosages() []gjson.Result {
	if r.Kind == KindOrder {
		return r.get("dosageInstruction").Array()
	}
	return r.get("dosage").Array()
}

// DoseAmount is how much an order or a dose says to give. A course in several steps has each step's.
func (r *Record) DoseAmount() string {
	if amount := r.Field("dose"); amount != "" {
		return amount
	}
	var steps []string
	for _, d := range r.dosages() {
		steps = append(steps, cmp.Or(quantity(d.Get("doseAndRate.0.doseQuantity")), quantity(d.Get("dose")), text(d.Get("text")),
			joined(" to ", quantity(d.Get("doseAndRate.0.doseRange.low")), quantity(d.Get("doseAndRate.0.doseRange.high")))))
	}
	return joined("; ", steps...)
}

func quantity(v gjson.Result) string {
	if !v.Get("value").Exists() {
		return ""
	}
	return joined(" ", text(v.Get("comparator"))+text(v.Get("value")), cmp.Or(text(v.Get("unit")), text(v.Get("code"))))
}

// Route is how an order or a dose says to give its drug. A course whose steps differ in that has none.
func (r *Record) Route() string {
	if route := r.Field("route"); route != "" {
		return route
	}
	var steps []string
	for _, d := range r.dosages() {
		written := conceptText(d.Get("route"))
		word, _, _ := strings.Cut(strings.TrimSuffix(strings.ToLower(written), " use"), " route")
		steps = append(steps, cmp.Or(routes[word], routes[d.Get("route.coding.0.code").Str], written))
	}
	if len(slices.Compact(steps)) != 1 {
		return ""
	}
	return steps[0]
}

// fhirSchedule gives a MedicationRequest's timing as it was written, unless that is plainly for one dose.
func (r *Record) fhirSchedule() string {
	dosages := r.dosages()
	if len(dosages) == 1 && forOneDose(dosages[0]) {
		return ""
	}
	var steps []string
	for _, d := range dosages {
		timing := d.Get("timing")
		steps = append(steps, cmp.Or(asWritten(timing.Get("repeat")), conceptText(timing.Get("code")), asWritten(timing.Get("event")),
			asNeeded(d), asWritten(d.Get("text")), "no timing"))
	}
	return joined("; ", steps...)
}

func asNeeded(dosage gjson.Result) string {
	if reason := conceptText(dosage.Get("asNeededCodeableConcept")); reason != "" || dosage.Get("asNeededBoolean").Bool() {
		return joined(" ", "as needed", labelled("for", reason))
	}
	return ""
}

// forOneDose is false wherever an instruction could be for more, as one in words alone may be.
func forOneDose(dosage gjson.Result) bool {
	timing := dosage.Get("timing")
	repeat := timing.Get("repeat")
	events := len(timing.Get("event").Array())
	switch {
	case events > 1:
		return false
	case repeat.Exists():
		return repeat.Get("count").Int() == 1 && repeat.Get("countMax").Int() <= 1
	case timing.Get("code").Exists() || asNeeded(dosage) != "":
		return false
	}
	words := text(dosage.Get("text"))
	_, unit, plain := Amount(words)
	return events == 1 || words == "" || plain && !strings.ContainsAny(unit, " /")
}

// firstDue is when an order's first dose should be given: at once, unless its timing says when.
func (r *Record) firstDue() int64 {
	for _, path := range []string{"dosageInstruction.0.timing.event.0", "dosageInstruction.0.timing.repeat.boundsPeriod.start"} {
		if at, ok := r.Moment(path); ok {
			return at
		}
	}
	return r.At()
}

// Intent gives a MedicationRequest's, if it is one that does not authorise giving the drug.
func (r *Record) Intent() string {
	if intent := r.Field("intent"); intent == "proposal" || intent == "plan" || intent == "option" {
		return intent
	}
	return ""
}

// NotDone reports whether the body is a FHIR resource that says that its care was never given.
func (r *Record) NotDone() bool { return r.Field("status") == "not-done" || r.EnteredInError() }

// procedureNotDone is NotDone for an operation or a transfusion, which then counts for nothing.
func (r *Record) procedureNotDone() bool {
	return (r.Kind == KindSurgery || r.Kind == KindTransfusion) && r.NotDone()
}
