package fhir

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
)

// request translates a MedicationRequest. One in several steps has each step's amount, and its timing is not understood.
func (t translation) request() {
	t.medication()
	steps := t.get("dosageInstruction")
	t.dosing(steps, orderedAmount)
	switch n := len(steps.Array()); {
	case n == 0 || t.get("every_h").Exists():
	case n > 1 || !t.timing(steps.Array()[0]):
		t.set(Unread, words.Joined("; then ", each(steps, timingInWords)...))
	}
	for _, note := range t.notes() {
		if changesTiming(note) {
			t.set(Unread, words.Joined("; ", cmp.Or(t.own(Unread), words.Joined("; then ", each(steps, timingInWords)...)), note))
		} else {
			t.set(Remarks, words.Joined("; ", t.own(Remarks), note))
		}
	}
	// FHIR forbids acting on a resource whose modifiers are not understood.
	if modifiers := append(each(t.get("modifierExtension.#.url"), Text), each(steps.Get("0.modifierExtension.#.url"), Text)...); len(modifiers) > 0 {
		t.set(Unread, words.Joined("; ", t.own(Unread), "modified by "+words.Joined(", ", modifiers...)))
	}
}

// orderedAmount gives the part of a Dosage that has its amount and its rate. A calculated one only explains the ordered one.
func orderedAmount(dosage gjson.Result) gjson.Result {
	for _, amount := range dosage.Get("doseAndRate").Array() {
		if amount.Get("type.coding.0.code").Str == "ordered" {
			return amount
		}
	}
	if first := dosage.Get("doseAndRate.0"); first.Exists() {
		return first
	}
	return dosage
}

// administration translates a MedicationAdministration.
func (t translation) administration() {
	t.medication()
	t.dosing(t.get("dosage"), func(dosage gjson.Result) gjson.Result { return dosage })
	t.set("reason", words.Joined(", ", each(t.get("statusReason"), Concept)...))
	t.set(Began, Text(t.get("effectivePeriod.start")))
	t.set(Ended, Text(t.get("effectivePeriod.end")))
	reference := Text(t.get("request.reference"))
	reference, _, _ = strings.Cut(reference, "/_history/")
	id := reference[strings.LastIndexByte(reference, '/')+1:]
	t.set(Request, id)
	if id != "" && new(event.ID).UnmarshalText([]byte(id)) == nil {
		t.set("order", id)
	}
}

// medication names the drug. If it has no words and no code that is known, it is shown by what someone can look up.
func (t translation) medication() {
	concept, reference := t.get("medicationCodeableConcept"), Text(t.get("medicationReference.reference"))
	display := Text(t.get("medicationReference.display"))
	name, coded := cmp.Or(named(concept), display, codedSubstance(concept)), codedNames(concept)
	for _, resource := range t.get("contained").Array() {
		if code := resource.Get("code"); "#"+resource.Get("id").Str == reference {
			name = cmp.Or(name, named(code), codedSubstance(code), Concept(code))
			coded = slices.Concat(coded, []string{Text(code)}, codedNames(code), ingredientsOf(resource))
			break
		}
	}
	t.set("drug", cmp.Or(name, reference, Concept(concept)))
	if coded = slices.DeleteFunc(coded, func(other string) bool { return other == "" || strings.EqualFold(other, t.own("drug")) }); len(coded) > 0 {
		t.fields[CodedAs] = coded
	}
}

// ingredientsOf names a Medication by its active ingredients, and then by all of them, since any can cause an allergy.
// Each name is of the whole mixture: one part alone, such as the diluent, would seem to be another drug.
func ingredientsOf(medication gjson.Result) []string {
	ingredients := medication.Get("ingredient")
	active := words.Joined(", ", each(ingredients, func(part gjson.Result) string {
		if part.Get("isActive").Type == gjson.False {
			return ""
		}
		return substanceIn(part.Get("itemCodeableConcept"))
	})...)
	if active == "" {
		return nil
	}
	return slices.Compact([]string{active, words.Joined(", ", each(ingredients.Get("#.itemCodeableConcept"), substanceIn)...)})
}

// dosing finds the amount, the rate and the route of some dosages. Steps that differ in their route have none.
func (t translation) dosing(dosages gjson.Result, amountIn func(gjson.Result) gjson.Result) {
	drug := t.own("drug")
	t.set("dose", words.Joined("; ", each(dosages, func(d gjson.Result) string {
		amount, text := amountIn(d), Text(d.Get("text"))
		return cmp.Or(quantity(amount.Get("doseQuantity")), quantity(d.Get("dose")), quantityRange(amount.Get("doseRange")), readWords(text, drug).amount, text)
	})...))
	t.set("rate", words.Joined("; ", each(dosages, func(d gjson.Result) string {
		amount := amountIn(d)
		return cmp.Or(quantity(amount.Get("rateQuantity")), quantityRange(amount.Get("rateRange")), ratio(amount.Get("rateRatio")))
	})...))
	routes := slices.Compact(each(dosages, func(d gjson.Result) string {
		return cmp.Or(route(d.Get("route")), readWords(Text(d.Get("text")), drug).route())
	}))
	if len(routes) == 1 {
		t.set("route", routes[0])
	}
	for _, remark := range each(dosages, remarksOf) {
		if remark != t.own("dose") {
			t.addNote(remark)
		}
	}
}

// remarksOf gives all that a dosage says in words. They stay on the record's line, beside what was made of them.
func remarksOf(dosage gjson.Result) string {
	return words.Joined("; ", Text(dosage.Get("text")), Text(dosage.Get("patientInstruction")),
		words.Joined("; ", each(dosage.Get("additionalInstruction"), Concept)...))
}

// route gives Lifeboat's code for a route, unless its words say more than that does, as "left eye" and "IV infusion" do.
func route(concept gjson.Result) string {
	written := Concept(concept)
	said := readWords(written+" "+firstCoded(concept, func(_, code string) string { return words.Routes[strings.ToLower(code)] }), "")
	if said.route() == "" || slices.ContainsFunc([]string{"infusion", "drip", "left", "right"}, func(detail string) bool {
		return strings.Contains(strings.ToLower(written), detail)
	}) {
		return written
	}
	return said.route()
}
