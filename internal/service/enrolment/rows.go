package enrolment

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

// A row is a line of the list that is not blank. Its last cell is not empty.
type row struct {
	line  int
	cells []string
}

var (
	lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	quoted   = regexp.MustCompile(`"[^"\n]*"`)
	// wordy tells a row from a blank line or a ruled one.
	wordy = regexp.MustCompile(`[\pL\pN]`)
	// sepLine is how some exports tell Excel their separator.
	sepLine = regexp.MustCompile(`^sep=.\n`)
)

func readRows(data []byte) (rows []row, err error) {
	data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil || !utf8.Valid(data) || bytes.IndexByte(data, 0) >= 0 {
		return nil, errors.New(`the list is not UTF-8 text; save it as "CSV UTF-8", or copy the cells and paste them`)
	}
	text := sepLine.ReplaceAllString(lineEnds.Replace(norm.NFC.String(string(data))), "\n")
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma = separatorOf(text)
	reader.FieldsPerRecord = -1
	reader.LazyQuotes = true
	reader.TrimLeadingSpace = reader.Comma != '\t'
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		}
		if err != nil {
			return nil, err
		}
		line, _ := reader.FieldPos(0)
		if strings.Contains(strings.Join(cells, ""), "\n") && strings.Count(text, `"`)%2 == 1 {
			return nil, fmt.Errorf("line %d has a quotation mark that is never closed", line)
		}
		if wordy.MatchString(strings.Join(cells, "")) {
			rows = append(rows, row{line, tidy(cells)})
		}
	}
}

// separatorOf picks the separator that is on the most lines. A name may have a comma, but seldom a semicolon and
// never a tab, so those win a tie.
func separatorOf(text string) rune {
	text = quoted.ReplaceAllString(text, "")
	best := ','
	most := 0
	for _, separator := range "\t;|," {
		lines := 0
		for line := range strings.Lines(text) {
			if strings.ContainsRune(line, separator) {
				lines++
			}
		}
		if lines > most {
			best = separator
			most = lines
		}
	}
	return best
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

// cell is empty beyond the row's end.
func (r row) cell(column int) string {
	if column < 0 || column >= len(r.cells) {
		return ""
	}
	return r.cells[column]
}
