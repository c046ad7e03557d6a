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
	// Unlikely is set on a reading that is probably a slip of the finger.
	Unlikely bool `json:"unlikely,omitempty"`
}

func unlikely(m record.Measure, r *record.Record) bool {
	outside := slices.ContainsFunc(likelyRanges[record.KindVitals], func(likely likelyRange) bool {
		_, outside := likely.excludes(r)
		return outside && slices.Contains(m.Fields, likely.field)
	})
	return outside || len(m.Fields) > 1 && pressureDoubt(r) != ""
}

// vitals gives the latest stay's sets of vital signs, in order of care.
func (p person) vitals() record.History {
	return p.stays.InCareOrder(p.stays.Last().Records.Of(record.KindVitals))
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

func describeVitals(r *record.Record) phrase.Phrase {
	var readings []phrase.Phrase
	for _, m := range record.Measures {
		if value := m.In(r); value != "" {
			readings = append(readings, m.Name+" "+phrase.Plain(value))
		}
	}
	return phrase.Join(phrase.Colon, phrase.Say("record.vitals"), phrase.List(phrase.Comma, readings))
}
