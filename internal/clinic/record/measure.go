package record

import (
	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/model/phrase"
)

// A Measure is a vital sign, and the fields that a reading of it is in.
type Measure struct {
	Name   phrase.Phrase
	Fields []string
}

// Measures are the vital signs that a chart shows.
var Measures = func() (all []Measure) {
	for _, part := range kinds.Of(KindVitals).Line.Parts {
		all = append(all, Measure{Name: part.Name.Phrase(), Fields: part.Fields})
	}
	return all
}()

// In gives the reading that a record has, or nothing.
func (m Measure) In(r *Record) string {
	if len(m.Fields) == 1 {
		return r.Quantity(m.Fields[0])
	}
	return r.ratio(m.Fields[0], m.Fields[1])
}
