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
	pinHeading = regexp.MustCompile(`(?i)^pin\W*$`)
	pinDigits  = regexp.MustCompile(`^[0-9]{4,12}$`)
)

// A Carer is a person to put on the roster. A PIN is drawn for one who has none.
type Carer struct {
	Name string `json:"name"`
	PIN  string `json:"pin"`
}

// ReadCarers reads a name from each line. Under headings it takes the columns for names and any that is headed PIN.
// With no headings, the first column is the name and the second the PIN.
func ReadCarers(text []byte) (carers []Carer, err error) {
	interview := sheet.NewInterview(nil)
	rows, err := readRows(text, interview)
	if err != nil {
		return nil, err
	}
	if interview.Waiting() {
		return nil, fmt.Errorf("the list is unclear, so correct it and try again: %s", interview.Questions()[0].Text)
	}
	columns, pinColumn := layout{names: []int{0}}, 1
	if i := slices.IndexFunc(rows, func(r sheet.Row) bool { return len(layoutUnder(r).names) > 0 }); i >= 0 {
		columns, pinColumn = layoutUnder(rows[i]), slices.IndexFunc(rows[i].Cells, pinHeading.MatchString)
	}
	for _, row := range columns.body(rows) {
		if len(row.Cells) > max(columns.width, pinColumn+1) {
			return nil, fmt.Errorf(`line %d has too many columns; put a name that has a comma in quotation marks, and head the columns "Name" and "PIN"`, row.Line)
		}
		carers = append(carers, Carer{Name: columns.phoneIn(row).Name, PIN: row.Cell(pinColumn)})
	}
	return carers, nil
}

// CheckCarers tidies the spaces in each name, and says why the list cannot be used, if it cannot.
func CheckCarers(carers []Carer) error {
	if len(carers) == 0 || len(carers) > MostCarers {
		return fmt.Errorf("list 1 to %d carers", MostCarers)
	}
	listed := map[string]bool{}
	for i := range carers {
		c := &carers[i]
		c.Name = strings.Join(strings.Fields(c.Name), " ")
		switch {
		case c.Name == "":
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
