package enrolment

import (
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/service/sheet"
)

// The answers to a question about headings that come twice.
const (
	oneTable  = "one-table"
	twoTables = "two-tables"
)

// splitTables gives the rows of each table, where several stand side by side. A heading that comes twice may show that,
// or may be a slip in one table, so the operator is asked.
func splitTables(rows []sheet.Row, interview *sheet.Interview) (tables [][]sheet.Row) {
	for passed := 0; ; {
		layout := findLayout(rows)
		start, heading := secondTableIn(layout.heading)
		if start == 0 || len(columns(layout.body(rows), start, layout.width)) == 0 {
			return append(tables, rows)
		}
		passed += start
		answer := interview.Ask(sheet.Question{
			ID: fmt.Sprintf("table-%d", passed+1), Choices: []string{oneTable, twoTables},
			Text: fmt.Sprintf("The heading %q, or one like it, comes twice. Is this one table, or does a second one begin at column %d?", heading, passed+1),
		})
		if answer != twoTables {
			return append(tables, rows)
		}
		tables = append(tables, columns(rows, 0, start))
		rows = columns(rows, start, layout.width+1) // one more, so that a row with too many cells still shows it
	}
}

// secondTableIn gives the column where a second table would begin, or 0, and the heading whose repetition suggests it.
// Equal headings that are next to each other are parts of one name.
func secondTableIn(headings sheet.Row) (start int, repeated string) {
	margin := slices.IndexFunc(headings.Cells, func(cell string) bool { return cell != "" })
	lastAt := map[string]int{}
	for column, heading := range headings.Cells {
		var plain string
		switch {
		case nameHeading.MatchString(heading) && !wardHeading.MatchString(heading):
			plain = "name"
		case pinHeading.MatchString(heading):
			plain = "pin"
		case partHeading.MatchString(heading) || wardHeading.MatchString(heading):
			plain = strings.ToLower(strings.TrimRight(heading, " :.*"))
		default:
			continue
		}
		if earlier, again := lastAt[plain]; again && column > earlier+1 {
			return margin + column - earlier, heading
		}
		lastAt[plain] = column
	}
	return 0, ""
}

// columns cuts some columns out of each row, and leaves out the rows that have nothing in them.
func columns(rows []sheet.Row, from, to int) (cut []sheet.Row) {
	for _, row := range rows {
		cells := row.Cells[min(from, len(row.Cells)):min(to, len(row.Cells))]
		for len(cells) > 0 && cells[len(cells)-1] == "" {
			cells = cells[:len(cells)-1]
		}
		if len(cells) > 0 {
			cut = append(cut, sheet.Row{Line: row.Line, Cells: cells, Width: len(cells)})
		}
	}
	return cut
}
