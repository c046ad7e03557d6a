package record

import (
	"bytes"
	"slices"

	"lifeboat/internal/clinic/words"
)

// A Measure is a vital sign, and the fields that a reading of it is in.
type Measure struct {
	Name   string
	Fields []string
}

// Measures are the vital signs that a chart shows.
var Measures = []Measure{
	{"pulse", []string{"pulse"}},
	{"BP", []string{"systolic", "diastolic"}},
	{"resp", []string{"resp"}},
	{"SpO2", []string{"spo2"}},
	{"temp", []string{"temp"}},
	{"GCS", []string{"gcs"}},
	{"pain", []string{"pain"}},
	{"weight (kg)", []string{"weight"}},
}

// In gives the reading that a record has, or nothing. Half a blood pressure shows which half it is.
func (m Measure) In(r *Record) string {
	if !m.mayBeIn(r) {
		return ""
	}
	if len(m.Fields) == 1 {
		return r.Field(m.Fields[0])
	}
	systolic := r.Field(m.Fields[0])
	diastolic := r.Field(m.Fields[1])
	if systolic == "" && diastolic != "" {
		systolic = "?"
	}
	return words.Joined("/", systolic, diastolic)
}

// mayBeIn is a quick test, for a sign that a long chart has never had.
func (m Measure) mayBeIn(r *Record) bool {
	return slices.ContainsFunc(m.Fields, func(field string) bool { return bytes.Contains(r.Body, []byte(field)) })
}
