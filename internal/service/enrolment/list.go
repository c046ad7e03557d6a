// Package enrolment reads a list of phones and their wards, as a person types it or a spreadsheet saves or pastes it.
package enrolment

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"lifeboat/internal/service/sheet"
)

// MostPhones is the longest list.
const MostPhones = 500

// A List is what was understood of a text. It is for a person to look over before any slip is made.
type List struct {
	Phones []Phone  `json:"phones"`
	Notes  []string `json:"notes"` // what was left out, or guessed
	// Questions is what the operator must say, or has said. While any is open, no slip can be made.
	Questions []sheet.Question `json:"questions"`
}

// A Phone is one slip to be made.
type Phone struct {
	Line int    `json:"line"`
	Name string `json:"name"`
	Ward string `json:"ward"`
	// Role is set if the list gives one, and otherwise the operator chooses.
	Role string `json:"role,omitempty"`
	// Problem, if set, is why this one cannot be made. It does not stop the others.
	Problem string `json:"problem,omitempty"`
}

// series is a name such as "red 1-30", which stands for thirty phones.
var series = regexp.MustCompile(`^(.* )(\d{1,6})[-–](\d{1,6})$`)

// Read understands a list. It fails only if none of it can be used.
func Read(text []byte, answers sheet.Answers) (List, error) {
	interview := sheet.NewInterview(answers)
	rows, err := readRows(text, interview)
	if err != nil {
		return List{}, err
	}
	tables := splitTables(rows, interview)
	list := List{Phones: []Phone{}, Notes: append([]string{}, interview.Notes()...), Questions: interview.Questions()}
	for _, table := range tables {
		list.addTable(table)
	}
	if len(list.Phones) == 0 && !interview.Waiting() || len(list.Phones) > MostPhones {
		return List{}, fmt.Errorf("list 1 to %d phones", MostPhones)
	}
	if interview.Waiting() {
		for i := range list.Phones {
			list.Phones[i].Problem = "This waits for an answer."
		}
	}
	return list, interview.Err()
}

func (l *List) addTable(rows []sheet.Row) {
	layout := findLayout(rows)
	l.Notes = append(l.Notes, layout.notes...)
	body := layout.body(rows)
	if i := slices.IndexFunc(body, func(r sheet.Row) bool { return r.Cell(layout.role) != "" && layout.phoneIn(r).Role == "" }); i >= 0 {
		l.Notes = append(l.Notes, fmt.Sprintf("Line %d: %.40q is not carer, reader or holder. Such a phone gets the role that you choose here.",
			body[i].Line, body[i].Cell(layout.role)))
	}
	for _, r := range body {
		if len(l.Phones) > MostPhones {
			return
		}
		for _, phone := range expand(layout.phoneIn(r)) {
			l.add(phone)
		}
	}
}

func (l *List) add(phone Phone) {
	earlier := slices.IndexFunc(l.Phones, func(other Phone) bool { return other.Name == phone.Name && other.Problem == "" })
	if earlier >= 0 && phone.Problem == "" {
		phone.Problem = fmt.Sprintf("This name is on line %d too.", l.Phones[earlier].Line)
	}
	l.Phones = append(l.Phones, phone)
}

// expand gives each phone of a series, and any other phone as it is.
func expand(phone Phone) (phones []Phone) {
	parts := series.FindStringSubmatch(phone.Name)
	if parts == nil || phone.Problem != "" {
		return []Phone{phone}
	}
	first, _ := strconv.Atoi(parts[2]) // the pattern admits only digits
	last, _ := strconv.Atoi(parts[3])
	if last < first {
		phone.Problem = phone.Name + " counts backwards."
		return []Phone{phone}
	}
	for n := first; n <= min(last, first+MostPhones); n++ {
		phone.Name = parts[1] + strconv.Itoa(n)
		phones = append(phones, phone)
	}
	return phones
}
