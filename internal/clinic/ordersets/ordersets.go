// Package ordersets reads a site's table of drugs that are given or ordered together. Lifeboat comes with none.
// Each line becomes an ordinary dose or order, which is checked like any other.
package ordersets

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/clinic/words"
)

// EmptyTable explains the table to a site that has none.
const EmptyTable = `# Drugs that are given or ordered together. Have a clinician write them. Each line is one drug of a set:
#
#   set | drug | amount | route | when
#
# "now" records a dose as given. "once" and "every 8 h" make an order. Leave the amount empty if it depends on the patient.
`

// A Line is one drug of a set.
type Line struct {
	Set   string `json:"set"`
	Drug  string `json:"drug"`
	Dose  string `json:"dose"`
	Route string `json:"route"`
	// Shape is that of its order. It is empty for a dose that is given now.
	Shape  string  `json:"shape,omitempty"`
	EveryH float64 `json:"every_h,omitempty"`
}

// ParseTable reads a table, or says which line is wrong.
func ParseTable(text string) ([]Line, error) {
	lines := []Line{}
	for number, row := range words.TableLines(text) {
		line, err := parseLine(row)
		if slices.ContainsFunc(lines, func(other Line) bool { return other.Set == line.Set && strings.EqualFold(other.Drug, line.Drug) }) {
			err = errors.New("the set has that drug already") // a form checks each against the chart, and not against the others
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		lines = append(lines, line)
	}
	return lines, nil
}

func parseLine(row string) (Line, error) {
	cells := words.Cells(row, 5)
	line := Line{Set: cells[0], Drug: cells[1], Dose: cells[2], Route: cells[3]}
	if len(cells) > 5 || line.Set == "" || line.Drug == "" || line.Route == "" {
		return line, errors.New("give the set, the drug, the amount, the route and when, with | between them")
	}
	if _, unit, plain := words.Amount(line.Dose); line.Dose != "" && (!plain || unit == "" || strings.Contains(unit, "/")) {
		return line, fmt.Errorf("the amount %.40q must be one number and its unit, such as 1 g, or else empty", line.Dose)
	}
	when := strings.ToLower(cells[4])
	interval, repeats := strings.CutPrefix(when, "every ")
	hours, unit, plain := words.Amount(interval)
	switch {
	case when == "now":
	case when == "once":
		line.Shape = "once"
	case repeats && plain && hours > 0 && (unit == "h" || unit == "hours"):
		line.Shape, line.EveryH = "scheduled", hours
	default:
		return line, fmt.Errorf(`%.40q must be "now", "once", or such as "every 8 h"`, cells[4])
	}
	return line, nil
}
