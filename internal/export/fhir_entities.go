package export

import (
	"strings"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
)

// entityResources describes a patient and their stay, or a blood unit.
func (s *survey) entityResources(entity event.Entity) ([]object, error) {
	if entity.Type == clinic.UnitType {
		unit, err := s.site().Unit(entity.Key)
		if err != nil {
			return nil, err
		}
		return []object{product(unit)}, nil
	}
	p, err := s.site().Summary(entity.Key)
	return []object{patient(p), encounter(p)}, err
}

var genders = map[string]string{"m": "male", "male": "male", "f": "female", "female": "female", "other": "other", "unknown": "unknown"}

func patient(p clinic.Summary) object {
	born, err := time.Parse(time.DateOnly, p.Born)
	return object{
		"resourceType": "Patient",
		"id":           keyID(p.Key),
		"identifier":   list{object{"system": ownSystem + clinic.PatientType, "value": p.Key}},
		"active":       p.MergedInto == "",
		"name": list{
			concept(p.Name),
			when(p.Alias != "", object{"use": "temp", "text": p.Alias}),
		},
		"gender":          genders[strings.ToLower(p.Sex)],
		"birthDate":       when(err == nil && born.Year() > 0, p.Born),
		"deceasedBoolean": when(p.Discharged == "died", true),
		"link":            list{when(p.MergedInto != "", object{"type": "replaced-by", "other": reference("Patient", p.MergedInto)})},
	}
}

func encounter(p clinic.Summary) object {
	status := "in-progress"
	if p.Discharged != "" {
		status = "finished"
	}
	return object{
		"resourceType":    "Encounter",
		"id":              keyID(p.Key),
		"status":          status,
		"class":           coding("http://terminology.hl7.org/CodeSystem/v3-ActCode", "IMP", ""),
		"subject":         reference("Patient", p.Key),
		"reasonCode":      list{concept(p.Complaint)},
		"location":        list{when(p.Place.Ward != "", object{"location": display("Ward " + p.Place.Ward)})},
		"hospitalization": object{"dischargeDisposition": concept(p.Discharged)},
	}
}

func product(u *clinic.Unit) object {
	status := "unavailable"
	if u.Fate == clinic.FateInStock {
		status = "available"
	}
	return object{
		"resourceType":    "BiologicallyDerivedProduct",
		"id":              keyID(u.Key),
		"identifier":      list{object{"system": ownSystem + clinic.UnitType, "value": u.Key}},
		"productCategory": "fluid",
		"productCode":     concept(u.Group + " " + u.Product),
		"status":          status,
	}
}
