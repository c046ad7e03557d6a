package export

import (
	"io"
	"slices"
)

// WriteTable writes a CSV file that a spreadsheet opens as it is. Every cell stays text, but for those of the named
// columns, which have true or false.
func WriteTable(w io.Writer, columns []string, rows [][]string, flags ...string) error {
	text := appendRow([]byte(byteOrderMark), columns...)
	for _, row := range rows {
		cells := slices.Clone(row)
		for i, cell := range cells {
			if !slices.Contains(flags, columns[i]) {
				cells[i] = identifier(cell)
			}
		}
		text = appendRow(text, cells...)
	}
	_, err := w.Write(text)
	return err
}
