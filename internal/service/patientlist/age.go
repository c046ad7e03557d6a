package patientlist

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/service/sheet"
)

var (
	ageUnitHeading = regexp.MustCompile(`^((age|edad) (units?|unite|unidad)|(units?|unite|unidad) (age|edad))$`)
	// unitHeading may be of an age's unit, but needs the cells to show it: "Unit" is more often a ward.
	unitHeading = regexp.MustCompile(`^(units?|unite|unidad|)$|\b(age|edad)\b`)
	// spanOfTime is no ward's name.
	spanOfTime = regexp.MustCompile(`^(years?|yrs?|months?|mths?|weeks?|wks?|days|ans|mois|jours|anos|meses|dias)$`)
)

// readAge keeps a word such as "adult". It refuses numbers that are no age, which are usually another column's.
func readAge(cell string) (string, error) {
	if _, ok := identity.YearsOf(cell); !ok && strings.ContainsFunc(cell, unicode.IsDigit) {
		return "", notAnAge(cell)
	}
	return cell, nil
}

func notAnAge(cell string) error {
	return fmt.Errorf(`%q is not an age such as 34 or "6 months"`, cell)
}

// isAge reports whether a cell has a number or a word that tells of an age, however roughly.
func isAge(cell string) bool {
	_, exact := identity.YearsOf(cell)
	_, rough := identity.RoughYearsOf(cell)
	return exact || rough || slices.Contains(phrases("child, teenager, adolescent, enfant, nino, nina, adolescente, طفل, طفله, дитина"), words.Fold(cell))
}

// unitWord gives a unit as a chart reads it: "months" for a form's "Month(s)".
func unitWord(unit string) string {
	word := strings.NewReplacer("(s)", "s", "(es)", "es").Replace(strings.ToLower(unit))
	if strings.TrimSuffix(words.Fold(word), "s") == "annee" {
		return "ans"
	}
	return word
}

func isSpanOfTime(cell string) bool { return spanOfTime.MatchString(words.Fold(unitWord(cell))) }

// yearsIn gives the length of a unit of age. S may be for semanas, though a chart reads "40s" as years.
func yearsIn(unit string) (float64, bool) {
	years, ok := identity.YearsOf("1 " + unitWord(unit))
	return years, ok && words.Fold(unit) != "s" && strings.ContainsFunc(unit, unicode.IsLetter)
}

// readAgeIn reads an age whose unit is in another cell.
func readAgeIn(cell, unit string) (string, error) {
	length, ok := yearsIn(unit)
	if !ok {
		return "", fmt.Errorf("its unit, %q, is not years, months, weeks or days", unit)
	}
	whole := cell + " " + unitWord(unit)
	if _, bare := identity.YearsOf(whole); bare && length != 1 {
		return whole, nil
	}
	_, own, _ := words.Amount(words.Fold(cell))
	if ownLength, has := yearsIn(own); has && ownLength != length {
		return "", fmt.Errorf("%q is not in %q, which the row gives as its unit", cell, unit)
	}
	return readAge(cell)
}

// isAgeUnit reports whether a column has the unit of each age, by its heading or by its place and cells.
func (t table) isAgeUnit(column int) bool {
	rest, _ := withoutForm(t.columns[column].Heading)
	others := strings.Join(slices.DeleteFunc(strings.Fields(rest), func(word string) bool {
		_, is := yearsIn(word) // as in "Years/months"
		return is || word == "in" || word == "or"
	}), " ")
	if ageUnitHeading.MatchString(others) {
		return true
	}
	if column == 0 || t.columns[column-1].Meaning != age || !unitHeading.MatchString(others) {
		return false
	}
	shown := false
	for _, cell := range t.cellsIn(column) {
		if _, is := yearsIn(cell); !is && !isBlank(ageUnit, cell) && !sheet.IsDitto(cell) {
			return false
		}
		shown = shown || isSpanOfTime(cell) || rest != "" && words.Fold(cell) == "y" // wards may be lettered
	}
	return shown
}

// wholeAge chooses between a column of years and one of months: the greater is the one that says most.
func wholeAge(a, b string) string {
	first, _ := identity.YearsOf(a)
	second, _ := identity.YearsOf(b)
	if second > first {
		return b
	}
	return a
}

// checkAge refuses a row whose age fits its birth neither now nor on the day that the patient came.
func (p *Patient) checkAge(now time.Time) {
	fitsOn := func(day time.Time) bool { return identity.FitsBirth(p.Fields[age], day, p.Fields[born]) }
	came, _, _ := strings.Cut(p.Fields[arrived], "T")
	if day, err := time.Parse(time.DateOnly, came); !fitsOn(now) && (err != nil || !fitsOn(day)) {
		p.refuse("Its age, %s, does not fit a birth in %.4s. Mend one, or leave it empty.", p.Fields[age], p.Fields[born])
	}
}
