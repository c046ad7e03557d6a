package patientlist

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/service/sheet"
)

// What a column can mean. Most are the names of a registration's fields.
const (
	wristband  = "wristband"
	name       = "name"
	sex        = "sex"
	age        = "age"
	ageMonths  = "age_months"
	ageUnit    = "age_unit"
	born       = "born"
	bloodGroup = "blood_group"
	allergies  = "allergies"
	triage     = "triage"
	arrived    = "arrived"
	outcome    = "outcome"
	status     = "status"
	pregnant   = "pregnant"
	note       = "note"
	// Only the operator gives these two. A column of text is kept in the note, under its heading, and raises no question.
	plainText = "text"
	ignored   = "ignore"
)

// meanings has each one's headings, the likeliest first, without case, accents, spaces or punctuation.
var meanings = []struct{ meaning, headings string }{
	{wristband, "wristband wristbandno wristbandnumber wristbandid band bracelet pulsera key patientid patientno patientnumber " +
		"mrn recordno recordnumber id identifiant tag tagno السوار patient#"},
	{name, "name names fullname patientname patient firstname givenname forename middlename lastname familyname surname " +
		"nom prenom nombre apellido apellidos nome الاسم"},
	{"alias", "alias"},
	{sex, "sex gender sexmf gendermf sexe sexo الجنس"},
	{age, "age ageyears ageyrs ageinyears edad idade العمر"},
	{ageMonths, "agemonths ageinmonths"},
	{born, "born dob dateofbirth birthdate birthday yearofbirth datedenaissance fechadenacimiento تاريخالميلاد"},
	{bloodGroup, "bloodgroup bloodtype groupesanguin gruposanguineo"},
	{allergies, "allergies الحساسيه"},
	{"complaint", "complaint chiefcomplaint presentingcomplaint diagnosis motif diagnostic diagnostico"},
	{triage, "triage triagecategory triagecolour triagecolor"},
	{"ward", "ward wardno wardname unit department service salle sala القسم"},
	{"bed", "bed bedno bednumber lit cama السرير"},
	{arrived, "arrived arrival arrivaldate dateofarrival admitted admission admissiondate dateofadmission"},
	{outcome, "outcome discharged datedischarged datedied dischargedate dateofdischarge disposition died dead deceased death dateofdeath deathdate " +
		"deces decede fallecido"},
	{status, "status patientstatus vitalstatus currentstatus finalstatus statut estado"},
	{note, "note notes comment comments remarks"},
}

// several are the meanings that more than one column can have.
var several = []string{name, allergies, outcome, status, pregnant, note, plainText, ignored}

// ColumnChoices is what the operator may say that a column means, by answering "column-N". Columns count from 1.
var ColumnChoices = []string{
	wristband, name, "alias", sex, age, ageMonths, ageUnit, born, bloodGroup, allergies, "complaint", triage, "ward", "bed",
	arrived, outcome, status, pregnant, note, plainText, ignored,
}

// A Column says how one column was understood.
type Column struct {
	Heading string `json:"heading"`
	// Meaning is empty if the heading is not known. The column is then kept as text, in each registration's note.
	Meaning string `json:"meaning"`

	order DateOrder // if the heading states one, as "Born (dd/mm/yyyy)" does
	plain string    // as plainHeading gives it

	number                      int    // counting from 1
	chosen                      bool   // the operator has given its meaning
	subject                     string // what its heading asks about, as withoutForm gives it
	ofDate, ofLeaving, ofStatus bool   // whether its heading speaks of a date, of leaving, or of some status
}

// labelled is a cell as it is kept in a note.
func (c Column) labelled(cell string) string {
	if c.Heading == "" {
		return cell
	}
	return c.Heading + ": " + cell
}

// titleRows is how many rows may come before the headings.
const titleRows = 30

// mostColumns keeps it quick to compare headings with each other.
const mostColumns = 1000

// A table is a list whose headings have been found.
type table struct {
	heading sheet.Row
	titled  bool // something comes before the headings
	columns []Column
	rows    []sheet.Row
	// foreign has, by its line, each row that is under other headings, and their line.
	foreign   map[int]int
	separator rune
	interview *sheet.Interview
}

// findTable takes the separator and the row that give the most known headings.
func findTable(text string, answers sheet.Answers) (best table, _ error) {
	most := 0
	var failure error
	var failures []error
	readable := false // by a separator that the text has
	for _, separator := range sheet.Separators {
		interview := sheet.NewInterview(answers)
		rows, err := sheet.Rows(text, separator, interview)
		switch used := strings.ContainsRune(text, separator); {
		case err == nil:
			readable = readable || used
		case used || !strings.ContainsAny(text, sheet.Separators):
			failures = append(failures, err)
		}
		for _, row := range rows[:min(len(rows), titleRows)] {
			columns := columnsUnder(row)
			score := 2 * countKnown(columns)
			if len(table{columns: columns}.columnsOf(wristband)) > 0 { // which only breaks a tie
				score++
			}
			if score > most {
				most = score
				best = table{heading: row, columns: columns, rows: rows, separator: separator, interview: interview}
				failure = err
			}
		}
	}
	best.takeChosenColumns()
	switch {
	case failure != nil:
		return best, failure
	case slices.Contains(best.heading.Cells, "position") && slices.Contains(best.heading.Cells, "body"):
		return best, errors.New("this is a CSV export of events, not a list of patients; to carry events over, export them as jsonl")
	case most == 0 && len(failures) > 0 && !readable: // as with a stray quotation mark in a title
		return best, failures[0]
	case most == 0:
		return best, errors.New(`no row has headings; put "Wristband", "Name" and so on above the columns`)
	case len(best.columnsOf(wristband)) == 0:
		return best, lineError(best.heading.Line, `no column is headed "Wristband" or "Patient ID", and each patient needs one`)
	case len(best.columns) > mostColumns:
		return best, lineError(best.heading.Line, fmt.Sprintf("a list may have at most %d columns", mostColumns))
	}
	best.sortOutRows()
	best.readOtherHeadings()
	return best, best.checkOneTable()
}

// takeChosenColumns gives columns the meanings that the operator has chosen. Any other column that had such a meaning
// loses it, unless several columns can share it.
func (t *table) takeChosenColumns() {
	for i := range t.columns {
		column := &t.columns[i]
		column.number = i + 1
		choice := t.interview.Choice(fmt.Sprintf("column-%d", column.number), ColumnChoices)
		if choice == "" {
			continue
		}
		if !slices.Contains(several, choice) {
			for _, other := range t.columnsOf(choice) {
				t.columns[other].Meaning, t.columns[other].chosen = plainText, true
			}
		}
		column.Meaning, column.chosen = choice, true
	}
}

// sortOutRows leaves out the titles and the headings, which a printed list repeats on each page. It marks the rows of
// any other table on the sheet.
func (t *table) sortOutRows() {
	all := t.rows
	t.rows = nil
	t.foreign = map[int]int{}
	under := 0 // the line of the headings that are in force
	for i, row := range all {
		switch {
		case slices.EqualFunc(row.Cells, t.heading.Cells, strings.EqualFold):
			under = t.heading.Line
		case t.isHeadings(row, under != 0):
			if under == t.heading.Line && i == len(all)-1 { // with nothing under it, it may be a patient
				t.rows = append(t.rows, row)
				t.foreign[row.Line] = row.Line
			}
			under = row.Line
		case under == 0:
			t.titled = true
		default:
			t.rows = append(t.rows, row)
			if under != t.heading.Line {
				t.foreign[row.Line] = under
			}
		}
	}
}

// isHeadings tells another table's headings from a title or, once a table has begun, from a patient.
func (t table) isHeadings(row sheet.Row, begun bool) bool {
	columns := columnsUnder(row)
	// A title may say "ID: 17", and a patient's row that they were "admitted" with an "allergy".
	numbered := func(cell string) bool { return strings.ContainsFunc(cell, unicode.IsDigit) }
	banded := slices.ContainsFunc(columns, func(c Column) bool { return c.Meaning == wristband && !numbered(c.Heading) })
	others := slices.DeleteFunc(slices.Clone(columns), func(c Column) bool { return c.Meaning == allergies })
	known := min(countKnown(columns), countKnown(others)+1) // any cell that speaks of an allergy passes for that heading
	return known > 1 && (banded || begun) && (!numbered(row.Cell(t.columnsOf(wristband)[0])) || banded && !begun)
}

func columnsUnder(row sheet.Row) []Column {
	columns := make([]Column, len(row.Cells))
	for i, cell := range row.Cells {
		columns[i].Heading = cell
		columns[i].plain, columns[i].order = plainHeading(cell)
	}
	for _, m := range meanings {
		taken := false
		for heading := range strings.FieldsSeq(m.headings) {
			for i := range columns {
				if columns[i].plain == heading && (!taken || slices.Contains(several, m.meaning)) {
					columns[i].Meaning = m.meaning
					taken = true
				}
			}
		}
	}
	return columns
}

// plainHeading gives a heading as meanings has them, and takes off the form of date that it may end in.
func plainHeading(cell string) (string, DateOrder) {
	plain := strings.Join(strings.FieldsFunc(words.Fold(cell), func(r rune) bool { return !unicode.IsLetter(r) }), "")
	switch {
	case plain == "patient" && strings.Contains(cell, "#"): // their number, not their name
		return "patient#", ""
	case (plain == "age" || plain == "ward") && strings.ContainsFunc(cell, unicode.IsDigit): // "Age <5" is a box to tick
		return "", ""
	}
	// An allergy that is kept only as a note raises no warning, so any heading that speaks of one is taken for it.
	if allergyHeading.MatchString(plain) && !noAllergyHeading.MatchString(plain) {
		return allergies, ""
	}
	for form, order := range map[string]DateOrder{"ddmmyyyy": DayFirst, "mmddyyyy": MonthFirst, "yyyymmdd": ""} {
		if rest, stated := strings.CutSuffix(plain, form); stated {
			return rest, order
		}
	}
	return plain, ""
}

// readOtherHeadings goes by the words of a heading, for the columns that would give a wrong chart if kept as notes.
// It waits until the table is found, since a patient's row may have such words too.
func (t *table) readOtherHeadings() {
	for i := range t.columns {
		t.columns[i].noteTopic()
		switch column := t.columns[i]; {
		case column.chosen, column.Meaning != "" && column.plain != "unit":
		case len(t.columnsOf(age)) > 0 && len(t.columnsOf(ageUnit)) == 0 && t.isAgeUnit(i):
			t.columns[i].Meaning = ageUnit
			if column.Meaning != "" { // it was taken for the ward, which another column may be
				t.chooseWard(i)
			}
		case outcomeHeading.MatchString(column.subject) || column.ofDate && column.subject == "discharge":
			t.columns[i].Meaning = outcome
		case speaksOfPregnancy.MatchString(column.subject):
			t.columns[i].Meaning = pregnant
		case column.ofDate && arrivalHeading.MatchString(column.subject) && len(t.columnsOf(arrived)) == 0:
			t.columns[i].Meaning = arrived
		}
	}
}

// chooseWard looks for the ward again, without one column.
func (t *table) chooseWard(without int) {
	cells := slices.Clone(t.heading.Cells)
	cells[without] = ""
	for _, i := range (table{columns: columnsUnder(sheet.Row{Cells: cells})}).columnsOf("ward") {
		t.columns[i].Meaning = "ward"
	}
}

var outcomeHeading = regexp.MustCompile(`^((final )?outcome|disposition|discharged|died|dead|death|deceased|deces|sorti|sortie|alta|egreso|fallecido)$`)

var arrivalHeading = regexp.MustCompile(`^(arrived|arrival|admitted|admission|admit|arrivee|entree|admision|ingreso|llegada)$`)

// Words of a heading that say only how it is to be answered.
var (
	dateWords = strings.Fields("date datetime fecha on")
	formWords = strings.Fields("y n o s yn yes no oui non si time heure hora at and et of the d de du del la le l patient " +
		"dd jj mm yy yyyy aa aaaa hh")
)

// headingWords gives a heading's words as clinic.Fold gives them, with a space between each two.
func headingWords(heading string) string {
	return words.Fold(strings.Join(strings.FieldsFunc(heading, isNoLetter), " "))
}

// withoutForm gives what a heading asks about, and whether it asks for a date: "sortie" for "Date de sortie".
func withoutForm(heading string) (rest string, ofDate bool) {
	words := slices.DeleteFunc(strings.Fields(headingWords(heading)), func(word string) bool {
		ofDate = ofDate || slices.Contains(dateWords, word)
		return slices.Contains(dateWords, word) || slices.Contains(formWords, word)
	})
	return strings.Join(words, " "), ofDate
}

func countKnown(columns []Column) (n int) {
	for _, column := range columns {
		if column.Meaning != "" {
			n++
		}
	}
	return n
}

func (t table) columnsOf(meaning string) (found []int) {
	for i, column := range t.columns {
		if column.Meaning == meaning {
			found = append(found, i)
		}
	}
	return found
}

// cellsOf gives the cells that have a meaning, in the rows that can be read.
func (t table) cellsOf(meaning string) (cells []string) {
	for _, column := range t.columnsOf(meaning) {
		cells = append(cells, t.cellsIn(column)...)
	}
	return cells
}

func (t table) cellsIn(column int) (cells []string) {
	for _, row := range t.rows {
		if t.rowProblem(row) == "" {
			cells = append(cells, cellText(row, column))
		}
	}
	return cells
}

// asText is the formula by which some systems keep a spreadsheet from changing a cell.
var asText = regexp.MustCompile(`^="([^"]*)"$`)

// cellText takes that off, or the apostrophe that does the same, as in Lifeboat's own exports.
func cellText(row sheet.Row, column int) string {
	if parts := asText.FindStringSubmatch(row.Cell(column)); parts != nil {
		return strings.TrimSpace(parts[1])
	}
	return strings.TrimPrefix(row.Cell(column), "'")
}
