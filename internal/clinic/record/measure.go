package record

import (
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// A Measure is a vital sign, and the fields that a reading of it is in.
type Measure struct {
	Name   phrase.Phrase
	Fields []string
}

// Measures are the vital signs that a chart shows.
var Measures = []Measure{
	{phrase.Say("sign.pulse"), []string{"pulse"}},
	{phrase.Say("sign.pressure"), []string{"systolic", "diastolic"}},
	{phrase.Say("sign.resp"), []string{"resp"}},
	{phrase.Say("sign.spo2"), []string{"spo2"}},
	{phrase.Say("sign.oxygen"), []string{"oxygen"}},
	{phrase.Say("sign.temp"), []string{"temp"}},
	{phrase.Say("sign.gcs"), []string{"gcs"}},
	{phrase.Say("sign.refill"), []string{"refill"}},
	{phrase.Say("sign.pain"), []string{"pain"}},
	{phrase.Say("sign.weight"), []string{"weight"}},
}

// In gives the reading that a record has, or nothing. Half a blood pressure shows which half it is.
func (m Measure) In(r *Record) string {
	if len(m.Fields) == 1 {
		return r.Quantity(m.Fields[0])
	}
	systolic := r.Quantity(m.Fields[0])
	diastolic := r.Quantity(m.Fields[1])
	if systolic == "" && diastolic != "" {
		systolic = "?"
	}
	return words.Joined("/", systolic, diastolic)
}
