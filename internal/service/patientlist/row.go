package patientlist

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/sheet"
)

// longestCell is far more than a person types, and keeps a registration small.
const longestCell = 2000

var (
	// spoilt is what a spreadsheet leaves of a wristband that is a number, or a formula that failed.
	spoilt    = regexp.MustCompile(`(?i)^(\d[.,]\d+e\+\d+|\de\+\d+|\d+\.0|#+|#[a-z/0]+[!?])$`)
	wardTitle = regexp.MustCompile(`(?i)^(ward|salle|sala) `)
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
	order  DateOrder
	site   Site
	sexes  sexWords
	rivals [][2]int
}

// read also reports whether the row has a date that could be read in two ways.
func (r rowReader) read(row sheet.Row) (p Patient, ambiguous bool) {
	p = Patient{Line: row.Line, Fields: map[string]string{}, State: New, hasAllergies: len(r.columnsOf(allergies)) > 0}
	if r.foreign[row.Line] == 0 {
		p.Wristband = cellText(row, r.columnsOf(wristband)[0])
		p.cell = strings.TrimPrefix(row.Cell(r.columnsOf(wristband)[0]), "'")
	}
	if problem := r.rowProblem(row); problem != "" {
		p.refuse("%s", problem)
		return p, false
	}
	for i, column := range r.columns {
		cell := cellText(row, i)
		if cell == "" || column.Meaning == wristband || column.Meaning == ageUnit || column.Meaning == ignored {
			continue
		}
		if lines := row.Lines[i]; column.Meaning == allergies && len(lines) > 1 && namesAnAllergy(cell) {
			cell = strings.Join(lines, "; ") // or "sulfa" over "latex" would be one substance
		}
		meaning, value, err := r.readCell(row, column, cell)
		if err == nil && column.Meaning == pregnant {
			err = r.notePregnancy(&p, column, cell)
		}
		if err != nil {
			p.refuse("%s: %v.", column.Heading, err)
			ambiguous = ambiguous || errors.As(err, new(ambiguousDate))
		} else if value != "" {
			p.add(meaning, value)
		}
	}
	r.checkRivals(row, &p)
	p.checkAge(r.site.Now)
	return p, ambiguous
}

// rowProblem says why a row cannot be read by the table's headings, if it cannot.
func (t table) rowProblem(row sheet.Row) string {
	band := cellText(row, t.columnsOf(wristband)[0])
	filled := slices.DeleteFunc(slices.Clone(row.Cells), func(cell string) bool { return cell == "" })
	switch {
	case t.foreign[row.Line] == row.Line:
		return "It reads as the headings of another table. If it is a patient, give them a wristband with a digit in it."
	case t.foreign[row.Line] != 0:
		return fmt.Sprintf("It is under the headings on line %d, which differ from those on line %d. Put each table in a file of its own.",
			t.foreign[row.Line], t.heading.Line)
	case len(row.Cells) > len(t.columns) || t.separator != '\t' && row.Width > t.heading.Width: // a stray one shifts the cells after it
		return "It has more cells than there are headings. Head every column, and put a cell that has a comma in quotation marks."
	case slices.Contains(notKnown, strings.ToLower(record.KeyOf(band))):
		return "It has no wristband."
	case sheet.IsDitto(band):
		return "Its wristband only stands for the one above."
	case len(band) > event.MaxName:
		return "Its wristband is too long."
	case spoilt.MatchString(band) || sheet.IsFailedFormula(band):
		return fmt.Sprintf("The spreadsheet has changed its wristband to %s. Format that column as text, and type it again.", band)
	case sheet.IsTotal(filled[0]):
		return "It is a total, not a patient."
	case len(filled) == 1 && len(t.columns) > 1:
		return "It has only one cell."
	case wardTitle.MatchString(band):
		return "It is a ward's title, not a patient."
	}
	return ""
}

// readCell gives an empty value for a cell that says only that something is not known.
func (r rowReader) readCell(row sheet.Row, column Column, cell string) (meaning, value string, err error) {
	meaning = column.Meaning
	if len(cell) > longestCell {
		return meaning, "", fmt.Errorf("it is longer than %d bytes", longestCell)
	}
	if slices.Contains(freeTexts, meaning) && mayTellOfLeaving(cellWords(withoutGivenName(meaning, cell))) {
		if err := r.checkInCare(column, cell); err != nil {
			return meaning, "", err
		}
	}
	switch {
	case meaning == "", meaning == status && !sheet.IsFailedFormula(cell):
		return note, column.labelled(cell), r.checkInCare(column, cell)
	case meaning == plainText, meaning == pregnant && !sheet.IsDitto(cell):
		return note, column.labelled(cell), nil
	case sheet.IsFailedFormula(cell):
		return meaning, "", fmt.Errorf("%q is what is left of a formula that failed", cell)
	case meaning != note && sheet.IsDitto(cell) && (meaning != name || sheet.IsDittoForName(cell)):
		return meaning, "", dittoError(cell)
	case isBlank(meaning, cell):
		return meaning, "", nil
	case meaning == "ward" && column.plain == "unit" && isSpanOfTime(cell):
		return meaning, "", fmt.Errorf(`%q is not a ward; if it is the unit of an age, head the column "Age unit"`, cell)
	}
	order := cmp.Or(column.order, r.order)
	switch meaning {
	case born:
		value, err = readBirth(cell, order, r.site.Now)
	case arrived:
		value, err = r.site.readArrival(cell, order)
	case sex:
		if value, err = r.sexes.read(column.Heading, cell); err != nil {
			return r.settle(column, cell, err, "female", "male", "other")
		}
	case "ward":
		value, err = r.readWard(column, cell)
	case allergies:
		meaning, value = readAllergy(column.Heading, cell)
	case age:
		value, err = readAge(cell)
		if units := r.columnsOf(ageUnit); len(units) > 0 && !isBlank(ageUnit, cellText(row, units[0])) {
			value, err = readAgeIn(cell, cellText(row, units[0]))
		}
		if err == nil && !isAge(value) {
			return r.settle(column, cell, notAnAge(cell), "infant", "child", "adult")
		}
	case ageMonths:
		meaning = age
		value, err = readAge(cell + " months")
	case bloodGroup:
		value, err = readGroup(cell)
	case triage:
		if value, err = readTriage(cell); err != nil {
			return r.settle(column, cell, err, "red", "yellow", "green", "grey", "black")
		}
	case outcome:
		err = r.checkInCare(column, cell)
	default:
		value = cell
	}
	return meaning, value, err
}

func dittoError(cell string) error {
	return fmt.Errorf("%s stands for the cell above; write that out", cell)
}

// isBlank reports whether a cell only stands in for an empty one.
func isBlank(meaning, cell string) bool {
	word := words.Fold(cell)
	switch {
	case meaning == name:
		return false
	case meaning == "ward" && (word == "u" || word == "na"), meaning == "bed" && word == "u": // they may be lettered
		return false
	case meaning == "ward" || meaning == "bed":
		if slices.Contains([]string{"none", "nil", "no", "no bed", "n.a.", "tbc", "tbd", "aucun", "ninguna"}, word) {
			return true
		}
	}
	return slices.Contains(notKnown, word) || strings.Trim(word, "-–—_.?/ ") == ""
}

func readGroup(cell string) (string, error) {
	if !blood.IsGroup(cell) {
		return "", fmt.Errorf("%q is not a blood group such as O+ or AB-", cell)
	}
	return cell, nil
}

func readTriage(cell string) (string, error) {
	category, ok := triageCategories[words.Fold(cell)]
	if !ok {
		return "", fmt.Errorf("%q is not red, yellow, green, grey or black", cell)
	}
	return category, nil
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

func (p *Patient) sameAs(other *Patient) bool {
	return maps.Equal(p.Fields, other.Fields) && p.Problem == other.Problem
}
