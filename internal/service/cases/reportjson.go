package cases

import (
	"bufio"
	"encoding/json"
	"io"

	"lifeboat/internal/clinic/daily"
)

// WriteJSON writes the report as one object, with the members of another. It goes out patient by
// patient, since a report's text is several times the size of the report.
func (r Report) WriteJSON(w io.Writer, more any) error {
	out := pieces{Writer: bufio.NewWriterSize(w, 32<<10)}
	out.open(struct {
		Report
		Rows      omitted `json:"rows,omitzero"`
		Uncounted omitted `json:"uncounted,omitzero"`
	}{Report: r})
	out.rows(`,"rows":[`, r.Rows)
	out.rows(`,"uncounted":[`, r.Uncounted)
	if rest := out.encode(more); len(rest) > len("{}") {
		out.text("," + string(rest[len("{"):len(rest)-len("}")]))
	}
	if out.text("}"); out.err != nil {
		return out.err
	}
	return out.Flush()
}

// An omitted field hides one of the same name in a struct that is embedded beside it.
type omitted struct{}

// pieces writes JSON a piece at a time. Its Writer keeps its own failure until it is flushed.
type pieces struct {
	*bufio.Writer
	err error // of an encoding
}

func (p *pieces) text(text string) { _, _ = p.WriteString(text) }

func (p *pieces) encode(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		p.err = err
		return []byte("{}")
	}
	return text
}

// open writes an object, but for its closing brace.
func (p *pieces) open(object any) {
	text := p.encode(object)
	_, _ = p.Write(text[:len(text)-len("}")])
}

func (p *pieces) rows(start string, rows []daily.Row) {
	p.text(start)
	for i, row := range rows {
		if i > 0 {
			p.text(",")
		}
		p.open(struct {
			daily.Row
			Patients omitted `json:"patients,omitzero"`
		}{Row: row})
		p.text(`,"patients":[`)
		for n := range row.Patients {
			if n > 0 {
				p.text(",")
			}
			_, _ = p.Write(p.encode(&row.Patients[n]))
		}
		p.text("]}")
	}
	p.text("]")
}
