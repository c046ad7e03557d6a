package export

import (
	"cmp"
	"slices"
	"strconv"

	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/service/english"
)

// shaped maps a record as its descriptor says. The units are the keys of the bags that it names.
func shaped(r *record.Record, d *kinds.Descriptor, chart *notes, units []string) []object {
	switch d.FHIR.Shape {
	case kinds.AsVitalSigns:
		return vitals(r, chart)
	case kinds.AsProcedure:
		return []object{procedure(r, d, chart, bloodProducts(units))}
	case kinds.AsCondition:
		return []object{condition(r, d, chart)}
	case kinds.AsDeviceUse:
		return []object{deviceUse(r, d, chart)}
	case kinds.AsReport:
		return []object{resource("DiagnosticReport", r.ID.String(), slices.Concat(
			object{status(r, "final"), chart.subject(r), {"effectiveDateTime", instant(r.At())}}, elements(r, d)))}
	case kinds.AsPanel:
		return panelOf(r, d, chart)
	case kinds.AsComponents:
		var parts list
		for _, reading := range r.Readings(d) {
			parts = append(parts, object{readingCode(d, reading), readingValue(r, reading)})
		}
		return []object{measured(r, chart, "", categoryOf(d), member{"code", concept(d.FHIR.Title)}, member{"component", parts}, note(r))}
	}
	return []object{resource("Observation", r.ID.String(), slices.Concat(object{
		status(r, "final"), chart.subject(r), note(r), categoryOf(d),
		{"code", concept(d.FHIR.Title)},
		{"effectiveDateTime", instant(r.At())},
	}, elements(r, d)))}
}

// hasItsShape is false of an addendum, which would count as a second operation, of a record whose care another
// one counts, and of one that only ends an item.
func hasItsShape(r *record.Record) bool {
	d := r.Descriptor()
	return !r.Restated && (d.Field("addendum_to") == nil || !r.IsAddendum()) && (d.List == nil || r.IsItem())
}

func categoryOf(d *kinds.Descriptor) member {
	if d.FHIR.Category == "" {
		return member{"category", nil}
	}
	return member{"category", list{coded(hl7+"observation-category", d.FHIR.Category)}}
}

// elements gives the fields that have a place of their own in the resource. A code is required, so the kind stands in for it.
func elements(r *record.Record, d *kinds.Descriptor) (members object) {
	for _, f := range d.Fields {
		if f.Element == "" || slices.ContainsFunc(members, func(m member) bool { return m.name == f.Element }) {
			continue
		}
		switch text := elementText(r, d, f.Element); {
		case f.Element == "code":
			members = append(members, member{f.Element, concept(cmp.Or(text, r.Kind))})
		case f.Element == "conclusion":
			members = append(members, member{f.Element, text})
		case f.Element == "device": // a reference, though no export has a resource for it
			members = append(members, member{f.Element, display(cmp.Or(cleaned(text), r.Kind))})
		case f.Element == "reasonCode", f.Element == "bodySite" && d.FHIR.Shape != kinds.AsDeviceUse:
			members = append(members, member{f.Element, list{concept(text)}})
		default:
			members = append(members, member{f.Element, concept(text)})
		}
	}
	return members
}

func elementText(r *record.Record, d *kinds.Descriptor, element string) string {
	var values []string
	for i := range d.Fields {
		if f := &d.Fields[i]; f.Element == element {
			values = append(values, cmp.Or(english.Of(phrase.When(f.Terms != "", phrase.Term(f.Terms, r.Value(f)))), r.Value(f)))
		}
	}
	return words.Joined(", ", values...)
}

// condition is resolved if a record has ended it. R4 allows no clinical status beside entered-in-error.
func condition(r *record.Record, d *kinds.Descriptor, chart *notes) object {
	ended := chart.Closed(r.ID)
	state := map[bool]string{false: "active", true: "resolved"}[ended != 0]
	return resource("Condition", r.ID.String(), slices.Concat(object{
		chart.subject(r), note(r),
		{"clinicalStatus", when(!r.Struck, coded(hl7+"condition-clinical", state))},
		{"verificationStatus", when(r.Struck, coded(hl7+"condition-ver-status", "entered-in-error"))},
		{"recordedDate", instant(r.At())},
		{"abatementDateTime", when(ended != 0 && !r.Struck, instant(ended))},
	}, elements(r, d)))
}

func deviceUse(r *record.Record, d *kinds.Descriptor, chart *notes) object {
	ended := chart.Closed(r.ID)
	state := map[bool]string{false: "active", true: "completed"}[ended != 0]
	return resource("DeviceUseStatement", r.ID.String(), slices.Concat(object{
		status(r, state), chart.subject(r), note(r),
		{"timingPeriod", object{{"start", instant(r.At())}, {"end", when(ended != 0 && ended >= r.At(), instant(ended))}}},
	}, elements(r, d)))
}

// procedure has each unit in an extension, since R4's usedReference cannot point to one.
func procedure(r *record.Record, d *kinds.Descriptor, chart *notes, units list) object {
	var extensions list
	for _, unit := range units {
		extensions = append(extensions, object{{"url", ownSystem + "blood-product"}, {"valueReference", unit}})
	}
	start, started := r.Moment("start")
	performed := member{"performedDateTime", instant(cmp.Or(start, r.At()))}
	if end, ended := r.Moment("end"); started && ended && start <= end {
		performed = member{"performedPeriod", object{{"start", instant(start)}, {"end", instant(end)}}}
	}
	standing := statusAmong(r, statusAmong(r, "completed", unfinished...), "preparation", "not-done")
	return resource("Procedure", r.ID.String(), slices.Concat(
		object{status(r, standing), chart.subject(r), note(r), performed}, elements(r, d), object{{"extension", extensions}}))
}

// panelOf gives a panel, which has the event's id, and then an observation of each reading.
func panelOf(r *record.Record, d *kinds.Descriptor, chart *notes) []object {
	var members []object
	category := categoryOf(d)
	for i, reading := range r.Readings(d) {
		members = append(members, measured(r, chart, "."+strconv.Itoa(i+1), category, readingCode(d, reading), readingValue(r, reading)))
	}
	whole := measured(r, chart, "", category, member{"code", concept(d.FHIR.Title)}, member{"hasMember", addresses(members)}, note(r))
	return append([]object{whole}, members...)
}

// readingCode says what was measured. A name that staff typed has a code only if it is that of a field.
func readingCode(d *kinds.Descriptor, reading record.Reading) member {
	name := cmp.Or(cleaned(english.Of(reading.Name)), "not stated")
	if balance := reading.Field.Balance; balance != nil {
		name += map[bool]string{false: ", in", true: ", out"}[balance.Out]
	}
	var codings list
	if f := d.Field(reading.Code); f != nil && f.Said != "" {
		codings = list{coding(ownSystem+cmp.Or(d.FHIR.Codes, d.Kind), f.Name, ""), when(f.LOINC != "", coding(loinc, f.LOINC, ""))}
	}
	return member{"code", append(concept(name), member{"coding", codings})}
}

func readingValue(r *record.Record, reading record.Reading) member {
	f := reading.Field
	if f.Type == kinds.Quantity || f.Type == kinds.Named || f.NamedBy != "" {
		return resultValue(reading.Value, false)
	}
	if n, isNumber := r.Number(f.Name); isNumber && f.Type == kinds.Decimal {
		return member{"valueQuantity", object{{"value", n}, {"unit", cmp.Or(f.UCUM, f.Unit)}, {"system", when(f.UCUM != "", ucum)}, {"code", f.UCUM}}}
	}
	return member{"valueString", reading.Value}
}
