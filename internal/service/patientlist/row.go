package patientlist

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"lifeboat/internal/clinic"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/sheet"
)

// longestCell is far more than a person types, and keeps a registration small.
const longestCell = 2000

var (
	// spoilt is what a spreadsheet leaves of a long number, or of a formula that failed.
	spoilt = regexp.MustCompile(`(?i)^(\d[.,]\d+e\+\d+|\de\+\d+|#+|#[a-z/0]+[!?]|#n/a)$`)
	total  = regexp.MustCompile(`(?i)^(grand |sub)?totals?\b`)
)

// notKnown has the ways of leaving a cell blank, as clinic.Fold gives them.
var notKnown = []string{"", "-", "?", "u", "unk", "unknown", "not known", "n/a", "na", "inconnu", "desconocido"}

var triageCategories = map[string]string{
	"red": "red", "yellow": "yellow", "green": "green", "grey": "grey", "gray": "grey", "black": "black",
	"rouge": "red", "jaune": "yellow", "vert": "green", "noir": "black",
	"rojo": "red", "amarillo": "yellow", "verde": "green", "negro": "black",
}

// A rowReader reads the rows of one table.
type rowReader struct {
	table
	order   DateOrder
	now     time.Time
	woman   string // see womanLetter
	forAMan sexLetters
}

// womanLetter is the letter that stands for a woman in a Spanish column, where it would stand for a man in others: M
// (mujer) beside H (hombre) or V (varón), or H (hembra) beside V. It is empty if the column is not one of those.
func womanLetter(sexes []string) string {
	has := func(letter string) bool {
		return slices.ContainsFunc(sexes, func(cell string) bool { return strings.EqualFold(sexWord(cell), letter) })
	}
	switch {
	case has("F"):
		return ""
	case has("V") && !has("M"):
		return "H"
	case has("V") || has("H"):
		return "M"
	}
	return ""
}

// sexLetters says which of M and H a list's other cells prove to stand for a man.
type sexLetters struct{ m, h bool }

// lettersForAMan goes by how the list writes a woman. In a Spanish column, M or H alone could be either sex.
func lettersForAMan(sexes []string) sexLetters {
	has := func(words ...string) bool {
		return slices.ContainsFunc(sexes, func(cell string) bool { return slices.Contains(words, sexWord(cell)) })
	}
	feminine := has("f", "femenino", "feminino", "female")
	return sexLetters{m: feminine, h: feminine || has("m", "mujer")}
}

func sexWord(cell string) string { return strings.Trim(clinic.Fold(cell), " .") }

// read also reports whether the row has a date that could be read in two ways.
func (r rowReader) read(row sheet.Row) (p Patient, ambiguous bool) {
	p = Patient{Line: row.Line, Wristband: cellText(row, r.columnsOf(wristband)[0]), Fields: map[string]string{}, State: New}
	if problem := r.rowProblem(row, p.Wristband); problem != "" {
		p.refuse("%s", problem)
		return p, false
	}
	for i, column := range r.columns {
		cell := cellText(row, i)
		if cell == "" || column.Meaning == wristband {
			continue
		}
		meaning, value, err := r.readCell(column, cell)
		if err != nil {
			p.refuse("%s: %v.", column.Heading, err)
			ambiguous = ambiguous || errors.As(err, new(ambiguousDate))
		} else if value != "" {
			p.add(meaning, value)
		}
	}
	return p, ambiguous
}

func (r rowReader) rowProblem(row sheet.Row, band string) string {
	filled := slices.DeleteFunc(slices.Clone(row.Cells), func(cell string) bool { return cell == "" })
	switch {
	case len(row.Cells) > len(r.columns):
		return "It has more cells than there are headings. Head every column, and put a cell that has a comma in quotation marks."
	case slices.Contains(notKnown, strings.ToLower(clinic.KeyOf(band))):
		return "It has no wristband."
	case len(band) > event.MaxName:
		return "Its wristband is too long."
	case spoilt.MatchString(band):
		return fmt.Sprintf("The spreadsheet has changed its wristband to %s. Format that column as text, and type it again.", band)
	case total.MatchString(filled[0]):
		return "It is a total, not a patient."
	case len(filled) == 1 && len(r.columns) > 1:
		return "It has only one cell."
	}
	return ""
}

// readCell gives an empty value for a cell that says only that something is not known.
func (r rowReader) readCell(column Column, cell string) (meaning, value string, err error) {
	meaning = column.Meaning
	switch {
	case len(cell) > longestCell:
		return meaning, "", fmt.Errorf("it is longer than %d bytes", longestCell)
	case meaning == "" && column.Heading != "":
		return note, column.Heading + ": " + cell, nil
	case meaning == "":
		return note, cell, nil
	case meaning != name && meaning != "bed" && meaning != "ward" && slices.Contains(notKnown, clinic.Fold(cell)):
		return meaning, "", nil
	}
	order := cmp.Or(column.order, r.order)
	switch meaning {
	case born:
		value, err = readBirth(cell, order, r.now)
	case arrived:
		value, err = readArrival(cell, order, r.now)
	case sex:
		value, err = r.readSex(column, cell)
	case age:
		value, err = readAge(cell)
	case ageMonths:
		meaning = age
		value, err = readAge(cell + " months")
	case bloodGroup:
		value, err = readGroup(cell)
	case triage:
		value, err = readTriage(cell)
	case outcome:
		err = checkInCare(cell)
	default:
		value = cell
	}
	return meaning, value, err
}

func (r rowReader) readSex(column Column, cell string) (string, error) {
	word := sexWord(cell)
	spanish := strings.Contains(clinic.Fold(column.Heading), "sexo")
	switch known := clinic.SexOf(cell); {
	case r.woman != "" && strings.EqualFold(word, r.woman):
		return clinic.Female, nil
	case word == "v" && r.woman != "":
		return clinic.Male, nil
	case word == "m" && spanish && !r.forAMan.m:
		return "", fmt.Errorf("%q could be masculino or mujer; write the word in full", cell)
	case word == "h" && spanish && !r.forAMan.h:
		return "", fmt.Errorf("%q could be hombre or hembra; write the word in full", cell)
	case known != "":
		return known, nil
	case slices.Contains([]string{"x", "other", "intersex"}, clinic.Fold(cell)):
		return cell, nil
	}
	return "", fmt.Errorf("%q is not female, male or other", cell)
}

// readAge keeps a word such as "adult". It refuses numbers that are no age, which are usually another column's.
func readAge(cell string) (string, error) {
	if _, ok := clinic.YearsOf(cell); !ok && strings.ContainsFunc(cell, unicode.IsDigit) {
		return "", fmt.Errorf(`%q is not an age such as 34 or "6 months"`, cell)
	}
	return cell, nil
}

func readGroup(cell string) (string, error) {
	if !clinic.IsBloodGroup(cell) {
		return "", fmt.Errorf("%q is not a blood group such as O+ or AB-", cell)
	}
	return cell, nil
}

func readTriage(cell string) (string, error) {
	category, ok := triageCategories[clinic.Fold(cell)]
	if !ok {
		return "", fmt.Errorf("%q is not red, yellow, green, grey or black", cell)
	}
	return category, nil
}

// checkInCare keeps someone who has left from being put on a ward's board.
func checkInCare(cell string) error {
	if slices.Contains([]string{"no", "n", "false", "admitted", "in care"}, clinic.Fold(cell)) {
		return nil
	}
	return fmt.Errorf("%q says that this patient has left, and only patients in care are brought in", cell)
}

// add joins a value to what earlier columns have given the same meaning.
func (p *Patient) add(meaning, value string) {
	earlier, has := p.Fields[meaning]
	switch {
	case !has:
		p.Fields[meaning] = value
	case meaning == name:
		p.Fields[meaning] = earlier + " " + value
	case meaning == age:
		p.Fields[meaning] = wholeAge(earlier, value)
	default:
		p.Fields[meaning] = earlier + "; " + value
	}
}

// wholeAge chooses between a column of years and one of months: the greater is the one that says most.
func wholeAge(a, b string) string {
	first, _ := clinic.YearsOf(a)
	second, _ := clinic.YearsOf(b)
	if second > first {
		return b
	}
	return a
}

func (p *Patient) sameAs(other *Patient) bool { return maps.Equal(p.Fields, other.Fields) }
