// Package sheet reads rows of cells, as a person types them or a spreadsheet saves or pastes them.
package sheet

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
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
	Width int // how many cells it had, with the empty ones at its end
}

var (
	// lineEnds also drops the byte-order mark that is left inside when files are joined end to end.
	lineEnds = strings.NewReplacer("\r\n\ufeff", "\n", "\n\ufeff", "\n", "\r\n", "\n", "\r", "\n")
	// wordy tells a row from a blank line or a ruled one.
	wordy = regexp.MustCompile(`[\pL\pN]`)
	// sepLine is how some exports tell Excel their separator.
	sepLine = regexp.MustCompile(`^sep=.\n`)
	digits  = regexp.MustCompile(`\pN+`)
	// listMark is how a word processor begins each point of a list.
	listMark = regexp.MustCompile(`(?m)^(\d{1,2}[.)]|[•·*])\t`)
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
	lineStarts := startsOfLines(text)
	width := 0 // of the last row that is more than a title
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		}
		if err != nil {
			return rows, err
		}
		for i, cell := range cells {
			line, column := reader.FieldPos(i)
			start := min(lineStarts[line-1]+column-1, len(text))
			if problem := quoteProblem(text[start:], cell, separator); problem != "" {
				return rows, fmt.Errorf("line %d has %s", line, problem)
			}
			spaced := strings.HasSuffix(text[:start], " ")
			if last := line + strings.Count(cell, "\n"); last > line && takesInRows(cells, i, cmp.Or(width, len(cells)), string(separator), spaced) {
				return rows, fmt.Errorf("line %d has a quotation mark that takes in the rows down to line %d; "+
					"take it out or, if all that is one cell, put it on one line", line, last)
			}
		}
		if wordy.MatchString(strings.Join(cells, "")) {
			line, _ := reader.FieldPos(0)
			rows = append(rows, Row{Line: line, Cells: tidy(cells), Width: len(cells)})
			if len(cells) > 1 {
				width = len(cells)
			}
		}
	}
}

// startsOfLines is where each line of a text begins.
func startsOfLines(text string) []int {
	starts := []int{0}
	for line := range strings.Lines(text) {
		starts = append(starts, starts[len(starts)-1]+len(line))
	}
	return starts
}

// quoteProblem says what is wrong with a cell that begins with a quotation mark, given the text from there on. Such a
// cell runs on until the mark is closed, so a stray one would silently take in the cells and the rows that follow it.
func quoteProblem(source, cell string, separator rune) string {
	if !strings.HasPrefix(source, `"`) {
		return ""
	}
	if !strings.Contains(source[1:], `"`) {
		return "a quotation mark that is never closed"
	}
	if !strings.HasPrefix(source, `"`+strings.ReplaceAll(cell, `"`, `""`)+`"`) {
		return "a cell that starts with a quotation mark and does not end with one; take the marks out"
	}
	// Two cells that are each one mark read as a single cell, of all that lies between them.
	between := string(separator) + "\n"
	if strings.ContainsRune(cell, separator) && strings.ContainsAny(cell[:1], between) && strings.ContainsAny(cell[len(cell)-1:], between) {
		return "a quotation mark that stands for the cell above; write that out"
	}
	return ""
}

// takesInRows tells a cell of several lines from rows that lie between a stray quotation mark and a later one, such
// as an inch mark. Both are good CSV, and prose has commas, so it takes two signs that one of the lines is a row.
// A cell is spaced if a space comes before it, as in a list that is typed by hand.
func takesInRows(cells []string, column, width int, separator string, spaced bool) bool {
	if separator == "\t" || !strings.Contains(cells[column], separator) {
		cell := strings.TrimSpace(cells[column])
		if len(cells) == width && !listMark.MatchString(cells[0]+"\t") { // unless the rows are marked so too
			cell = listMark.ReplaceAllString(cell, "")
		}
		return strings.Contains(cell, separator)
	}
	shape := func(text string) string {
		first, _, _ := strings.Cut(text, separator)
		return digits.ReplaceAllString(strings.TrimSpace(first), "0")
	}
	lines := strings.Split(cells[column], "\n")
	firstFull := column+strings.Count(lines[0], separator)+1 >= width
	for i, line := range lines[1:] {
		parts := strings.Split(line, separator)
		count := len(parts)
		if i == len(lines)-2 {
			count += len(cells) - column - 1
		}
		full := firstFull && count >= width
		// Prose has a space after each separator, except within a number.
		cut := slices.ContainsFunc(parts[1:], func(part string) bool {
			return part != "" && (spaced || !strings.ContainsAny(part[:1], " 0123456789"))
		})
		numberedAlike := digits.MatchString(parts[0]) && shape(line) == shape(cells[0])
		uneven := len(cells) != width // which a spreadsheet's rows never are
		if full && (cut || numberedAlike) || cut && (uneven || numberedAlike && count >= width) {
			return true
		}
	}
	return false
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
