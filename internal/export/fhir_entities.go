package export

import (
	"maps"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
)

// entityResources describes a patient and their stay, or a blood unit.
func (s *survey) entityResources(entity event.Entity) ([]object, error) {
	if entity.Type == clinic.UnitType {
		if s.amended.KeyFor(entity.Type, entity.Key) != entity.Key {
			return nil, nil // a slip for another label, which would count the bag twice
		}
		unit, err := s.site().Unit(entity.Key)
		if err != nil {
			return nil, err
		}
		return []object{product(unit, s.now)}, nil
	}
	if _, folded := s.summaries[entity.Key]; !folded {
		family, err := s.site().Family(entity.Key)
		if err != nil {
			return nil, err
		}
		maps.Copy(s.summaries, family)
	}
	p := s.summaries[entity.Key]
	delete(s.summaries, entity.Key)
	return []object{patient(p), encounter(p)}, nil
}

var genders = map[string]string{"m": "male", "male": "male", "f": "female", "female": "female", "other": "other", "unknown": "unknown"}

func patient(p clinic.Summary) object {
	return resource("Patient", keyID(p.Key), object{
		{"identifier", list{object{{"system", ownSystem + clinic.PatientType}, {"value", p.Key}}}},
		{"active", p.MergedInto == ""},
		{"name", list{
			concept(p.Name),
			when(p.Alias != "", object{{"use", "temp"}, {"text", p.Alias}}),
		}},
		{"gender", genders[strings.ToLower(p.Sex)]},
		{"birthDate", when(isDate(p.Born), p.Born)},
		{"deceasedBoolean", when(p.Discharged == "died", true)},
		{"link", list{when(p.MergedInto != "", object{{"type", "replaced-by"}, {"other", reference("Patient", p.MergedInto)}})}},
	})
}

// isDate reports whether text is a FHIR date, which may be only a year or a month.
func isDate(text string) bool {
	layout := time.DateOnly[:min(len(text), len(time.DateOnly))]
	date, err := time.Parse(layout, text)
	return err == nil && date.Year() > 0 && slices.Contains([]string{"2006", "2006-01", time.DateOnly}, layout)
}

func encounter(p clinic.Summary) object {
	status := "in-progress"
	switch {
	case p.MergedInto != "":
		status = "entered-in-error" // the stay is the surviving patient's, and must count once
	case p.Discharged != "":
		status = "finished"
	}
	return resource("Encounter", keyID(p.Key), object{
		{"status", status},
		{"class", coding(hl7+"v3-ActCode", "IMP", "")},
		{"subject", reference("Patient", p.Key)},
		{"reasonCode", list{concept(p.Complaint)}},
		{"location", list{when(p.Place.Ward != "", object{{"location", display("Ward " + p.Place.Ward)}})}},
		{"hospitalization", object{{"dischargeDisposition", concept(p.Discharged)}}},
	})
}

func product(u *clinic.Unit, now int64) object {
	status := "unavailable"
	if u.Available(now, clinic.DefaultLimits) {
		status = "available"
	}
	return resource("BiologicallyDerivedProduct", keyID(u.Key), object{
		{"identifier", list{object{{"system", ownSystem + clinic.UnitType}, {"value", u.Key}}}},
		{"productCategory", "fluid"},
		{"productCode", concept(u.Group + " " + u.Product)},
		{"status", status},
	})
}
