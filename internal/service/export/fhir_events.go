package export

import (
	"cmp"
	"slices"
	"strconv"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/service/english"
)

// eventResources maps one event. Whatever has no resource of its own becomes a document that holds its body.
// The units are the keys of the bags that it names.
func eventResources(r *record.Record, chart *notes, units []string) []object {
	switch patient := r.Key(record.PatientType) != ""; {
	case patient && r.Kind == record.KindTriage:
		return []object{triage(r, chart)}
	case patient && r.Kind == record.KindVitals:
		return vitals(r, chart)
	case patient && r.Kind == record.KindAllergy:
		return []object{allergy(r, chart, r.ID.String(), drugs.ReadAllergy(r))}
	case isOrder(r):
		return []object{order(r, chart)}
	case patient && r.Kind == record.KindDose:
		return []object{dose(r, chart)}
	case patient && (isOperation(r) || r.Kind == record.KindTransfusion):
		return []object{procedure(r, chart, bloodProducts(units))}
	}
	resources := []object{document(r, chart, bloodProducts(units))}
	if r.Key(record.PatientType) != "" {
		for i, listed := range drugs.Allergies(r) { // in a registration
			resources = append(resources, allergy(r, chart, r.ID.String()+"."+strconv.Itoa(i+1), listed))
		}
	}
	return resources
}

// status gives a resource's status, unless its record is struck.
func status(r *record.Record, standing string) member {
	withdraws := []string{record.KindOrder, record.KindDose, record.KindSurgery, record.KindTransfusion}
	if r.Struck || slices.Contains(withdraws, r.Kind) && r.EnteredInError() {
		return member{"status", "entered-in-error"}
	}
	return member{"status", standing}
}

// unfinished are the statuses of a dose or a procedure that may not have been given in full.
var unfinished = []string{"in-progress", "on-hold", "stopped", "unknown"}

// statusAmong gives the status that a record came with, if it is one of some, and otherwise the usual one.
func statusAmong(r *record.Record, usual string, some ...string) string {
	if written := r.Field("status"); slices.Contains(some, written) {
		return written
	}
	return usual
}

// subject is the patient whose chart has the record now. Few systems follow a Patient's links to find an allergy.
func (n *notes) subject(r *record.Record) member {
	return member{"subject", reference("Patient", n.KeyFor(record.PatientType, r.Key(record.PatientType)))}
}

// note carries the chart's own line, which has the fields that the resource has no place for.
func note(r *record.Record) member {
	return member{"note", list{concept(english.Of(clinic.Describe(r)))}}
}

func triage(r *record.Record, chart *notes) object {
	t := stays.TriageOf(r)
	return resource("Observation", r.ID.String(), object{
		status(r, "final"), chart.subject(r), note(r),
		{"code", concept("Triage category")},
		{"effectiveDateTime", instant(t.Time)},
		{"method", concept(t.Scheme)},
		{"valueCodeableConcept", concept(t.Category)},
	})
}

func allergy(r *record.Record, chart *notes, id string, a drugs.Allergy) object {
	clinical, verification := allergyStatus(r)
	return resource("AllergyIntolerance", id, object{
		{"patient", chart.subject(r).value},
		note(r),
		{"recordedDate", instant(r.At())},
		{"code", concept(a.Substance)},
		{"reaction", list{object{{"manifestation", list{concept(a.Reaction)}}}}},
		{"clinicalStatus", when(clinical != "", coded(hl7+"allergyintolerance-clinical", clinical))},
		{"verificationStatus", when(verification != "", coded(hl7+"allergyintolerance-verification", verification))},
	})
}

// allergyStatus keeps the statuses that an allergy came with, as far as R4 allows them. It is active where the chart
// warns of it, and its note has any status that was not understood.
func allergyStatus(r *record.Record) (clinical, verification string) {
	clinical, verification = drugs.AllergyStatus(r)
	if r.Struck || verification == "entered-in-error" {
		return "", "entered-in-error"
	}
	if !slices.Contains([]string{"unconfirmed", "confirmed", "refuted"}, verification) {
		verification = ""
	}
	switch {
	case len(drugs.Allergies(r)) > 0:
		return "active", verification
	case clinical == "resolved":
		return clinical, verification
	}
	return "inactive", verification
}

// isOperation is false of an addendum, which as a Procedure would count as a second operation.
func isOperation(r *record.Record) bool {
	return r.Kind == record.KindSurgery && r.Field("addendum_to") == ""
}

// procedure has each unit in an extension, since R4's usedReference cannot point to one.
func procedure(r *record.Record, chart *notes, units list) object {
	var extensions list
	for _, unit := range units {
		extensions = append(extensions, object{{"url", ownSystem + "blood-product"}, {"valueReference", unit}})
	}
	start, started := r.Moment("start")
	performed := member{"performedDateTime", instant(cmp.Or(start, r.At()))}
	if end, ended := r.Moment("end"); started && ended && start <= end {
		performed = member{"performedPeriod", object{{"start", instant(start)}, {"end", instant(end)}}}
	}
	return resource("Procedure", r.ID.String(), object{
		status(r, statusAmong(r, statusAmong(r, "completed", unfinished...), "preparation", "not-done")), chart.subject(r), note(r), performed,
		{"code", concept(cmp.Or(clinic.ProcedureOf(r), r.Kind))},
		{"reasonCode", list{concept(r.Field("indication"))}},
		{"bodySite", list{concept(r.Field("side"))}},
		{"extension", extensions},
	})
}

func bloodProducts(keys []string) (references list) {
	for _, key := range keys {
		references = append(references, reference("BiologicallyDerivedProduct", key))
	}
	return references
}

func document(r *record.Record, chart *notes, units list) object {
	first := r.Entities[0]
	attachment := object{{"contentType", "application/json"}, {"data", []byte(r.Body)}, {"title", first.Type + " " + first.Key}}
	return resource("DocumentReference", r.ID.String(), object{
		status(r, "current"), chart.subject(r),
		{"type", concept(r.Kind)},
		{"date", instant(r.Time)},
		{"description", english.Of(clinic.Describe(r))},
		{"content", list{object{{"attachment", attachment}}}},
		{"context", object{{"related", units}}},
	})
}
