package patientlist

import (
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/service/sheet"
)

// oneEach are the meanings of which a second value gainsays the first. A second complaint or alias only adds to it.
var oneEach = []string{sex, age, ageMonths, born, bloodGroup, triage, "ward", "bed", arrived}

// measured are the headings after which "Unit" is no ward.
var measured = strings.Fields("dose dosage amount quantity qty strength volume rate weight height result value")

// checkOneTable refuses tables that stand side by side, since each row would make one patient of two.
func (t table) checkOneTable() error {
	own := t.columnsOf(wristband)[0]
	for i, column := range t.columns {
		alone := columnsUnder(sheet.Row{Cells: []string{column.Heading}})[0]
		if i == own || column.chosen || alone.Meaning != wristband {
			continue
		}
		differs := slices.ContainsFunc(t.rows, func(row sheet.Row) bool { return t.foreign[row.Line] == 0 && gainsays(row, i, own) })
		// Under another heading it may be the patient's second number, unless the other headings begin again.
		if differs && (column.plain == t.columns[own].plain || t.repeatsFrom(max(i, own))) {
			return lineError(t.heading.Line, fmt.Sprintf("columns %d and %d both have wristbands, as if two tables stood side by side; "+
				"put one under the other or, if it is one table, give one of those columns another heading", min(i, own)+1, max(i, own)+1))
		}
	}
	return nil
}

// repeatsFrom reports whether a heading that tells of a patient is both before a column and after it.
func (t table) repeatsFrom(column int) bool {
	return slices.ContainsFunc(t.columns[:column], func(before Column) bool {
		return before.Meaning != "" && before.Meaning != note &&
			slices.ContainsFunc(t.columns[column+1:], func(after Column) bool { return strings.EqualFold(before.Heading, after.Heading) })
	})
}

// gainsays reports whether a row has something in a column that it has not in another.
func gainsays(row sheet.Row, column, other int) bool {
	cell := cellText(row, column)
	return !isBlank("", cell) && words.Fold(cell) != words.Fold(cellText(row, other))
}

// rivals gives each pair of columns that have one heading, of which a patient can have only one.
func (t table) rivals() (pairs [][2]int) {
	for i, first := range t.columns {
		if first.Meaning != name && !slices.Contains(oneEach, first.Meaning) {
			continue
		}
		for j := i + 1; j < len(t.columns); j++ {
			second := t.columns[j]
			// Names that are numbered, or next to each other, are parts of one.
			parts := first.Meaning == name && (t.columns[j-1].Meaning == name || !strings.EqualFold(first.Heading, second.Heading))
			measure := second.Meaning == ageUnit || second.plain == "unit" && slices.Contains(measured, t.columns[j-1].plain)
			if first.plain == second.plain && !second.chosen && !parts && !measure {
				pairs = append(pairs, [2]int{i, j})
				if second.Meaning == name { // which has its own turn
					break
				}
			}
		}
	}
	return pairs
}

// checkRivals refuses a row that answers one question in two ways.
func (r rowReader) checkRivals(row sheet.Row, p *Patient) {
	for _, pair := range r.rivals {
		if gainsays(row, pair[1], pair[0]) {
			p.refuse("Columns %d and %d are both headed %q, and differ. Give the one that does not hold another heading.",
				pair[0]+1, pair[1]+1, r.columns[pair[0]].Heading)
			return
		}
	}
	for i, column := range r.columns {
		if column.Meaning != "" || !strings.Contains(column.plain, "triage") {
			continue
		}
		if category, err := readTriage(cellText(row, i)); err == nil && category != p.Fields[triage] {
			p.refuse(`%s: %q may be this patient's triage. Head only the column that holds "Triage", and take that word out of any other.`,
				column.Heading, cellText(row, i))
		}
	}
}
