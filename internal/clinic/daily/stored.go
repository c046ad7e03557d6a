package daily

import (
	"iter"

	"lifeboat/internal/model/event"
)

// A Stored is a Patient in a form that can be written as CBOR.
type Stored struct {
	_                         struct{} `cbor:",toarray"`
	Key, Name, Sex, Age, Born string
	Facts                     []storedFact
}

type storedFact struct {
	_           struct{} `cbor:",toarray"`
	Source      Source
	At, Until   int64
	Record      event.ID
	Text        string
	With        []string
	Stay        int
	OfOperation bool
}

// Stored gives the patient in a form that can be written.
func (p *Patient) Stored() Stored {
	s := Stored{Key: p.Key, Name: p.Name, Sex: p.sex, Age: p.age, Born: p.born}
	for _, f := range p.facts {
		s.Facts = append(s.Facts, storedFact{Source: f.source, At: f.at, Until: f.until, Record: f.record, Text: f.text, With: f.with, Stay: f.stay, OfOperation: f.ofOperation})
	}
	return s
}

// Patient undoes Patient.Stored.
func (s *Stored) Patient() *Patient {
	p := &Patient{Key: s.Key, Name: s.Name, sex: s.Sex, age: s.Age, born: s.Born}
	for _, f := range s.Facts {
		p.facts = append(p.facts, fact{source: f.Source, at: f.At, until: f.Until, record: f.Record, text: f.Text, with: f.With, stay: f.Stay, ofOperation: f.OfOperation})
	}
	return p
}

// Times gives the first and the last moment of each fact. The patient is in the report of no day that all of them miss.
func (p *Patient) Times() iter.Seq2[int64, int64] {
	return func(yield func(first, last int64) bool) {
		for _, f := range p.facts {
			last := f.at
			if f.until != 0 {
				last = max(f.at, f.until)
			}
			if !yield(f.at, last) {
				return
			}
		}
	}
}
