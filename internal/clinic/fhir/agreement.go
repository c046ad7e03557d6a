package fhir

import (
	"cmp"
	"slices"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/words"
)

// A reading is all that one Dosage says, in its structure and in its words. The two must agree.
type reading struct {
	regimen
	most    string   // the daily maximum
	remarks []string // words that leave the regimen as it is
	unread  bool     // something was not understood, or disagreed

	// These are as the structure has them.
	timed, marked bool // it says when to give the drug; it is marked as needed
	dose, rate    string
	routes        []string
}

func (r *reading) need(understood bool) { r.unread = r.unread || !understood }

// readDosage joins a Dosage's statements: its timing's repeat and code, its maximums, its text and its advice.
func (t translation) readDosage(dosage gjson.Result) reading {
	repeat, understood := repeatOf(dosage.Get("timing.repeat"))
	r := reading{regimen: repeat, unread: !understood, dose: t.own("dose"), rate: t.own("rate"), routes: readWords(t.own("route"), "").routes}
	r.asNeeded, r.indication = asNeeded(dosage)
	r.marked, r.timed = r.asNeeded, r.once || r.every > 0 || r.rate != ""
	r.readMaximums(dosage)
	if code := dosage.Get("timing.code"); code.Exists() {
		r.readCode(code)
	}
	coded, _ := t.fields[CodedAs].([]string)
	known := words.Joined(" ", append([]string{t.own("drug"), r.rate, r.indication, Concept(dosage.Get("route"))}, coded...)...)
	if text := Text(dosage.Get("text")); text != "" {
		said := readWords(text, known)
		r.need(said.grasp <= remarked && (!said.conditional || r.marked) && (!said.onEvent || r.once))
		r.join(text, said)
	}
	for _, text := range append(each(dosage.Get("additionalInstruction"), named), Text(dosage.Get("patientInstruction"))) {
		r.readAdvice(text, readWords(text, known))
	}
	for _, note := range t.notes() {
		r.readNote(readWords(note, known), dosage.Get("timing.repeat.boundsPeriod.end").Exists())
	}
	r.remarks = append(r.remarks, named(dosage.Get("site")), named(dosage.Get("method")))
	r.need(!r.asNeeded || dosage.Get("asNeededBoolean").Type != gjson.False)
	return r
}

func (r *reading) readMaximums(dosage gjson.Result) {
	inAPeriod, atOnce := dosage.Get("maxDosePerPeriod"), quantity(dosage.Get("maxDosePerAdministration"))
	r.most = quantity(inAPeriod.Get("numerator"))
	r.need(!inAPeriod.Exists() || duration(inAPeriod.Get("denominator")) == 24)
	r.need(!dosage.Get("maxDosePerLifetime").Exists())
	if most, dose := sizeIn(atOnce), sizeIn(r.dose); atOnce != "" {
		r.need(most.kind != "" && most.kind == dose.kind && dose.high <= most.high)
	}
}

// readCode joins a timing's code. Beside a repeat it may be a site's own, with no meaning here. Its words may not.
func (r *reading) readCode(code gjson.Result) {
	said, every := readWords(Concept(code), ""), codedInterval(code)
	r.need(r.add(regimen{every: every}))
	r.timed = r.timed || every > 0
	if said.grasp == plain {
		r.need(r.timed || said.regimen != regimen{})
		r.join("", said)
		return
	}
	isFreeText := Text(code) != ""
	r.need(r.timed && (!isFreeText || said.grasp == remarked && !said.conditional && !said.onEvent))
	if isFreeText {
		r.join(Text(code), said)
	}
}

// readAdvice joins advice, which may be about anything. It is passed over only if nothing in it could change the order.
func (r *reading) readAdvice(text string, said sig) {
	dosing := len(said.doses) > 0
	conditional := said.onlyIf || said.conditional && dosing
	r.need(said.grasp != unread && (r.marked || !conditional))
	if said.grasp == plain && said.asNeeded && said.saysHow { // "with food if needed"
		said.grasp = remarked
	}
	if said.grasp <= remarked || said.instructs || dosing || said.lasts > 0 || said.mostDaily != "" || said.mostDoses > 0 {
		if !dosing && said.grasp > remarked { // "rinse the mouth"
			said.routes = nil
		}
		r.join(text, said)
		return
	}
	r.need(r.timed)
	r.remarks = append(r.remarks, text)
}

// readNote has the order agree with a note that is only a length or a condition, such as "For 3 days only". A note may be
// about the illness, so it never ends a course by itself.
func (r *reading) readNote(said sig, hasEnd bool) {
	if said.grasp > remarked || said.givesReason {
		return
	}
	r.need(r.marked || !said.onlyIf)
	if said.lasts >= 24 {
		r.need((hasEnd || r.lasts > 0) && r.add(regimen{lasts: said.lasts}))
	}
}

// join takes in words that are about the drug.
func (r *reading) join(text string, said sig) {
	// "For pain" may be a condition, and "125 ml/h" is no dose.
	standsAlone := said.grasp == plain && (!said.givesReason || r.asNeeded || said.asNeeded) && (!said.givesRate || r.rate != "")
	if !standsAlone {
		r.need(r.timed && (!said.asNeeded || r.marked))
		said.indication = ""
	}
	if (!standsAlone || said.saysHow || len(said.routes) > 0 && len(r.routes) == 0) && text != r.dose {
		r.remarks = append(r.remarks, text)
	}
	r.need(r.add(said.regimen) && (!said.rangeOnly || r.asNeeded))
	r.need(said.lasts == 0 || said.lasts >= 24 || r.every > 0 && said.lasts > r.every) // or it may be how long one dose takes
	r.need(said.allow(sizeIn(r.dose), sizeIn(r.rate), r.every))
	r.need(len(said.routes) == 0 || len(r.routes) == 0 || slices.Contains(said.routes, r.routes[0]))
	most, known := said.maximum(r.dose)
	r.need(known && !sizeIn(most).excludes(sizeIn(r.most)))
	if most != "" && r.most != "" && sizeIn(most).kind != sizeIn(r.most).kind {
		r.remarks = append(r.remarks, text)
	}
	r.most = cmp.Or(r.most, most)
}
