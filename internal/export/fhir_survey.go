package export

import (
	"bytes"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
)

// A survey is what must be known of the whole history before its first resource can be written.
type survey struct {
	entities []event.Entity                 // patients and units, in order of first mention
	chains   map[event.Entity][]event.Entry // of each, only the entries of surveyedKinds
	struck   map[event.ID]bool
	orders   orders
}

var surveyedKinds = []string{
	clinic.KindRegister, clinic.KindMerge, clinic.KindMove, clinic.KindDischarge, clinic.KindCorrection, clinic.KindTransfusion,
	clinic.KindBloodReceive, clinic.KindBloodHandover, clinic.KindBloodReturn, clinic.KindBloodDiscard,
}

func takeSurvey(src Source) (*survey, error) {
	s := &survey{chains: map[event.Entity][]event.Entry{}, orders: orders{}}
	var corrections clinic.Corrections
	err := visitAll(src, func(e *event.Entry) {
		r := clinic.NewRecord(e)
		corrections.Add(r)
		s.keep(e)
		s.orders.add(r)
	})
	s.struck = corrections.Struck()
	return s, err
}

func (s *survey) keep(e *event.Entry) {
	for _, entity := range e.Entities {
		if entity.Type != clinic.PatientType && entity.Type != clinic.UnitType {
			continue
		}
		chain, known := s.chains[entity]
		if !known {
			s.entities = append(s.entities, entity)
		}
		if slices.Contains(surveyedKinds, e.Kind) {
			kept := *e
			kept.Body = bytes.Clone(e.Body) // or it would keep its whole page in memory
			chain = append(chain, kept)
		}
		s.chains[entity] = chain
	}
}

func (s *survey) site() clinic.Site {
	return clinic.Site{Read: func(e event.Entity) ([]event.Entry, error) { return s.chains[e], nil }}
}
