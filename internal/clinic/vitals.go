package clinic

import (
	"bytes"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
)

// A Sign is the latest reading of one vital sign.
type Sign struct {
	Name   string   `json:"name"`  // pulse, BP, resp, SpO2, temp, GCS, pain or weight
	Value  string   `json:"value"` // as it was written
	At     int64    `json:"at"`
	Record event.ID `json:"record"`
	// Unlikely is set on a reading that is probably a slip of the finger.
	Unlikely bool `json:"unlikely,omitempty"`
}

// A measure is a vital sign, and the fields that a reading of it is in.
type measure struct {
	name   string
	fields []string
}

var measures = []measure{
	{"pulse", []string{"pulse"}},
	{"BP", []string{"systolic", "diastolic"}},
	{"resp", []string{"resp"}},
	{"SpO2", []string{"spo2"}},
	{"temp", []string{"temp"}},
	{"GCS", []string{"gcs"}},
	{"pain", []string{"pain"}},
	{"weight", []string{"weight"}},
}

// in gives the reading that a record has, or nothing. Half a blood pressure shows which half it is.
func (m measure) in(r *record.Record) string {
	if len(m.fields) == 1 {
		return r.Field(m.fields[0])
	}
	systolic := r.Field(m.fields[0])
	diastolic := r.Field(m.fields[1])
	if systolic == "" && diastolic != "" {
		systolic = "?"
	}
	return words.Joined("/", systolic, diastolic)
}

func (m measure) unlikelyIn(r *record.Record) bool {
	outside := slices.ContainsFunc(likelyRanges[record.KindVitals], func(likely likelyRange) bool {
		_, outside := likely.excludes(r)
		return outside && slices.Contains(m.fields, likely.field)
	})
	return outside || len(m.fields) > 1 && pressureDoubt(r) != ""
}

// quicklyIn is in, for a search through a long chart.
func (m measure) quicklyIn(r *record.Record) string {
	if !m.mayBeIn(r) {
		return ""
	}
	return m.in(r)
}

// mayBeIn is a quick test, for a sign that a long chart has never had.
func (m measure) mayBeIn(r *record.Record) bool {
	return slices.ContainsFunc(m.fields, func(field string) bool { return bytes.Contains(r.Body, []byte(field)) })
}

// signs gives the last reading of each sign, from vitals that are in order of care.
func signs(vitals record.History) []Sign {
	found := []Sign{}
	for _, m := range measures {
		for _, r := range slices.Backward(vitals) {
			if value := m.quicklyIn(r); value != "" {
				found = append(found, Sign{Name: m.name, Value: value, At: r.At(), Record: r.ID, Unlikely: m.unlikelyIn(r)})
				break
			}
		}
	}
	return found
}

func describeVitals(r *record.Record) string {
	var readings []string
	for _, m := range measures {
		readings = append(readings, words.Labelled(m.name, m.in(r)))
	}
	return words.Joined(": ", "Vitals", words.Joined(", ", readings...))
}
