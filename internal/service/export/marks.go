package export

import (
	"bytes"
	"fmt"
	"io"
	"slices"
)

// Marks are the fields by which a reader tells a whole JSON Lines export from its first part. They are on events' own lines,
// so every line is still an event. Releases up to 0.8.0 wrote neither.
type Marks struct {
	Begins bool `json:"begins_export"` // on the first line
	Ends   int  `json:"ends_export"`   // on the last: how many lines there are
}

// A Marker adds the Marks to the lines that pass through it. It keeps back the latest, which may be the last.
type Marker struct {
	out   io.Writer
	last  []byte
	lines int
}

// NewMarker begins an export.
func NewMarker(out io.Writer) *Marker { return &Marker{out: out} }

// Write takes one or more whole lines.
func (m *Marker) Write(text []byte) (int, error) {
	n, count := len(text), bytes.Count(text, []byte("\n"))
	if n == 0 {
		return 0, nil
	}
	if m.lines == 0 {
		first := bytes.IndexByte(text, '\n') + 1
		text = slices.Concat(withField(text[:first], "begins_export", true), text[first:])
	}
	m.lines += count
	last := bytes.LastIndexByte(text[:len(text)-1], '\n') + 1
	for _, earlier := range [][]byte{m.last, text[:last]} {
		if _, err := m.out.Write(earlier); err != nil {
			return 0, err
		}
	}
	m.last = append(m.last[:0], text[last:]...)
	return n, nil
}

// End writes the last line. It is called only if nothing has failed.
func (m *Marker) End() error {
	if m.lines == 0 {
		return nil
	}
	_, err := m.out.Write(withField(m.last, "ends_export", m.lines))
	return err
}

func withField(line []byte, name string, value any) []byte {
	return fmt.Appendf(nil, "%s,%q:%v}\n", bytes.TrimSuffix(line, []byte("}\n")), name, value)
}

// endColumn is the last of a CSV export. It is empty but in the last row, so a file with no such row was cut short.
const endColumn = "end"

// writeMarkedTable writes a heading, and then whole rows whose last cells are empty. It fills the last of those if nothing has failed.
func writeMarkedTable(w io.Writer, columns []string, writeRows func(io.Writer) error) error {
	if _, err := w.Write(appendRow([]byte(byteOrderMark), columns...)); err != nil {
		return err
	}
	rows := &openRow{out: w}
	if err := writeRows(rows); err != nil || !rows.open {
		return err
	}
	_, err := io.WriteString(w, "last row\n")
	return err
}

// An openRow keeps back the line feed of the latest row.
type openRow struct {
	out  io.Writer
	open bool
}

func (r *openRow) Write(rows []byte) (n int, err error) {
	if len(rows) == 0 {
		return 0, nil
	}
	if r.open {
		_, err = io.WriteString(r.out, "\n")
	}
	if r.open = true; err == nil {
		_, err = r.out.Write(rows[:len(rows)-1])
	}
	return len(rows), err
}
