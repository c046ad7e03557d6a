package patientlist

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"lifeboat/internal/clinic"
	"lifeboat/internal/service/sheet"
)

// What a column can mean. Most are the names of a registration's fields.
const (
	wristband  = "wristband"
	name       = "name"
	sex        = "sex"
	age        = "age"
	ageMonths  = "age_months"
	born       = "born"
	bloodGroup = "blood_group"
	allergies  = "allergies"
	triage     = "triage"
	arrived    = "arrived"
	outcome    = "outcome"
	note       = "note"
)

// meanings has each one's headings, the likeliest first, without case, accents, spaces or punctuation.
var meanings = []struct{ meaning, headings string }{
	{wristband, "wristband wristbandno wristbandnumber wristbandid band bracelet pulsera key patientid patientno patientnumber " +
		"mrn recordno recordnumber id identifiant tag tagno السوار"},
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
	{triage, "triage triagecategory"},
	{"ward", "ward wardno wardname unit department service salle sala القسم"},
	{"bed", "bed bedno bednumber lit cama السرير"},
	{arrived, "arrived arrival arrivaldate dateofarrival admitted admission admissiondate dateofadmission"},
	{outcome, "outcome discharged dischargedate dateofdischarge"},
	{note, "note notes comment comments remarks"},
}

var (
	allergyHeading   = regexp.MustCompile(`all?erg`)
	noAllergyHeading = regexp.MustCompile(`^no(known|drug|all?erg)`)
)

// several are the meanings that more than one column can have.
var several = []string{name, allergies, outcome, note}

// A Column says how one column was understood.
type Column struct {
	Heading string `json:"heading"`
	// Meaning is empty if the heading is not known. The column is then kept as text, in each registration's note.
	Meaning string `json:"meaning"`

	order DateOrder // if the heading states one, as "Born (dd/mm/yyyy)" does
}

// titleRows is how many rows may come before the headings.
const titleRows = 30

// A table is a list whose headings have been found.
type table struct {
	heading sheet.Row
	titled  bool // something comes before the headings
	columns []Column
	rows    []sheet.Row
}

// findTable takes the separator and the row that give the most known headings.
func findTable(text string) (best table, _ error) {
	most := 0
	var failure error
	var failures []error
	for _, separator := range sheet.Separators {
		rows, err := sheet.Rows(text, separator)
		if err != nil {
			failures = append(failures, err)
		}
		for i, row := range rows[:min(len(rows), titleRows)] {
			columns := columnsUnder(row)
			if known := countKnown(columns); known > most {
				most = known
				best = table{heading: row, titled: i > 0, columns: columns, rows: rows[i+1:]}
				failure = err
			}
		}
	}
	switch {
	case failure != nil:
		return best, failure
	case slices.Contains(best.heading.Cells, "position") && slices.Contains(best.heading.Cells, "body"):
		return best, errors.New("this is a CSV export of events, not a list of patients; to carry events over, export them as jsonl")
	case most == 0 && len(failures) == len(sheet.Separators): // as with a stray quotation mark in a title
		return best, failures[0]
	case most == 0:
		return best, errors.New(`no row has headings; put "Wristband", "Name" and so on above the columns`)
	case len(best.columnsOf(wristband)) == 0:
		return best, lineError(best.heading.Line, `no column is headed "Wristband" or "Patient ID", and each patient needs one`)
	}
	// A printed list repeats its headings on each page.
	best.rows = slices.DeleteFunc(best.rows, func(r sheet.Row) bool { return slices.Equal(r.Cells, best.heading.Cells) })
	return best, nil
}

func columnsUnder(row sheet.Row) []Column {
	columns := make([]Column, len(row.Cells))
	plain := make([]string, len(row.Cells))
	for i, cell := range row.Cells {
		columns[i].Heading = cell
		plain[i], columns[i].order = plainHeading(cell)
	}
	for _, m := range meanings {
		taken := false
		for heading := range strings.FieldsSeq(m.headings) {
			for i := range columns {
				if plain[i] == heading && (!taken || slices.Contains(several, m.meaning)) {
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
	plain := strings.Join(strings.FieldsFunc(clinic.Fold(cell), func(r rune) bool { return !unicode.IsLetter(r) }), "")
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

// cellsOf gives every cell under the columns that have one of some meanings.
func (t table) cellsOf(meanings ...string) (cells []string) {
	for _, meaning := range meanings {
		for _, column := range t.columnsOf(meaning) {
			for _, row := range t.rows {
				cells = append(cells, cellText(row, column))
			}
		}
	}
	return cells
}

// cellText takes off the apostrophe that keeps a spreadsheet from changing a cell, as in Lifeboat's own exports.
func cellText(row sheet.Row, column int) string { return strings.TrimPrefix(row.Cell(column), "'") }
