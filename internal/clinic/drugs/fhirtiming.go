package drugs

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// hoursIn gives the length of FHIR's units of time.
var hoursIn = map[string]float64{"min": 1.0 / 60, "h": 1, "d": 24, "wk": 7 * 24}

// readDosages takes the timing of a FHIR MedicationRequest. Only one instruction with a plain timing is understood.
func (p *Prescription) readDosages(r *record.Record) {
	dosages := r.Get("dosageInstruction").Array()
	if len(dosages) == 0 {
		return
	}
	bounds := dosages[0].Get("timing.repeat.boundsPeriod")
	start := dosages[0].Get("timing.event.0")
	if !start.Exists() {
		start = bounds.Get("start")
	}
	if len(dosages) == 1 && p.readDosage(dosages[0]) {
		p.readPeriod(start, bounds.Get("end"), r.Zone)
		return
	}
	p.UnreadEvery = words.Joined("; ", eachDosage(r, func(d gjson.Result) string {
		timing := cmp.Or(record.AsWritten(d.Get("timing.repeat")), record.ConceptText(d.Get("timing.code")), record.AsWritten(d.Get("timing.event")))
		return cmp.Or(words.Joined(" ", timing, asNeededInWords(d), words.Labelled("at most", record.AsWritten(d.Get("maxDosePerPeriod")))),
			record.AsWritten(d.Get("text")), "no timing")
	})...)
}

// readDosage reports whether it understood all of an instruction's timing.
func (p *Prescription) readDosage(d gjson.Result) bool {
	asNeeded := asNeededInWords(d) != ""
	if asNeeded {
		p.Shape = AsNeeded
		p.Indication = record.ConceptText(d.Get("asNeededCodeableConcept"))
	}
	if most := d.Get("maxDosePerPeriod"); most.Exists() {
		period := most.Get("denominator")
		if period.Get("value").Num*hoursIn[cmp.Or(period.Get("code").Str, period.Get("unit").Str)] != 24 {
			return false
		}
		p.MaxDaily = quantity(most.Get("numerator"))
	}
	repeat := d.Get("timing.repeat")
	events := len(d.Get("timing.event").Array())
	switch {
	case events > 1:
		return false
	case repeat.Get("count").Exists(): // No shape is for at most one dose, if needed.
		return repeat.Get("count").Int() == 1 && repeat.Get("countMax").Int() <= 1 && !asNeeded
	case !hasOnly(repeat, "frequency", "period", "periodUnit", "boundsPeriod"):
		return false
	case !hasOnly(repeat, "boundsPeriod"):
		hours := repeat.Get("period").Num * hoursIn[repeat.Get("periodUnit").Str] / max(repeat.Get("frequency").Num, 1)
		p.EveryH = p.readHours("timing", gjson.Result{Type: gjson.Number, Num: hours})
		return p.EveryH > 0
	case d.Get("timing.code").Exists():
		return false
	}
	if p.Rate == "" && !asNeeded && repeat.Get("boundsPeriod.end").Exists() {
		return false // a course, with no word of how often
	}
	return p.addsNothing(record.Text(d.Get("text"))) && p.addsNothing(record.Text(d.Get("patientInstruction")))
}

// whyGiven is what an order that is marked as needed may be for. In any other order it may be a condition.
const whyGiven = "mild moderate severe breakthrough pain headache fever nausea vomiting agitation anxiety itching wheeze cough " +
	"constipation seizure seizures bleeding sedation analgesia "

// What an instruction may say of how a drug is given. None of it says when.
var (
	howGiven = spellings("give take administer inject infuse apply inhale swallow chew dissolve dilute diluted push slow slowly deep whole " +
		"by via in mouth food water saline")
	minutes = spellings("min mins minute minutes")
)

// addsNothing reports whether an instruction's words only repeat what has been read, or say how and why. Any others may be
// a timing, as in "1 g twice daily".
func (p *Prescription) addsNothing(text string) bool {
	if _, unit, plain := words.Amount(text); plain && !strings.ContainsAny(unit, " /") {
		return true
	}
	said := "once stat now single dose"
	if p.Shape == AsNeeded {
		said = "as if when needed required necessary prn " + whyGiven + p.Indication
	} else if p.Rate != "" {
		said = "continuous continuously run at " + p.Rate
	}
	known := append(spellings(p.Drug+" "+said), howGiven...)
	all := spellings(text)
	if i := slices.Index(all, "over"); i >= 0 && i+2 < len(all) && slices.Contains(minutes, all[i+2]) {
		all = slices.Delete(all, i, i+3) // "over 5 minutes"
	}
	for i, word := range all {
		inAmount := words.Only(word, words.Digits) && slices.ContainsFunc(all[i+1:min(i+3, len(all))], isUnit) // "1-0-1" is a timing
		if !inAmount && !isQualifier(word) && !slices.Contains(known, word) {
			return false
		}
	}
	return true
}

func hasOnly(object gjson.Result, fields ...string) bool {
	for field := range object.Map() {
		if !slices.Contains(fields, field) {
			return false
		}
	}
	return object.IsObject() || !object.Exists()
}

func asNeededInWords(d gjson.Result) string {
	if reason := record.ConceptText(d.Get("asNeededCodeableConcept")); reason != "" || d.Get("asNeededBoolean").Bool() {
		return words.Joined(" ", "as needed", words.Labelled("for", reason))
	}
	return ""
}
