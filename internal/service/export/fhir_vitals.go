package export

import (
	"math"
	"slices"

	"lifeboat/internal/clinic/record"
)

// R4 requires vital signs to follow its profiles for them, which fix these codes and units.
const (
	loinc        = "http://loinc.org"
	ucum         = "http://unitsofmeasure.org"
	pressureUnit = "mm[Hg]"
)

var (
	vitalSigns    = fixed(list{coded(hl7+"observation-category", "vital-signs")})
	panel         = coded(loinc, "85353-1")
	bloodPressure = coded(loinc, "85354-9")
	unknown       = coded(hl7+"data-absent-reason", "unknown")

	// A sign has an observation of its own, unless it is half of a blood pressure or is a score.
	pressures = signsWhere(func(s record.Sign) bool { return s.UCUM == pressureUnit })
	scores    = signsWhere(func(s record.Sign) bool { return s.UCUM == "" })
	signs     = signsWhere(func(s record.Sign) bool { return s.UCUM != pressureUnit && s.UCUM != "" })
)

func signsWhere(wanted func(record.Sign) bool) []record.Sign {
	return slices.DeleteFunc(slices.Clone(record.Signs), func(s record.Sign) bool { return !wanted(s) })
}

// vitals gives a panel, which has the event's id and its scores, and then an observation of each sign.
func vitals(r *record.Record, chart *notes) []object {
	id := r.ID.String()
	shared := object{status(r, "final"), {"subject", fixed(chart.subject(r).value)}, {"effectiveDateTime", instant(r.At())}}
	observation := func(suffix string, members ...member) object {
		return resource("Observation", id+suffix, slices.Concat(shared, members))
	}
	category := member{"category", vitalSigns}
	var members []object
	for _, m := range signs {
		if value, ok := signValue(m, r); ok {
			members = append(members, observation("."+m.Field, category, member{"code", coded(loinc, m.LOINC)}, value))
		}
	}
	if parts := components(r, pressures); parts.value != nil {
		members = append(members, observation(".bp", category, member{"code", bloodPressure}, parts))
	}
	if len(members) == 0 { // a panel must have one
		return []object{observation("", member{"code", concept(r.Descriptor().FHIR.Title)}, components(r, scores), note(r))}
	}
	whole := observation("", category, member{"code", panel}, member{"hasMember", addresses(members)}, components(r, scores), note(r))
	return append([]object{whole}, members...)
}

// signValue gives a sign's number or, with false, says that it is not known.
func signValue(m record.Sign, r *record.Record) (_ member, known bool) {
	n, legibility := m.In(r)
	switch ok := legibility == record.Readable; {
	case ok && m.UCUM != "":
		return member{"valueQuantity", object{{"value", n}, {"unit", m.UCUM}, {"system", ucum}, {"code", m.UCUM}}}, true
	case ok && n == math.Trunc(n) && math.Abs(n) <= math.MaxInt32:
		return member{"valueInteger", int(n)}, true
	}
	return member{"dataAbsentReason", unknown}, false
}

// components gives all of some measures, unless none is known.
func components(r *record.Record, measures []record.Sign) member {
	parts := list{}
	some := false
	for _, m := range measures {
		value, known := signValue(m, r)
		parts = append(parts, object{{"code", coded(loinc, m.LOINC)}, value})
		some = some || known
	}
	return member{"component", when(some, parts)}
}
