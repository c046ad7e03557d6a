// Package patientlist brings in a list of patients that a spreadsheet has saved or pasted.
//
// Read says what it understood, and touches nothing. Import compares that with the site's charts, and registers those
// who are new. A row is written exactly as it was understood or not at all, and a bad row stops no other.
//
// Plain values are read as they stand. Any other value that could put a patient on a board wrongly, or miscount them,
// becomes a question, and its rows are refused until the operator has answered. The operator may also say what any column means.
package patientlist

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/service/sheet"
)

// The limits of one list.
const (
	MostPatients = 5000
	MostBytes    = 4 << 20
)

// A List is what was understood of a text.
type List struct {
	HeadingLine int      `json:"heading_line"`
	Columns     []Column `json:"columns"`
	Notes       []string `json:"notes"` // what was left out, or concluded
	// Questions is what the operator must say, or has said, before some rows can be read.
	Questions []sheet.Question `json:"questions"`
	// AmbiguousDates says that some rows are refused only because no DateOrder is known.
	AmbiguousDates bool      `json:"ambiguous_dates"`
	Patients       []Patient `json:"patients"`

	interview *sheet.Interview
}

// A State is what becomes of a row.
type State string

// The states of a row.
const (
	New      State = "new"      // it would be registered
	Imported State = "imported" // it has just been
	Known    State = "known"    // the site has all that it says
	Refused  State = "refused"
)

// A Patient is one row.
type Patient struct {
	Line      int    `json:"line"`
	Wristband string `json:"wristband"`
	// Fields has each meaning that the row gives, as it was understood.
	Fields  map[string]string `json:"fields"`
	State   State             `json:"state"`
	Problem string            `json:"problem,omitempty"` // why it is refused

	cell          string   // its wristband, as the list has it
	pregnancyItem string   // the daily report's tick, if the row says that the patient is pregnant
	twin          *Patient // the earlier row that it repeats
	written       bool     // an earlier import stamped all that it may, though the history may lack the bodies
	hasAllergies  bool     // the list has a column of them, though the row's cell may be empty
	undatedTriage bool     // see keepUndatedTriage
}

func (p *Patient) refuse(format string, args ...any) {
	p.State = Refused
	p.Problem = strings.TrimSpace(p.Problem + " " + fmt.Sprintf(format, args...))
}

// Count is how many rows are in a state.
func (l List) Count(state State) (n int) {
	for _, p := range l.Patients {
		if p.State == state {
			n++
		}
	}
	return n
}

func (l List) inState(state State) (rows []*Patient) {
	for i := range l.Patients {
		if l.Patients[i].State == state {
			rows = append(rows, &l.Patients[i])
		}
	}
	return rows
}

func lineError(line int, text string) error { return fmt.Errorf("line %d: %s", line, text) }

// Read understands a list, with the answers that the operator has given so far. It fails only if none of it can be used.
func Read(data []byte, order DateOrder, answers sheet.Answers, site Site) (List, error) {
	list, err := readRows(data, order, answers, site)
	if list.interview != nil {
		err = list.endInterview()
	}
	return list, err
}

// endInterview lists the questions, once all have been asked.
func (l *List) endInterview() error {
	l.Questions = l.interview.Questions()
	l.Notes = append(l.Notes, l.interview.Notes()...)
	return l.interview.Err()
}

// readRows is Read, for a caller who has more to ask.
func readRows(data []byte, order DateOrder, answers sheet.Answers, site Site) (List, error) {
	if !slices.Contains([]DateOrder{"", DayFirst, MonthFirst}, order) {
		return List{}, fmt.Errorf("dates are %s or %s, not %q", DayFirst, MonthFirst, order)
	}
	if len(data) > MostBytes {
		return List{}, fmt.Errorf("a list may have at most %d MiB; split it", MostBytes>>20)
	}
	text, err := sheet.Text(data)
	if err != nil {
		return List{}, err
	}
	t, err := findTable(text, answers)
	switch {
	case err != nil:
		return List{}, err
	case len(t.rows) == 0 && !t.interview.Waiting():
		return List{}, errors.New("the list has headings, and no patients under them")
	case len(t.rows) > MostPatients:
		return List{}, fmt.Errorf("a list may have at most %d patients, and this has %d; split it", MostPatients, len(t.rows))
	}
	shown := t.orderShown(site.Now)
	reader := rowReader{table: t, order: cmp.Or(order, shown), site: site, sexes: countSexes(t.cellsOf(sex)), rivals: t.rivals()}
	list := List{HeadingLine: t.heading.Line, Columns: t.columns, Notes: t.notes(), Patients: []Patient{}, interview: t.interview}
	if order == "" && shown != "" {
		list.Notes = append(list.Notes, fmt.Sprintf("Dates are read %s, as some of them can only be.", shown))
	}
	if site.NoZone && len(t.columnsOf(arrived)) > 0 {
		list.Notes = append(list.Notes, "The site has no time zone yet. Dates of arrival will be read in the zone that it is given.")
	}
	rowsInDoubt := t.interview.Waiting()
	for _, row := range t.rows {
		patient, ambiguous := reader.read(row)
		if rowsInDoubt {
			patient.refuse("It waits for an answer about a quotation mark, which may hide some rows.")
		}
		list.Patients = append(list.Patients, patient)
		list.AmbiguousDates = list.AmbiguousDates || ambiguous
	}
	list.refuseRepeats()
	return list, t.interview.Err()
}

// proves reports whether some cells are enough to settle how others are read. One odd cell, which may be a slip,
// does not decide for several.
func proves(witnesses, doubtful int) bool { return witnesses > 1 || witnesses == 1 && doubtful <= 1 }

func (t table) notes() []string {
	notes := []string{}
	if t.titled {
		notes = append(notes, fmt.Sprintf("What comes before the headings on line %d is left out.", t.heading.Line))
	}
	for i, column := range t.columns {
		used := slices.ContainsFunc(t.rows, func(r sheet.Row) bool { return r.Cell(i) != "" && t.foreign[r.Line] == 0 })
		if column.Meaning == "" && (used || column.Heading != "") {
			notes = append(notes, fmt.Sprintf("Line %d: column %d, %q, is not known. It is kept as text, in each patient's note.",
				t.heading.Line, i+1, column.Heading))
		}
	}
	return notes
}

// refuseRepeats refuses every row of a wristband that the list gives in two ways, since either may be the wrong one.
func (l *List) refuseRepeats() {
	rowsOf := map[string][]*Patient{}
	for i := range l.Patients {
		if p := &l.Patients[i]; p.Wristband != "" {
			band := record.KeyOf(p.Wristband)
			rowsOf[band] = append(rowsOf[band], p)
		}
	}
	for _, rows := range rowsOf {
		first := *rows[0]
		other := slices.IndexFunc(rows, func(p *Patient) bool { return !p.sameAs(&first) })
		for i, p := range rows {
			switch {
			case other < 0 && i > 0 && p.State == New:
				p.State = Known
				p.twin = rows[0]
			case other >= 0 && p.sameAs(&first):
				p.refuse("Line %d has this wristband too, with other details.", rows[other].Line)
			case other >= 0:
				p.refuse("Line %d has this wristband too, with other details.", rows[0].Line)
			}
		}
	}
}

// refuseTwinsOfRefused keeps a repeated row from being called known, when its first has been left out.
func (l *List) refuseTwinsOfRefused() {
	for _, p := range l.inState(Known) {
		if p.twin != nil && p.twin.State == Refused {
			p.refuse("%s", p.twin.Problem)
		}
	}
}
