package export

import (
	"bufio"
	"io"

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
	head := bufio.NewWriter(w)
	_, _ = head.Write(encode(nil, outcome(standing))) // Flush gives any error
	for _, entity := range s.entities {
		resources, err := s.entityResources(entity)
		if err != nil {
			return err
		}
		_, _ = head.Write(encode(head.AvailableBuffer(), resources...))
	}
	if err := head.Flush(); err != nil {
		return err
	}
	return writeAll(w, src, func(lines []byte, e *event.Entry) []byte {
		r := s.clocks.Record(e)
		s.amended.Amend(r)
		r.Author = src.Author(r.ID)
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
