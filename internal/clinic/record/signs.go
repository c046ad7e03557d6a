package record

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// A Sign is one number in a set of vital signs.
type Sign struct {
	Field string
	Name  phrase.Phrase
	kinds.Range
	kinds.Sign
	// LOINC is the sign's code, and UCUM its unit's. A sign with no unit is itself a score.
	LOINC, UCUM string
}

// notTaken are the ways to say that nobody tried. "Unrecordable" is not one: that is a finding.
var notTaken = []string{"not taken", "not done", "not measured"}

// Signs are all the vital signs. Those that are scored are in the order in which a flag names them.
var Signs = func() (all []Sign) {
	for _, f := range kinds.Of(KindVitals).Fields {
		all = append(all, Sign{Field: f.Name, Name: f.Said.Phrase(), Range: *f.Likely, Sign: f.Sign, LOINC: f.LOINC, UCUM: f.UCUM})
	}
	return all
}()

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
	if !ok || n < 0 || s.Capped && n > s.Most {
		return 0, Unreadable
	}
	return n, Readable
}

func (s *Sign) parse(written string) (float64, bool) {
	for _, unit := range s.Suffixes {
		bare := strings.TrimSpace(strings.TrimSuffix(written, unit))
		if n, err := words.ParseNumber(bare); err == nil {
			return n, true
		}
		if n, found := s.Words[bare]; found {
			return n, true
		}
	}
	return 0, false
}
