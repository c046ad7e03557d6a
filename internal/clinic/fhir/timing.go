package fhir

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/words"
)

// A regimen is when to give a drug. A Dosage can say that three times over: in its timing's repeat, in its timing's code, and in words.
type regimen struct {
	every, lasts float64 // in hours
	once         bool
	asNeeded     bool
	indication   string
	rangeOnly    bool // every is only the least of a range, as in "every 4 to 6 hours"
}

// add takes in another statement of the regimen, and reports whether the two agree.
func (r *regimen) add(other regimen) bool {
	differ := func(a, b float64) bool { return a != 0 && b != 0 && math.Abs(a-b) > 0.01 }
	agree := !differ(r.every, other.every) && !differ(r.lasts, other.lasts)
	r.rangeOnly = r.rangeOnly || r.every == 0 && other.rangeOnly
	r.every, r.lasts, r.indication = cmp.Or(r.every, other.every), cmp.Or(r.lasts, other.lasts), cmp.Or(r.indication, other.indication)
	r.once, r.asNeeded = r.once || other.once, r.asNeeded || other.asNeeded
	return agree
}

// timing translates when to give one Dosage. It reports whether it understood all of that, and otherwise sets nothing.
func (t translation) timing(dosage gjson.Result) bool {
	r := t.readDosage(dosage)
	bounds := dosage.Get("timing.repeat.boundsPeriod")
	start, end := cmp.Or(dosage.Get("timing.event.0").String(), bounds.Get("start").String()), bounds.Get("end").String()
	if r.lasts > 0 {
		// With no date of its own, a course would begin afresh whenever it was sent again.
		byLength := endOf(cmp.Or(start, t.own("at")), r.lasts)
		end = cmp.Or(end, byLength)
		r.need(byLength != "" && r.endsAlike(end, byLength))
	}
	switch {
	case r.unread, len(dosage.Get("timing.event").Array()) > 1:
		return false
	case r.once && (r.asNeeded || r.every > 0): // no shape is for at most one dose, if needed
		return false
	case r.rangeOnly && !r.asNeeded:
		return false
	case end != "" && r.every == 0 && !r.once && !r.asNeeded && t.own("rate") == "": // a course, with no word of how often
		return false
	}
	if r.asNeeded {
		t.set("shape", "as_needed")
		t.set("indication", r.indication)
	}
	t.set("every_h", r.every)
	t.set("max_daily", r.most)
	t.set("start", start)
	t.set("end", end)
	t.set(Remarks, words.Joined("; ", slices.Compact(r.remarks)...))
	return true
}

// endsAlike reports whether two ends of a course differ by no more than rounding does: to a dose, or to a day.
func (r *regimen) endsAlike(a, b string) bool {
	slack := r.every
	if r.lasts >= 48 {
		slack = max(slack, 24)
	}
	instant := func(end string) time.Time {
		if day, err := time.Parse(time.DateOnly, end); err == nil {
			slack = max(slack, 24)
			return day.AddDate(0, 0, 1)
		}
		at, _ := time.Parse(time.RFC3339, end) // the zero time is like no other
		return at
	}
	apart := instant(a).Sub(instant(b)).Abs().Hours()
	return apart <= slack
}

// asNeeded reads whether a Dosage is marked as needed, and what for, by R4's names or R5's.
func asNeeded(dosage gjson.Result) (marked bool, reason string) {
	reason = words.Joined(", ", append(each(dosage.Get("asNeededFor"), Concept), Concept(dosage.Get("asNeededCodeableConcept")))...)
	return reason != "" || dosage.Get("asNeededBoolean").Bool() || dosage.Get("asNeeded").Bool(), reason
}

// repeatOf reads a Timing's repeat. Times of day and days of the week are not understood, since an order here falls due by intervals.
// Nor is a number of doses other than one, since nothing here ends an order by counting them.
func repeatOf(repeat gjson.Result) (r regimen, understood bool) {
	if count := repeat.Get("count"); count.Exists() {
		timed := repeat.Get("timeOfDay").Exists() || repeat.Get("dayOfWeek").Exists() || repeat.Get("when").Exists()
		return regimen{once: true}, count.Int() == 1 && repeat.Get("countMax").Int() <= 1 && !timed
	}
	understood = repeat.IsObject() || !repeat.Exists()
	periodic := false
	for name := range repeat.Map() {
		switch name {
		case "frequency", "frequencyMax", "period", "periodMax", "periodUnit":
			periodic = true
		case "id", "extension", "boundsPeriod", "boundsDuration", "duration", "durationMax", "durationUnit": // the last three are of each dose
		default:
			understood = false
		}
	}
	if frequency := repeat.Get("frequency"); frequency.Exists() && frequency.Num < 1 {
		understood = false
	}
	number := func(name string) float64 { return repeat.Get(name).Num }
	r.every = hoursOf(number("period"), repeat.Get("periodUnit").Str) / max(number("frequency"), number("frequencyMax"), 1)
	r.rangeOnly = number("frequencyMax") > max(number("frequency"), 1) || number("periodMax") > number("period")
	r.lasts = duration(repeat.Get("boundsDuration"))
	return r, understood && plausible(r.every) == periodic && plausible(r.lasts) == repeat.Get("boundsDuration").Exists()
}

func plausible(hours float64) bool { return hours > 0 && hours < 10*365*24 }

// endOf gives the end of a course of so many hours, or nothing. An end that is a date alone includes that day.
func endOf(start string, hours float64) string {
	lasts := time.Duration(hours * float64(time.Hour))
	if at, err := time.Parse(time.RFC3339, start); err == nil {
		return at.Add(lasts).Format(time.RFC3339)
	}
	if day, err := time.Parse(time.DateOnly, start); err == nil && math.Mod(hours, 24) == 0 {
		return day.Add(lasts - time.Hour).Format(time.DateOnly)
	}
	return ""
}

// timingInWords gives all that a Dosage says of when, so that staff can time it themselves.
func timingInWords(dosage gjson.Result) string {
	const longest = 400
	repeat := dosage.Get("timing.repeat")
	field := func(path string) string { return words.Joined(", ", each(repeat.Get(path), Text)...) }
	span := func(name string) string { return words.Joined(" to ", field(name), field(name+"Max")) }
	needed, reason := asNeeded(dosage)
	parts := []string{
		remarksOf(dosage), Concept(dosage.Get("timing.code")),
		words.Joined(" ", words.Around("", span("frequency"), " times"), words.Labelled("every", words.Joined(" ", span("period"), field("periodUnit")))),
		words.Labelled("on", field("dayOfWeek")), words.Labelled("at", words.Joined(", ", field("timeOfDay"), field("when"))),
		words.Around("offset by ", field("offset"), " min"), words.Around("", span("count"), " doses in all"),
		words.Labelled("at", words.Joined(", ", each(dosage.Get("timing.event"), Text)...)),
		words.Labelled("from", field("boundsPeriod.start")), words.Labelled("until", field("boundsPeriod.end")),
		words.Labelled("for", cmp.Or(quantity(repeat.Get("boundsDuration")), quantityRange(repeat.Get("boundsRange")))),
		words.Labelled("at most", ratio(dosage.Get("maxDosePerPeriod"))),
		words.Around("at most ", quantity(dosage.Get("maxDosePerAdministration")), " at once"), words.Around("at most ", quantity(dosage.Get("maxDosePerLifetime")), " in all"),
	}
	if needed {
		parts = append(parts, words.Joined(" ", "as needed", words.Labelled("for", reason)))
	}
	all := []rune(cmp.Or(words.Joined(", ", slices.Compact(parts)...), dosage.Get("timing").Raw, "no timing"))
	if len(all) > longest {
		return string(all[:longest]) + "…"
	}
	return string(all)
}
