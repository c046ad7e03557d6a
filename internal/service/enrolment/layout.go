package enrolment

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"lifeboat/internal/service/sheet"
)

// Headings, in the languages that staff lists most often come in.
var (
	nameHeading  = regexp.MustCompile(`(?i)^((full|staff|phone|device)[ _])?(names?|nom|nombre|nome|الاسم)\W*$`)
	partHeading  = regexp.MustCompile(`(?i)^((first|given|last|family|sur)[ _]?name|prénom|apellidos?)\W*$`)
	otherHeading = regexp.MustCompile(`(?i)^(staff|phone|device)\W*$`) // which name the phone only if nothing else does
	wardHeading  = regexp.MustCompile(`(?i)^(wards?([ _](name|no|number))?|unit|department|dept|service|salle|sala|القسم)\W*$`)
)

const headingAdvice = ` To choose the columns, put the headings "Name" and "Ward" above them.`

// A layout says which columns matter.
type layout struct {
	heading sheet.Row // the zero row if there is none
	names   []int     // the columns that make up the name
	ward    int       // or -1
	width   int       // a row with more cells has had one split in two
	notes   []string
}

func findLayout(rows []sheet.Row) layout {
	for i, r := range rows {
		l := layoutUnder(r)
		if i == 0 && len(l.names) == 0 && l.ward > 0 {
			l.names = []int{slices.IndexFunc(r.Cells[:l.ward+1], func(cell string) bool { return cell != "" })}
			l.notes = []string{fmt.Sprintf("The column headed %q is taken for the name.", r.Cell(l.names[0])) + headingAdvice}
		}
		if len(l.names) == 0 || i > 0 && l.ward < 0 {
			continue
		}
		if i > 0 {
			l.notes = append(l.notes, fmt.Sprintf("What comes before the headings on line %d is left out.", r.Line))
		}
		if l.ward < 0 && l.width > len(l.names) {
			l.notes = append(l.notes, "No column is headed as the ward, so these phones will show every ward."+headingAdvice)
		}
		return l
	}
	return guessLayout(rows)
}

// layoutUnder takes a row for headings. If it is not, the layout has no names.
func layoutUnder(r sheet.Row) layout {
	l := layout{heading: r, ward: slices.IndexFunc(r.Cells, wardHeading.MatchString), width: len(r.Cells)}
	for column, cell := range r.Cells {
		if nameHeading.MatchString(cell) || partHeading.MatchString(cell) {
			l.names = append(l.names, column)
		}
	}
	if column := slices.IndexFunc(r.Cells, otherHeading.MatchString); len(l.names) == 0 && column >= 0 && l.ward >= 0 {
		l.names = []int{column}
	}
	return l
}

// guessLayout takes the first column that has anything for the name, and the last of a usual row for the ward.
func guessLayout(rows []sheet.Row) layout {
	first := 0
	for len(rows) > 0 && !slices.ContainsFunc(rows, func(r sheet.Row) bool { return r.Cell(first) != "" }) {
		first++
	}
	l := layout{names: []int{first}, width: first + 2}
	rowsOfWidth := map[int]int{}
	for _, r := range rows {
		rowsOfWidth[len(r.Cells)]++
	}
	for _, width := range slices.Sorted(maps.Keys(rowsOfWidth)) {
		if width > l.width && rowsOfWidth[width] > rowsOfWidth[l.width] {
			l.width = width
		}
	}
	l.ward = l.width - 1
	if l.ward > first+1 {
		l.notes = []string{"The first column is taken for the name, and the last for the ward." + headingAdvice}
	}
	return l
}

// body is the rows that are phones. A printed list repeats its headings on each page.
func (l layout) body(rows []sheet.Row) []sheet.Row {
	return slices.DeleteFunc(slices.Clone(rows), func(r sheet.Row) bool {
		return r.Line < l.heading.Line || slices.Equal(r.Cells, l.heading.Cells)
	})
}

func (l layout) phoneIn(r sheet.Row) Phone {
	var parts []string
	for _, column := range l.names {
		parts = append(parts, r.Cell(column))
	}
	phone := Phone{Line: r.Line, Name: strings.TrimSpace(strings.Join(parts, " ")), Ward: r.Cell(l.ward)}
	switch {
	case len(r.Cells) > l.width:
		phone.Problem = "This line has more columns than the others. Put a name that has a comma in quotation marks."
	case phone.Name == "":
		phone.Problem = "This line has no name."
	case sheet.IsDitto(phone.Ward) || slices.ContainsFunc(parts, sheet.IsDittoForName):
		phone.Problem = "This line has a mark or word that stands for the cell above. Write that out."
	}
	return phone
}
