// Package sheet reads rows of cells, as a person types them or a spreadsheet saves or pastes them.
//
// Where one text can mean two things, it does not guess. It puts a Question to the operator.
package sheet

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

// Separators are those that lists come with. The ones that are rarest inside a cell come first.
const Separators = "\t;|,؛；،，"

// A Row is a line of the list that is not blank. Its last cell is not empty.
type Row struct {
	Line  int
	Cells []string
	Width int // how many cells it had, with the empty ones at its end
	// Lines has the lines of each cell that has several, by its column. Cells has them joined by spaces.
	Lines map[int][]string
}

var (
	// wordy tells a row from a blank line or a ruled one.
	wordy  = regexp.MustCompile(`[\pL\pN]`)
	digits = regexp.MustCompile(`\pN+`)
)

// The answers to a question about a quotation mark that is closed on a later line.
const (
	oneCell      = "one-cell"
	separateRows = "rows"
)

// Rows cuts a Text into cells. While the interview has an open question about them, some rows may be hidden inside a cell.
func Rows(text string, separator rune, interview *Interview) ([]Row, error) {
	for {
		rows, stray, err := rowsUpToStrayMark(text, separator, interview)
		if stray < 0 {
			return rows, err
		}
		text = text[:stray] + text[stray+1:]
	}
}

// rowsUpToStrayMark stops at the first quotation mark that the operator has called stray, and gives its offset, or else -1.
func rowsUpToStrayMark(text string, separator rune, interview *Interview) (rows []Row, stray int, _ error) {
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
			return rows, -1, nil
		}
		if err != nil {
			return rows, -1, err
		}
		for i, cell := range cells {
			line, column := reader.FieldPos(i)
			start := min(lineStarts[line-1]+column-1, len(text))
			if problem := quoteProblem(text[start:], cell, separator); problem != "" {
				return rows, -1, fmt.Errorf("line %d has %s", line, problem)
			}
			uneven := len(cells) != cmp.Or(width, len(cells))
			typed := uneven || strings.HasSuffix(text[:start], " ") // a spreadsheet saves neither
			if mayBeRows(cell, string(separator), typed, cells[0]) && interview.Ask(rowsQuestion(line, cell)) == separateRows {
				return rows, start, nil
			}
		}
		if wordy.MatchString(strings.Join(cells, "")) {
			line, _ := reader.FieldPos(0)
			rows = append(rows, Row{Line: line, Lines: linesOf(cells), Cells: tidy(cells), Width: len(cells)})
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
	if strings.ContainsRune(cell, separator) && strings.TrimLeft(cell, between) != cell && strings.TrimRight(cell, between) != cell {
		return "a quotation mark that stands for the cell above; write that out"
	}
	return ""
}

// mayBeRows reports whether a cell of several lines could instead be rows that lie between a stray quotation mark and a
// later one, such as an inch mark. Both are good CSV. A cell that has separators passes for prose only if a spreadsheet
// could have saved its row, a space follows each separator, and no later line begins as its own row does.
func mayBeRows(cell, separator string, typed bool, firstCell string) bool {
	_, laterLines, several := strings.Cut(strings.TrimSpace(cell), "\n")
	if !several || !strings.Contains(cell, separator) {
		return false
	}
	spaced := strings.Count(cell, separator+" ") + strings.Count(cell, separator+"\n")
	if typed || separator == "\t" || spaced < strings.Count(cell, separator) {
		return true
	}
	shape := func(text string) string { return digits.ReplaceAllString(text, "0") }
	return strings.Contains("\n"+shape(laterLines), "\n"+shape(firstCell)+separator)
}

func rowsQuestion(line int, cell string) Question {
	return Question{
		ID: fmt.Sprintf("line-%d", line), Choices: []string{oneCell, separateRows},
		Text: fmt.Sprintf("A quotation mark on line %d is closed on line %d, around %.80q. Is that one cell, or are the lines separate rows?",
			line, line+strings.Count(cell, "\n"), cell),
	}
}

func linesOf(cells []string) map[int][]string {
	byColumn := map[int][]string{}
	for column, cell := range cells {
		if strings.Contains(cell, "\n") {
			byColumn[column] = slices.DeleteFunc(tidy(strings.Split(cell, "\n")), func(line string) bool { return line == "" })
		}
	}
	return byColumn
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
