package enrolment

import (
	"crypto/rand"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/sheet"
)

const (
	// MostCarers is the longest list of carers.
	MostCarers = 5000
	// longestName is in characters.
	longestName = 60
)

var (
	pinInName = regexp.MustCompile(`\pN{4}|\pN{3} \pN{3}`)
	pinDigits = regexp.MustCompile(`^[0-9]{4,12}$`)
)

// A Carer is a person to put on the roster. A PIN is drawn for one who has none.
type Carer struct {
	Name string `json:"name"`
	PIN  string `json:"pin"`
}

// A CarerList is what was understood of a text.
type CarerList struct {
	Carers []Carer  `json:"carers"`
	Notes  []string `json:"notes,omitempty"` // what was left out
}

// ReadCarers reads a name from each line. Under headings it takes the columns for names and any that is headed PIN.
// With no headings, the first column is the name and the second the PIN.
func ReadCarers(text []byte) (list CarerList, _ error) {
	interview := sheet.NewInterview(nil)
	rows, err := readRows(text, interview)
	if err != nil {
		return list, err
	}
	if interview.Waiting() {
		return list, fmt.Errorf("the list is unclear, so correct it and try again: %s", interview.Questions()[0].Text)
	}
	columns, err := layoutOfCarers(rows)
	if err != nil {
		return list, err
	}
	list.Notes = columns.notes
	for _, row := range columns.body(rows) {
		read := columns.phoneIn(row)
		carer := Carer{Name: read.Name, PIN: row.Cell(columns.pin)}
		switch headed := columns.heading.Line != 0 && columns.pin >= 0; {
		case len(row.Cells) > columns.width:
			err = fmt.Errorf(`line %d has too many columns; put a name that has a comma in quotation marks, and head the columns "Name" and "PIN"`, row.Line)
		case read.Problem != "":
			err = fmt.Errorf("line %d: %s", row.Line, read.Problem)
		case !headed && carer.PIN == "" && CheckBareName(carer.Name) != nil:
			err = fmt.Errorf("line %d: %w", row.Line, CheckBareName(carer.Name))
		}
		if err != nil {
			return CarerList{}, err
		}
		list.Carers = append(list.Carers, carer)
	}
	return list, nil
}

func layoutOfCarers(rows []sheet.Row) (layout, error) {
	l := layout{names: []int{0}, pin: 1, width: 2}
	if i := slices.IndexFunc(rows, func(r sheet.Row) bool { return len(layoutUnder(r).names) > 0 }); i >= 0 {
		if l = layoutUnder(rows[i]); i > 0 {
			l.notes = []string{fmt.Sprintf("What comes before the headings on line %d is left out.", l.heading.Line)}
		}
	} else if len(rows) > 0 && otherHeading.MatchString(rows[0].Cell(0)) {
		l = layoutUnder(rows[0])
		l.names = []int{0}
	}
	l.ward, l.role = -1, -1
	if _, repeated := secondTableIn(l.heading); repeated != "" && !wardHeading.MatchString(repeated) {
		return l, fmt.Errorf("line %d: the heading %q, or one like it, comes twice; put all the carers in one table", l.heading.Line, repeated)
	}
	if i := slices.IndexFunc(l.heading.Cells, vagueHeading.MatchString); i >= 0 && l.pin < 0 {
		return l, fmt.Errorf(`line %d: if the column %.40q has PINs, head it "PIN"; if not, take it out`, l.heading.Line, l.heading.Cell(i))
	}
	if unused := l.unused(rows, l.pin); unused != "" {
		l.notes = append(l.notes, unused)
	}
	return l, nil
}

// CheckBareName refuses a name that came with no PIN and seems to have one in it, since every phone shows the names.
func CheckBareName(name string) error {
	if pinInName.MatchString(name) {
		return fmt.Errorf(`the name %.80q may have a PIN in it; in a list, put a comma before a PIN, or head the columns "Name" and "PIN"`, name)
	}
	return nil
}

// CheckCarers tidies each name and PIN, and says why the list cannot be used, if it cannot.
func CheckCarers(carers []Carer) error {
	if len(carers) == 0 || len(carers) > MostCarers {
		return fmt.Errorf("list 1 to %d carers", MostCarers)
	}
	listed := map[string]bool{}
	for i := range carers {
		c := &carers[i]
		c.Name = strings.Join(strings.Fields(c.Name), " ")
		c.PIN = strings.TrimFunc(words.PlainDigits(c.PIN), func(r rune) bool { return r == '\'' || unicode.Is(unicode.Cf, r) })
		switch {
		case roster.CarerKey(c.Name) == "":
			return fmt.Errorf("carer %d of the list has no name", i+1)
		case !utf8.ValidString(c.Name) || utf8.RuneCountInString(c.Name) > longestName || strings.ContainsFunc(c.Name, unicode.IsControl):
			return fmt.Errorf("the name %.80q must be plain text of at most %d characters", c.Name, longestName)
		case listed[roster.CarerKey(c.Name)]:
			return fmt.Errorf("%q is listed twice; if those are two people, add something that tells them apart", c.Name)
		case c.PIN != "" && !pinDigits.MatchString(c.PIN):
			return fmt.Errorf(`the PIN of %q must be 4 to 12 digits; if that column is not a PIN, put the heading "Name" above the names`, c.Name)
		}
		listed[roster.CarerKey(c.Name)] = true
	}
	return nil
}

// ForRoster draws a PIN of six digits if the carer has none, and hashes it.
func (c *Carer) ForRoster() (roster.Carer, error) {
	if c.PIN == "" {
		n, err := rand.Int(rand.Reader, big.NewInt(900_000))
		if err != nil {
			return roster.Carer{}, err
		}
		c.PIN = fmt.Sprint(100_000 + n.Int64()) // a spreadsheet would drop a leading zero
	}
	return roster.NewCarer(c.Name, c.PIN, rand.Reader)
}
