package export

import (
	"math"
	"slices"

	"lifeboat/internal/clinic/record"
)

// R4 requires vital signs to follow its profiles for them, which fix these codes and units.
const (
	loinc = "http://loinc.org"
	ucum  = "http://unitsofmeasure.org"
)

// A measure is one number of a vitals event. One with no unit is a score.
type measure struct {
	field string
	code  any
	unit  string
}

var (
	vitalSigns    = fixed(list{coded(hl7+"observation-category", "vital-signs")})
	panel         = coded(loinc, "85353-1")
	bloodPressure = coded(loinc, "85354-9")
	unknown       = coded(hl7+"data-absent-reason", "unknown")

	signs = []measure{
		{"pulse", coded(loinc, "8867-4"), "/min"},
		{"resp", coded(loinc, "9279-1"), "/min"},
		{"spo2", coded(loinc, "2708-6"), "%"},
		{"temp", coded(loinc, "8310-5"), "Cel"},
		{"weight", coded(loinc, "29463-7"), "kg"},
	}
	pressures = []measure{{"systolic", coded(loinc, "8480-6"), "mm[Hg]"}, {"diastolic", coded(loinc, "8462-4"), "mm[Hg]"}}
	scores    = []measure{{"gcs", coded(loinc, "9269-2"), ""}, {"pain", coded(loinc, "72514-3"), ""}}
)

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
		if value, ok := m.value(r); ok {
			members = append(members, observation("."+m.field, category, member{"code", m.code}, value))
		}
	}
	if parts := components(r, pressures); parts.value != nil {
		members = append(members, observation(".bp", category, member{"code", bloodPressure}, parts))
	}
	if len(members) == 0 { // a panel must have one
		return []object{observation("", member{"code", concept("Vital signs")}, components(r, scores), note(r))}
	}
	whole := observation("", category, member{"code", panel}, member{"hasMember", addresses(members)}, components(r, scores), note(r))
	return append([]object{whole}, members...)
}

// value gives a measure's number or, with false, says that it is not known.
func (m measure) value(r *record.Record) (_ member, known bool) {
	switch n, ok := r.Number(m.field); {
	case ok && m.unit != "":
		return member{"valueQuantity", object{{"value", n}, {"unit", m.unit}, {"system", ucum}, {"code", m.unit}}}, true
	case ok && n == math.Trunc(n) && math.Abs(n) <= math.MaxInt32:
		return member{"valueInteger", int(n)}, true
	}
	return member{"dataAbsentReason", unknown}, false
}

// components gives all of some measures, unless none is known.
func components(r *record.Record, measures []measure) member {
	parts := list{}
	some := false
	for _, m := range measures {
		value, known := m.value(r)
		parts = append(parts, object{{"code", m.code}, value})
		some = some || known
	}
	return member{"component", when(some, parts)}
}
