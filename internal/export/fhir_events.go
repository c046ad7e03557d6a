package export

import (
	"cmp"
	"strconv"
	"strings"

	"lifeboat/internal/clinic"
)

const (
	loinc = "http://loinc.org"
	ucum  = "http://unitsofmeasure.org"
	hl7   = "http://terminology.hl7.org/CodeSystem/"
)

// eventResource maps one event. Whatever has no resource of its own becomes a document that holds its body.
func (s *survey) eventResource(r *clinic.Record) object {
	var resource object
	switch patient := r.Key(clinic.PatientType) != ""; {
	case patient && r.Kind == clinic.KindTriage:
		resource = triage(r)
	case patient && r.Kind == clinic.KindVitals:
		resource = vitals(r)
	case patient && r.Kind == clinic.KindAllergy:
		resource = allergy(r)
	case isOrder(r):
		resource = s.order(r)
	case patient && r.Kind == clinic.KindDose:
		resource = s.dose(r)
	case patient && (r.Kind == clinic.KindSurgery || r.Kind == clinic.KindTransfusion):
		resource = procedure(r)
	default:
		resource = document(r)
	}
	resource["id"] = r.ID.String()
	if _, has := resource["status"]; has && r.Struck {
		resource["status"] = "entered-in-error"
	}
	return resource
}

func subject(r *clinic.Record) any { return reference("Patient", r.Key(clinic.PatientType)) }

// notes carries the chart's own line, which has the fields that the resource has no place for.
func notes(r *clinic.Record) list { return list{concept(r.Describe())} }

func observation(r *clinic.Record, code string) object {
	return object{
		"resourceType": "Observation", "status": "final", "code": concept(code),
		"subject": subject(r), "effectiveDateTime": instant(r.At()), "note": notes(r),
	}
}

func triage(r *clinic.Record) object {
	t, o := r.Triage(), observation(r, "Triage category")
	o["method"], o["valueCodeableConcept"] = concept(t.Scheme), concept(t.Category)
	return o
}

var measures = []struct{ field, code, unit string }{
	{"pulse", "8867-4", "/min"},
	{"systolic", "8480-6", "mm[Hg]"},
	{"diastolic", "8462-4", "mm[Hg]"},
	{"resp", "9279-1", "/min"},
	{"spo2", "59408-5", "%"},
	{"temp", "8310-5", "Cel"},
	{"gcs", "9269-2", "{score}"},
	{"pain", "72514-3", "{score}"},
}

func vitals(r *clinic.Record) object {
	var components list
	for _, m := range measures {
		if value, ok := r.Number(m.field); ok {
			quantity := object{"value": value, "system": ucum, "code": m.unit}
			components = append(components, object{"code": coded(loinc, m.code), "valueQuantity": quantity})
		}
	}
	o := observation(r, "Vital signs")
	o["component"] = components
	return o
}

func allergy(r *clinic.Record) object {
	a := r.Allergy()
	return object{
		"resourceType": "AllergyIntolerance", "patient": subject(r), "recordedDate": instant(r.At()), "note": notes(r),
		"code":               concept(a.Substance),
		"reaction":           list{object{"manifestation": list{concept(a.Reaction)}}},
		"clinicalStatus":     when(!r.Struck, coded(hl7+"allergyintolerance-clinical", "active")),
		"verificationStatus": when(r.Struck, coded(hl7+"allergyintolerance-verification", "entered-in-error")),
	}
}

func medication(r *clinic.Record) object { return concept(cmp.Or(cleaned(r.Drug()), "not stated")) }

func (s *survey) order(r *clinic.Record) object {
	o, status := r.Order(), "active"
	if o.Stopped || s.orders[r.ID] {
		status = "stopped"
	}
	return object{
		"resourceType": "MedicationRequest", "status": status, "intent": "order", "subject": subject(r), "note": notes(r),
		"medicationCodeableConcept": medication(r),
		"authoredOn":                instant(o.Time),
		"dosageInstruction": list{object{
			"text":   o.Dose,
			"route":  concept(o.Route),
			"timing": when(o.EveryH > 0, object{"repeat": object{"frequency": 1, "period": o.EveryH, "periodUnit": "h"}}),
		}},
	}
}

func (s *survey) dose(r *clinic.Record) object {
	status := "completed"
	if !r.Given() {
		status = "not-done"
	}
	order := r.Ref("order")
	_, ordered := s.orders[order]
	return object{
		"resourceType": "MedicationAdministration", "status": status, "subject": subject(r), "note": notes(r),
		"statusReason":              when(!r.Given(), list{concept(r.Field("reason"))}),
		"medicationCodeableConcept": medication(r),
		"effectiveDateTime":         instant(r.At()),
		"performer":                 list{object{"actor": display(r.Field("by"))}},
		"request":                   when(ordered, object{"reference": "MedicationRequest/" + order.String()}),
		"dosage":                    dosage(r),
	}
}

// dosage is only there for an amount such as "20 mg": R4 allows none without a quantity.
func dosage(r *clinic.Record) any {
	amount, unit, _ := strings.Cut(r.Field("dose"), " ")
	value, err := strconv.ParseFloat(amount, 64)
	return when(err == nil && strings.Trim(amount, "0123456789.") == "",
		object{"dose": object{"value": value, "unit": unit}, "route": concept(r.Field("route"))})
}

func procedure(r *clinic.Record) object {
	p := object{
		"resourceType": "Procedure", "status": "completed", "subject": subject(r), "note": notes(r),
		"code":       concept(cmp.Or(r.Field("procedure"), r.Kind)),
		"reasonCode": list{concept(r.Field("indication"))},
		"bodySite":   list{concept(r.Field("side"))},
	}
	start, started := r.Moment("start")
	if end, ended := r.Moment("end"); started && ended && start <= end {
		p["performedPeriod"] = object{"start": instant(start), "end": instant(end)}
	} else {
		p["performedDateTime"] = instant(cmp.Or(start, r.At()))
	}
	// R4's usedReference cannot point to a blood product.
	if unit := r.Key(clinic.UnitType); unit != "" {
		p["extension"] = list{object{"url": ownSystem + "blood-product", "valueReference": reference("BiologicallyDerivedProduct", unit)}}
	}
	return p
}

func document(r *clinic.Record) object {
	first := r.Entities[0]
	return object{
		"resourceType": "DocumentReference", "status": "current", "subject": subject(r),
		"type":        concept(r.Kind),
		"date":        instant(r.Time),
		"description": r.Describe(),
		"content":     list{object{"attachment": object{"contentType": "application/json", "data": []byte(r.Body), "title": first.Type + " " + first.Key}}},
		"context":     object{"related": list{reference("BiologicallyDerivedProduct", r.Key(clinic.UnitType))}},
	}
}

// provenance says which phone wrote a resource, for whom, and where it is in the ledger.
func provenance(r *clinic.Record, of object) object {
	agent := func(role, name string) any {
		return when(cleaned(name) != "", object{"type": coded(hl7+"provenance-participant-type", role), "who": display(name)})
	}
	return object{
		"resourceType": "Provenance", "id": r.ID.String(), "recorded": instant(r.Time),
		"target": list{object{"reference": of["resourceType"].(string) + "/" + r.ID.String()}},
		"agent":  list{agent("author", cmp.Or(r.Author, "unknown phone")), agent("performer", r.Field("by")), agent("enterer", r.Field("recorder"))},
		"entity": list{object{"role": "source", "what": object{"identifier": object{"system": ownSystem + "position", "value": r.Position.String()}}}},
	}
}
