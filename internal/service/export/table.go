package export

import "io"

// WriteTable writes a CSV file that a spreadsheet opens as it is, and in which every cell stays text.
// The first column holds identifiers, such as wristbands.
func WriteTable(w io.Writer, columns []string, rows [][]string) error {
	text := appendRow([]byte(byteOrderMark), columns...)
	for _, row := range rows {
		cells := []string{identifier(row[0])}
		for _, cell := range row[1:] {
			cells = append(cells, inert(cell))
		}
		text = appendRow(text, cells...)
	}
	_, err := w.Write(text)
	return err
}
