// Package sheet reads rows of cells, as a person types them or a spreadsheet saves or pastes them.
package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// Separators are those that lists come with. The ones that are rarest inside a cell come first.
const Separators = "\t;|,"

// A Row is a line of the list that is not blank. Its last cell is not empty.
type Row struct {
	Line  int
	Cells []string
}

var (
	lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	// wordy tells a row from a blank line or a ruled one.
	wordy = regexp.MustCompile(`[\pL\pN]`)
	// sepLine is how some exports tell Excel their separator.
	sepLine = regexp.MustCompile(`^sep=.\n`)
	// workbook is how the files of Excel and LibreOffice begin.
	workbook = [][]byte{[]byte("PK\x03\x04"), []byte("\xd0\xcf\x11\xe0")}
)

const saveAdvice = `save it as "CSV UTF-8", or copy the cells and paste them`

// Text decodes UTF-8, or UTF-16 with its byte-order mark. An older code page is refused: nothing in a file says which
// one it is, and a wrong guess would misspell names.
func Text(data []byte) (string, error) {
	for _, start := range workbook {
		if bytes.HasPrefix(data, start) {
			return "", errors.New("the list is a spreadsheet's own file; " + saveAdvice)
		}
	}
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil || !utf8.Valid(data) || bytes.IndexByte(data, 0) >= 0 {
		return "", errors.New("the list is not UTF-8 text; " + saveAdvice)
	}
	return sepLine.ReplaceAllString(lineEnds.Replace(norm.NFC.String(string(data))), "\n"), nil
}

// Rows cuts a Text into cells.
func Rows(text string, separator rune) (rows []Row, _ error) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma = separator
	reader.FieldsPerRecord = -1
	reader.LazyQuotes = true
	reader.TrimLeadingSpace = separator != '\t'
	unclosed := strings.Count(text, `"`)%2 == 1
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		}
		if err != nil {
			return rows, err
		}
		line, _ := reader.FieldPos(0)
		all := strings.Join(cells, "")
		if unclosed && strings.Contains(all, "\n") {
			return rows, fmt.Errorf("line %d has a quotation mark that is never closed", line)
		}
		if wordy.MatchString(all) {
			rows = append(rows, Row{line, tidy(cells)})
		}
	}
}

// tidy evens out the spaces in each cell, and drops the empty cells at the end.
func tidy(cells []string) []string {
	for i, cell := range cells {
		cells[i] = strings.Join(strings.Fields(cell), " ")
	}
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

// Cell is empty beyond the row's end.
func (r Row) Cell(column int) string {
	if column < 0 || column >= len(r.Cells) {
		return ""
	}
	return r.Cells[column]
}
