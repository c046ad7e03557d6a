// Package labs reads a site's table of tests. The app's forms judge a result by it as it is written, and store which
// values were critical. So a later change to the table neither raises an old alert nor ends one.
package labs

import (
	_ "embed" // for the table
	"errors"
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/clinic/words"
)

// DefaultTable is what a site has until it sets its own.
//
//go:embed tests.txt
var DefaultTable string

// A Test is one line of the table. A test has one for each of its units.
type Test struct {
	Name string `json:"name"` // a field of a lab_panel, or any other words
	// Panel is what staff request to get it. A view of the X-ray department is requested by its own Name.
	Panel string   `json:"panel"`
	XRay  bool     `json:"xray,omitempty"`
	Unit  string   `json:"unit"`
	Low   *float64 `json:"low,omitempty"`
	High  *float64 `json:"high,omitempty"`
}

// ParseTable reads a table, or says which line is wrong.
func ParseTable(text string) (tests []Test, err error) {
	for number, line := range words.TableLines(text) {
		test, err := parseTest(line)
		if slices.ContainsFunc(tests, func(other Test) bool { return other.Name == test.Name && strings.EqualFold(other.Unit, test.Unit) }) {
			err = errors.New("an earlier line has the same test and unit")
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		tests = append(tests, test)
	}
	if len(tests) == 0 {
		return nil, errors.New("the table has no tests")
	}
	return tests, nil
}

func parseTest(line string) (test Test, err error) {
	cells := words.Cells(line, 5)
	if len(cells) > 5 || cells[0] == "" || cells[1] == "" {
		return test, errors.New("give the test, what staff request, and then any unit and two limits, with | between them")
	}
	test = Test{Name: cells[0], Panel: cells[1], Unit: cells[2]}
	if strings.EqualFold(strings.ReplaceAll(test.Panel, "-", ""), "xray") {
		test.Panel, test.XRay = test.Name, true
	}
	if _, err := words.ParseNumber(test.Unit); err == nil {
		return test, errors.New("the third column is for the unit; leave it empty if the test has none")
	}
	for i, limit := range []**float64{&test.Low, &test.High} {
		if cell := cells[3+i]; cell != "" {
			n, err := words.ParseNumber(cell)
			if err != nil {
				return test, fmt.Errorf("the limit %.40q is not a plain number", cell)
			}
			*limit = &n
		}
	}
	if test.Low != nil && test.High != nil && *test.Low >= *test.High {
		return test, errors.New("the lower limit must come first")
	}
	return test, nil
}
