package export

import (
	"cmp"
	"strconv"

	"lifeboat/internal/clinic"
)

// eventResources maps one event. Whatever has no resource of its own becomes a document that holds its body.
func (s *survey) eventResources(r *clinic.Record) []object {
	switch patient := r.Key(clinic.PatientType) != ""; {
	case patient && r.Kind == clinic.KindTriage:
		return []object{triage(r)}
	case patient && r.Kind == clinic.KindVitals:
		return vitals(r)
	case patient && r.Kind == clinic.KindAllergy:
		return []object{allergy(r, r.ID.String(), r.Allergy())}
	case isOrder(r):
		return []object{s.order(r)}
	case patient && r.Kind == clinic.KindDose:
		return []object{s.dose(r)}
	case patient && (isOperation(r) || r.Kind == clinic.KindTransfusion):
		return []object{s.procedure(r)}
	}
	resources := []object{s.document(r)}
	if r.Key(clinic.PatientType) != "" {
		for i, listed := range r.Allergies() { // in a registration
			resources = append(resources, allergy(r, r.ID.String()+"."+strconv.Itoa(i+1), listed))
		}
	}
	return resources
}

// status gives a resource's status, unless its record is struck.
func status(r *clinic.Record, standing string) member {
	if r.Struck || (r.Kind == clinic.KindOrder || r.Kind == clinic.KindDose) && r.EnteredInError() {
		return member{"status", "entered-in-error"}
	}
	return member{"status", standing}
}

func subject(r *clinic.Record) member {
	return member{"subject", reference("Patient", r.Key(clinic.PatientType))}
}

// note carries the chart's own line, which has the fields that the resource has no place for.
func note(r *clinic.Record) member { return member{"note", list{concept(r.Describe())}} }

func triage(r *clinic.Record) object {
	t := r.Triage()
	return resource("Observation", r.ID.String(), object{
		status(r, "final"), subject(r), note(r),
		{"code", concept("Triage category")},
		{"effectiveDateTime", instant(t.Time)},
		{"method", concept(t.Scheme)},
		{"valueCodeableConcept", concept(t.Category)},
	})
}

func allergy(r *clinic.Record, id string, a clinic.Allergy) object {
	return resource("AllergyIntolerance", id, object{
		{"patient", subject(r).value},
		note(r),
		{"recordedDate", instant(r.At())},
		{"code", concept(a.Substance)},
		{"reaction", list{object{{"manifestation", list{concept(a.Reaction)}}}}},
		{"clinicalStatus", when(!r.Struck, coded(hl7+"allergyintolerance-clinical", "active"))},
		{"verificationStatus", when(r.Struck, coded(hl7+"allergyintolerance-verification", "entered-in-error"))},
	})
}

// isOperation is false of an addendum, which as a Procedure would count as a second operation.
func isOperation(r *clinic.Record) bool {
	return r.Kind == clinic.KindSurgery && r.Field("addendum_to") == ""
}

func (s *survey) procedure(r *clinic.Record) object {
	start, started := r.Moment("start")
	performed := member{"performedDateTime", instant(cmp.Or(start, r.At()))}
	if end, ended := r.Moment("end"); started && ended && start <= end {
		performed = member{"performedPeriod", object{{"start", instant(start)}, {"end", instant(end)}}}
	}
	unit := s.bloodProduct(r) // R4's usedReference cannot point to one
	return resource("Procedure", r.ID.String(), object{
		status(r, "completed"), subject(r), note(r), performed,
		{"code", concept(cmp.Or(r.Field("procedure"), r.Kind))},
		{"reasonCode", list{concept(r.Field("indication"))}},
		{"bodySite", list{concept(r.Field("side"))}},
		{"extension", when(unit != nil, list{object{{"url", ownSystem + "blood-product"}, {"valueReference", unit}}})},
	})
}

func (s *survey) bloodProduct(r *clinic.Record) any {
	return reference("BiologicallyDerivedProduct", s.amended.KeyFor(clinic.UnitType, r.Key(clinic.UnitType)))
}

func (s *survey) document(r *clinic.Record) object {
	first := r.Entities[0]
	attachment := object{{"contentType", "application/json"}, {"data", []byte(r.Body)}, {"title", first.Type + " " + first.Key}}
	return resource("DocumentReference", r.ID.String(), object{
		status(r, "current"), subject(r),
		{"type", concept(r.Kind)},
		{"date", instant(r.Time)},
		{"description", r.Describe()},
		{"content", list{object{{"attachment", attachment}}}},
		{"context", object{{"related", list{s.bloodProduct(r)}}}},
	})
}
