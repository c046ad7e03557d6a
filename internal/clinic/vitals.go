package clinic

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A Sign is the latest reading of one vital sign.
type Sign struct {
	Name   phrase.Phrase `json:"name"`  // that of one of record.Measures
	Value  string        `json:"value"` // as it was written
	At     int64         `json:"at"`
	Record event.ID      `json:"record"`
	// Unlikely is set on a reading that is probably a slip of the finger, or was not understood.
	Unlikely bool `json:"unlikely,omitempty"`
}

func unlikely(m record.Measure, r *record.Record) bool {
	doubted := slices.ContainsFunc(m.Fields, func(field string) bool {
		sign := record.SignOf(field)
		_, legibility := sign.In(r)
		return legibility == record.Unreadable || signDoubt(sign, r) != ""
	})
	return doubted || len(m.Fields) > 1 && pressureDoubt(r) != ""
}

// orderedVitals are what worstOrder gives for a patient's latest stay.
type orderedVitals struct{ worst, deciding record.History }

// orderedVitals works them out once, since the score, the weight and the alerts all need them.
func (p person) orderedVitals() orderedVitals {
	ordered, known := p.family.vitals[p.Person]
	if !known {
		ordered.worst, ordered.deciding = p.worstOrder(p.stays.InCareOrder(p.stays.Last().Records.Of(record.KindVitals)))
		p.family.vitals[p.Person] = ordered
	}
	return ordered
}

// vitals gives the latest stay's sets of vital signs, in order of care.
func (p person) vitals() record.History { return slices.Clone(p.orderedVitals().worst) }

// scoredVitals gives those that say how the patient is now. After a discharge, only those under To sort can.
func (p person) scoredVitals() record.History {
	ended := p.stays.Last().Outcome != ""
	return slices.DeleteFunc(p.vitals(), func(r *record.Record) bool { return ended && !p.stays.Unfiled(r) })
}

// signs gives the last reading of each sign, from vitals that are in order of care.
func signs(vitals record.History) []Sign {
	found := []Sign{}
	for _, m := range record.Measures {
		for _, r := range slices.Backward(vitals) {
			if value := m.In(r); value != "" {
				found = append(found, Sign{Name: m.Name, Value: value, At: r.At(), Record: r.ID, Unlikely: unlikely(m, r)})
				break
			}
		}
	}
	return found
}
