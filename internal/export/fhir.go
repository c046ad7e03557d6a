package export

import (
	"bytes"
	"io"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
)

// writeFHIR writes the standing, then each patient and blood unit as it is now, then each event with its provenance.
func writeFHIR(w io.Writer, src Source, standing Standing) error {
	s, err := takeSurvey(src)
	if err != nil {
		return err
	}
	meta := member{"meta", fixed(object{{"tag", list{coding(ownSystem+"standing", standing.State, standing.label())}}})}
	encode := func(lines []byte, resources ...object) []byte {
		for _, resource := range resources {
			lines = append(appendObject(lines, append(resource, meta)), '\n')
		}
		return lines
	}
	head := encode(nil, outcome(standing))
	for _, entity := range s.entities {
		resources, err := s.entityResources(entity)
		if err != nil {
			return err
		}
		head = encode(head, resources...)
	}
	if _, err := w.Write(head); err != nil {
		return err
	}
	return writeAll(w, src, func(lines []byte, e *event.Entry) []byte {
		r := clinic.NewRecord(e)
		r.Struck, r.Author = s.struck[r.ID], src.Author(r.ID)
		resources := s.eventResources(r)
		return encode(lines, append(resources, provenance(r, resources))...)
	})
}

func outcome(standing Standing) object {
	severity, code := "warning", "incomplete"
	if standing.Complete {
		severity, code = "information", "informational"
	}
	issue := object{{"severity", severity}, {"code", code}, {"details", concept(standing.Detail)}, {"diagnostics", "fingerprint " + standing.Fingerprint}}
	return resource("OperationOutcome", "standing", object{{"issue", list{issue}}})
}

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
