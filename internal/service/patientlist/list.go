// Package patientlist brings in a list of patients that a spreadsheet has saved or pasted.
//
// Read says what it understood, and touches nothing. Import compares that with the site's charts, and registers those
// who are new. A row is written exactly as it was understood or not at all, and a bad row stops no other.
package patientlist

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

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
	// AmbiguousDates says that some rows are refused only because no DateOrder is known.
	AmbiguousDates bool      `json:"ambiguous_dates"`
	Patients       []Patient `json:"patients"`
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

	cell    string   // its wristband, as the list has it
	twin    *Patient // the earlier row that it repeats
	written bool     // an earlier import stamped all that it may, though the history may lack the bodies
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

// Read understands a list, at a time in the site's zone. It fails only if none of it can be used.
func Read(data []byte, order DateOrder, now time.Time) (List, error) {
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
	t, err := findTable(text)
	switch {
	case err != nil:
		return List{}, err
	case len(t.rows) == 0:
		return List{}, errors.New("the list has headings, and no patients under them")
	case len(t.rows) > MostPatients:
		return List{}, fmt.Errorf("a list may have at most %d patients, and this has %d; split it", MostPatients, len(t.rows))
	}
	shown := t.orderShown(now)
	reader := rowReader{table: t, order: cmp.Or(order, shown), now: now, sexes: countSexes(t.cellsOf(sex)), rivals: t.rivals()}
	list := List{HeadingLine: t.heading.Line, Columns: t.columns, Notes: t.notes()}
	if order == "" && shown != "" {
		list.Notes = append(list.Notes, fmt.Sprintf("Dates are read %s, as some of them can only be.", shown))
	}
	for _, row := range t.rows {
		patient, ambiguous := reader.read(row)
		list.Patients = append(list.Patients, patient)
		list.AmbiguousDates = list.AmbiguousDates || ambiguous
	}
	list.refuseRepeats()
	return list, nil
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
