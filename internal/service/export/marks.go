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
