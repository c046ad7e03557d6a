package export

import (
	"cmp"
	"slices"
	"strconv"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/flowsheet"
	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/service/english"
)

// eventResources maps one event. Whatever has no resource of its own becomes a document that holds its body.
// The units are the keys of the bags that it names.
func eventResources(r *record.Record, chart *notes, units []string) []object {
	switch patient := r.Key(record.PatientType) != ""; {
	case patient && r.Descriptor().FHIR.Shape != "" && hasItsShape(r):
		return shaped(r, r.Descriptor(), chart, units)
	case patient && r.Answered():
		return []object{questionnaireResponse(r, chart)}
	case patient && r.Kind == record.KindAllergy:
		return []object{allergy(r, chart, r.ID.String(), drugs.ReadAllergy(r))}
	case isOrder(r):
		return []object{order(r, chart)}
	case patient && r.Kind == record.KindDose:
		return []object{dose(r, chart)}
	case patient && flowsheet.IsResult(r): // its body may have more than the observation has a place for
		return []object{otherResult(r, chart), document(r, chart, bloodProducts(units))}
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
	if r.Struck || r.Descriptor().Is(kinds.Withdrawable) && r.EnteredInError() {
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
func note(r *record.Record) member { return member{"note", list{concept(lineOf(r))}} }

func lineOf(r *record.Record) string { return english.Of(clinic.Describe(r)) }

func allergy(r *record.Record, chart *notes, id string, a drugs.Allergy) object {
	clinical, verification := allergyStatus(r)
	code := concept(a.Substance)
	if a.IsUnasked() { // which must not pass for a substance, or for a denial
		code = append(code, member{"coding", list{coding("http://snomed.info/sct", "1631000175102", "Patient not asked")}})
	}
	return resource("AllergyIntolerance", id, object{
		{"patient", chart.subject(r).value},
		note(r),
		{"recordedDate", instant(r.At())},
		{"code", code},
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
		{"identifier", list{when(r.Kind == record.KindPhoto, pictureID(r.Field(record.KindPicture)))}},
		{"type", concept(r.Kind)},
		{"date", instant(r.Time)},
		{"description", english.Of(clinic.Describe(r))},
		{"content", list{object{{"attachment", attachment}}}},
		{"context", object{{"related", units}}},
	})
}

// pictureID is shared by a picture's document and its photo's.
func pictureID(key string) any {
	return when(key != "", object{{"system", ownSystem + record.KindPicture}, {"value", key}})
}

// picture gives a document whose attachment is the image. It has the words and the time of its photo, which may be nil.
func picture(r *record.Record, chart *notes, image record.Image, photo *record.Record) object {
	taken := cmp.Or(photo, r)
	attachment := object{{"contentType", image.MediaType}, {"data", image.File}, {"size", len(image.File)}, {"title", taken.Field("text")}, {"creation", instant(taken.At())}}
	return resource("DocumentReference", r.ID.String(), object{
		status(r, "current"), chart.subject(r),
		{"identifier", list{pictureID(r.Entities[0].Key)}},
		{"type", concept(record.KindPicture)},
		{"date", instant(r.Time)},
		{"description", english.Of(clinic.Describe(taken))},
		{"content", list{object{{"attachment", attachment}}}},
		{"context", when(photo != nil, object{{"related", list{object{{"reference", "DocumentReference/" + taken.ID.String()}}}}})},
	})
}
