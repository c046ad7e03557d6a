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
	nameHeading = heading(`((full|staff|phone|device|carer|employee)(['’]s)?[ _]?)?(names?|noms?|nombres?|nome)([ _]complet[os]?| of (the )?(staff|carer|phone))?|` +
		`name (and|&) surname|noms? (et |& )?pr[ée]noms?|nombres? y apellidos?|apellidos? y nombres?|(ال[اإ]سم|اسم)( \p{Arabic}+)*|(повне )?ім['’ʼ]я|п\.?і\.?б`)
	partHeading = heading(`(first|given|middle|last|family|sur|fore)[ _]?names?|pr[ée]noms?|nom de famille|apellidos?|прізвище|по батькові|اللقب`)
	// otherHeading names the phone or the carer only if nothing else does.
	otherHeading = heading(`staff( member)?|phones?|devices?|carers?|employees?|personnel|soignants?|t[ée]l[ée]phone|tel[ée]fono|працівник|телефон|الموظف`)
	wardHeading  = heading(`wards?([ _](name|no|number))?|unit|department|dept|service|salle|unité|sala|servicio|unidad|(اسم )?(القسم( \p{Arabic}+)*|الجناح|الوحدة)|відділення|палата`)
	roleHeading  = heading(`(phone[ _])?r[oô]le?|الدور|роль`)
	pinHeading   = heading(`((code|código|codigo|new|own|personal|staff|carer|رمز)[ _-]?)?(p\.?i\.?ns?|nip|пін)([ _-]?(code|number|no|код))?( \(.*\))?|` +
		`pass ?(code|word)|code secret|mot de passe|clave|contraseña|пароль|(الرقم|الرمز) (السري|الشخصي)`)
	// vagueHeading may be of a PIN, or of a number that everyone knows.
	vagueHeading = heading(`code|c[óo]digo|код|الرمز|رمز|.*\bpin\b.*`)
)

// heading matches a whole cell, in any case and with any punctuation after it.
func heading(pattern string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)^\p{Cf}*(` + pattern + `)[^\pL\pN]*$`)
}

const headingAdvice = ` To choose the columns, put the headings "Name" and "Ward" above them.`

// A layout says which columns matter.
type layout struct {
	heading   sheet.Row // the zero row if there is none
	names     []int     // the columns that make up the name
	ward      int       // or -1
	role, pin int       // or -1
	width     int       // a row with more cells has had one split in two
	notes     []string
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
		} else if unused := l.unused(rows, l.ward, l.role); unused != "" {
			l.notes = append(l.notes, unused)
		}
		return l
	}
	return guessLayout(rows)
}

// layoutUnder takes a row for headings. If it is not, the layout has no names.
func layoutUnder(r sheet.Row) layout {
	l := layout{heading: r, ward: slices.IndexFunc(r.Cells, wardHeading.MatchString), width: len(r.Cells)}
	l.role, l.pin = slices.IndexFunc(r.Cells, roleHeading.MatchString), slices.IndexFunc(r.Cells, pinHeading.MatchString)
	for column, cell := range r.Cells {
		if nameHeading.MatchString(cell) && !wardHeading.MatchString(cell) || partHeading.MatchString(cell) {
			l.names = append(l.names, column)
		}
	}
	if column := slices.IndexFunc(r.Cells, otherHeading.MatchString); len(l.names) == 0 && column >= 0 && max(l.ward, l.pin, l.role) >= 0 {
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
	l := layout{names: []int{first}, width: first + 2, role: -1, pin: -1}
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
		return r.Line < l.heading.Line || slices.EqualFunc(r.Cells, l.heading.Cells, strings.EqualFold)
	})
}

// unused names the columns that have something in them, but for the names and some others. They may be a second table.
func (l layout) unused(rows []sheet.Row, used ...int) (note string) {
	const mostNamed = 20
	var headings []string
	body := l.body(rows)
	for column, heading := range l.heading.Cells[:min(l.width, len(l.heading.Cells), 5*mostNamed)] {
		filled := slices.ContainsFunc(body, func(r sheet.Row) bool { return r.Cell(column) != "" })
		if filled && !slices.Contains(l.names, column) && !slices.Contains(used, column) && len(headings) < mostNamed {
			headings = append(headings, fmt.Sprintf("%d, %.40q", column+1, heading))
		}
	}
	if len(headings) == 0 {
		return ""
	}
	return fmt.Sprintf("Line %d: these columns are left out: %s.", l.heading.Line, strings.Join(headings, "; "))
}

func (l layout) phoneIn(r sheet.Row) Phone {
	var parts []string
	for _, column := range l.names {
		parts = append(parts, r.Cell(column))
	}
	phone := Phone{Line: r.Line, Name: strings.TrimSpace(strings.Join(parts, " ")), Ward: r.Cell(l.ward)}
	if role := strings.ToLower(r.Cell(l.role)); slices.Contains([]string{"carer", "reader", "holder"}, role) {
		phone.Role = role
	}
	switch {
	case sheet.IsTotal(phone.Name) || sheet.IsTotal(r.Cell(0)):
		phone.Problem = "This line is a total. Take it out."
	case slices.ContainsFunc(append(parts, phone.Ward, r.Cell(l.role)), sheet.IsFailedFormula):
		phone.Problem = "This line has what is left of a formula that failed."
	case len(r.Cells) == 1 && strings.ContainsAny(phone.Name, ";|"):
		phone.Problem = "This line is not divided as the others are. Put the same mark between the columns of every line."
	case len(r.Cells) > l.width:
		phone.Problem = "This line has more columns than the others. Put a name that has a comma in quotation marks."
	case phone.Name == "":
		phone.Problem = "This line has no name."
	case sheet.IsDitto(phone.Ward) || slices.ContainsFunc(parts, sheet.IsDittoForName):
		phone.Problem = "This line has a mark or word that stands for the cell above. Write that out."
	}
	return phone
}
