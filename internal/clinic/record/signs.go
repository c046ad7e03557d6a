package record

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// A Sign is one number in a set of vital signs.
type Sign struct {
	Field string
	Name  phrase.Phrase
	// Least and Most are where a reading lies unless a finger slipped. They are wide: they do not judge a patient.
	Least, Most float64
	// Scored says that an early warning score can take the sign.
	Scored bool
	// LOINC is the sign's code, and UCUM its unit's. A sign with no unit is itself a score.
	LOINC, UCUM string

	capped bool               // its scale ends at Most, which is healthy, so a higher number is no reading at all
	units  []string           // what may be written after the number, in small letters
	named  map[string]float64 // the readings that are written as no number
}

// notTaken are the ways to say that nobody tried. "Unrecordable" is not one: that is a finding.
var notTaken = []string{"not taken", "not done", "not measured"}

var perMinute = []string{"/min", "bpm"}

// Signs are all the vital signs. Those that are scored are in the order in which a flag names them.
var Signs = []Sign{
	{Field: "systolic", Name: phrase.Say("doubt.systolic"), Most: 300, Scored: true, LOINC: "8480-6", UCUM: "mm[Hg]", units: []string{"mmhg"}},
	{Field: "diastolic", Name: phrase.Say("doubt.diastolic"), Most: 200, LOINC: "8462-4", UCUM: "mm[Hg]", units: []string{"mmhg"}},
	{Field: "gcs", Name: phrase.Say("sign.gcs"), Least: 3, Most: 15, Scored: true, LOINC: "9269-2", capped: true, units: []string{"/15"}},
	{Field: "pulse", Name: phrase.Say("sign.pulse"), Most: 300, Scored: true, LOINC: "8867-4", UCUM: "/min", units: perMinute},
	{Field: "resp", Name: phrase.Say("sign.resp"), Most: 100, Scored: true, LOINC: "9279-1", UCUM: "/min", units: perMinute},
	{Field: "spo2", Name: phrase.Say("sign.spo2"), Least: 30, Most: 100, Scored: true, LOINC: "2708-6", UCUM: "%", capped: true, units: []string{"%"}},
	{
		Field: "oxygen", Name: phrase.Say("sign.oxygen"), Most: 80, Scored: true, LOINC: "3151-8", UCUM: "L/min",
		units: []string{"l/min", "lpm", "l"}, named: map[string]float64{"room air": 0, "air": 0, "ra": 0, "none": 0, "no": 0, "false": 0},
	},
	{Field: "temp", Name: phrase.Say("sign.temp"), Least: 20, Most: 45, Scored: true, LOINC: "8310-5", UCUM: "Cel", units: []string{"°c", "c"}},
	{
		Field: "refill", Name: phrase.Say("sign.refill"), Most: 20, Scored: true, LOINC: "44971-0", UCUM: "s",
		units: []string{"seconds", "secs", "sec", "s"}, named: map[string]float64{"<2": 2, "< 2": 2, "≤2": 2, "≤ 2": 2},
	},
	{Field: "pain", Name: phrase.Say("sign.pain"), Most: 10, LOINC: "72514-3", units: []string{"/10"}},
	{Field: "weight", Name: phrase.Say("doubt.weight"), Least: 0.3, Most: 400, LOINC: "29463-7", UCUM: "kg", units: []string{"kg"}},
}

// SignOf gives the sign with a field, which must be one of Signs.
func SignOf(field string) *Sign {
	return &Signs[slices.IndexFunc(Signs, func(s Sign) bool { return s.Field == field })]
}

// A Legibility says whether a record has a sign, and whether that could be read.
type Legibility int

// The three answers for a sign.
const (
	Absent Legibility = iota
	Readable
	Unreadable
)

// In reads the sign from a record. Its number may be text, and may have the sign's own unit after it.
func (s *Sign) In(r *Record) (float64, Legibility) {
	v := r.Get(s.Field)
	if !v.Exists() {
		return 0, Absent
	}
	n, ok := NumberOf(v)
	if !ok {
		if words.IsUnknown(AsWritten(v)) || slices.Contains(notTaken, strings.ToLower(Text(v))) {
			return 0, Absent
		}
		n, ok = s.parse(strings.ToLower(Text(v)))
	}
	if !ok || n < 0 || s.capped && n > s.Most {
		return 0, Unreadable
	}
	return n, Readable
}

func (s *Sign) parse(written string) (float64, bool) {
	for _, unit := range s.units {
		bare := strings.TrimSpace(strings.TrimSuffix(written, unit))
		if n, err := words.ParseNumber(bare); err == nil {
			return n, true
		}
		if n, found := s.named[bare]; found {
			return n, true
		}
	}
	return 0, false
}
