package clinic

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// This file reads what FHIR R4's resources say in their own way: names, dosages and statuses.

// conceptText puts a CodeableConcept in words. One that has only a code is shown by that, which someone can look up.
func conceptText(v gjson.Result) string {
	return cmp.Or(record.Text(v), record.Text(v.Get("coding.0.display")), record.Text(v.Get("coding.0.code")))
}

// nameUses are the uses of a HumanName, the fittest to stand for a patient first. R4 gives their order no meaning.
var nameUses = []string{"official", "usual", "", "nickname", "temp", "anonymous"}

// fhirName chooses among a Patient's names. One that is no longer in use is given only for want of any other, as that.
func fhirName(r *record.Record) string {
	best := ""
	bestRank := len(nameUses) + 1
	for _, name := range r.Get("name").Array() {
		written := cmp.Or(record.Text(name.Get("text")), words.Joined(" ", record.Text(name.Get("given")), record.Text(name.Get("family"))))
		rank := slices.Index(nameUses, name.Get("use").Str)
		if rank < 0 || endedBefore(name.Get("period"), r.Time) {
			rank = len(nameUses)
			written = words.Around("", written, " (former name)")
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
func fhirDeath(r *record.Record) string {
	if r.Field("deceasedBoolean") != "true" && r.Field("deceasedDateTime") == "" {
		return ""
	}
	return words.Joined(" ", "said to have died", r.Field("deceasedDateTime"))
}

// AllergyStatus gives the codes of an AllergyIntolerance's two statuses. Any other record has none.
func AllergyStatus(r *record.Record) (clinical, verification string) {
	code := func(field string, known ...string) string {
		v := r.Get(field)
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
func allergyWithdrawn(r *record.Record) bool {
	clinical, verification := AllergyStatus(r)
	return clinical == "inactive" || clinical == "resolved" || verification == "refuted" || verification == "entered-in-error"
}

// allergyStanding gives what an allergy from another system says of itself, unless that is simply that it holds.
func allergyStanding(r *record.Record) string {
	clinical, verification := AllergyStatus(r)
	return words.Joined(", ", slices.DeleteFunc([]string{verification, clinical}, func(code string) bool {
		return code == "active" || code == "confirmed"
	})...)
}

// dosagesOf gives a MedicationRequest's instructions, or a MedicationAdministration's one.
func dosagesOf(r *record.Record) []gjson.Result {
	if r.Kind == record.KindOrder {
		return r.Get("dosageInstruction").Array()
	}
	return r.Get("dosage").Array()
}

// DoseAmount is how much an order or a dose says to give. A course in several steps has each step's.
func DoseAmount(r *record.Record) string {
	if amount := r.Field("dose"); amount != "" {
		return amount
	}
	var steps []string
	for _, d := range dosagesOf(r) {
		steps = append(steps, cmp.Or(quantity(d.Get("doseAndRate.0.doseQuantity")), quantity(d.Get("dose")), record.Text(d.Get("text")),
			words.Joined(" to ", quantity(d.Get("doseAndRate.0.doseRange.low")), quantity(d.Get("doseAndRate.0.doseRange.high")))))
	}
	return words.Joined("; ", steps...)
}

func quantity(v gjson.Result) string {
	if !v.Get("value").Exists() {
		return ""
	}
	return words.Joined(" ", record.Text(v.Get("comparator"))+record.Text(v.Get("value")), cmp.Or(record.Text(v.Get("unit")), record.Text(v.Get("code"))))
}

// RouteOf is how an order or a dose says to give its drug. A course whose steps differ in that has none.
func RouteOf(r *record.Record) string {
	if route := r.Field("route"); route != "" {
		return route
	}
	var steps []string
	for _, d := range dosagesOf(r) {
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
func fhirSchedule(r *record.Record) string {
	dosages := dosagesOf(r)
	if len(dosages) == 1 && forOneDose(dosages[0]) {
		return ""
	}
	var steps []string
	for _, d := range dosages {
		timing := d.Get("timing")
		steps = append(steps, cmp.Or(record.AsWritten(timing.Get("repeat")), conceptText(timing.Get("code")), record.AsWritten(timing.Get("event")),
			asNeeded(d), record.AsWritten(d.Get("text")), "no timing"))
	}
	return words.Joined("; ", steps...)
}

func asNeeded(dosage gjson.Result) string {
	if reason := conceptText(dosage.Get("asNeededCodeableConcept")); reason != "" || dosage.Get("asNeededBoolean").Bool() {
		return words.Joined(" ", "as needed", words.Labelled("for", reason))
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
	terms := record.Text(dosage.Get("text"))
	_, unit, plain := words.Amount(terms)
	return events == 1 || terms == "" || plain && !strings.ContainsAny(unit, " /")
}

// firstDue is when an order's first dose should be given: at once, unless its timing says when.
func firstDue(r *record.Record) int64 {
	for _, path := range []string{"dosageInstruction.0.timing.event.0", "dosageInstruction.0.timing.repeat.boundsPeriod.start"} {
		if at, ok := r.Moment(path); ok {
			return at
		}
	}
	return r.At()
}

// IntentOf gives a MedicationRequest's, if it is one that does not authorise giving the drug.
func IntentOf(r *record.Record) string {
	if intent := r.Field("intent"); intent == "proposal" || intent == "plan" || intent == "option" {
		return intent
	}
	return ""
}
