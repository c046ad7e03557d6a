// Package daily counts a day's patients for the report that an Emergency Medical Team sends its coordination cell.
//
// It works in two steps. Digest boils a chart down to dated facts, which rest on no table and no time zone, and so can
// be kept until the chart changes. Count lays the facts of all patients against the site's items and one of its days.
// A fact that fits no item is listed as not counted: nothing is guessed, and nothing is dropped in silence.
package daily

import (
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/clinic/words"
)

// DefaultItems follows the WHO's EMT Minimum Data Set.
//
//go:embed items.txt
var DefaultItems string

// A Source is where an item's count comes from.
type Source string

// The sources that are ticks on a form.
const (
	Diagnosis Source = "diagnosis" // on Register and Details; an arrival with none is listed as not counted
	Register  Source = "register"  // any other tick there
	Pregnant  Source = "pregnant"  // one there that is counted at the arrival, in place of Female
	Surgery   Source = "surgery"
	Discharge Source = "discharge"
)

// The sources that the records give by themselves.
const (
	Arrival     Source = "arrival"
	Male        Source = "male"
	Female      Source = "female"
	Admission   Source = "admission" // the first bed of a stay
	Bed         Source = "bed"       // from then until the discharge
	Home        Source = "home"
	Transferred Source = "transferred"
	Left        Source = "left"
	Died        Source = "died"
)

var (
	outcomes = []Source{Home, Transferred, Left, Died}
	ticked   = []Source{Diagnosis, Register, Pregnant, Surgery, Discharge}
	sources  = slices.Concat(ticked, []Source{Arrival, Male, Female, Admission, Bed}, outcomes)
)

// An Item is one line of the report.
type Item struct {
	Code   string `json:"code"`
	Group  string `json:"group"`
	Label  string `json:"label"`
	Source Source `json:"source"`
	// Unless is the code of a tick that is counted in this item's place.
	Unless string `json:"unless,omitempty"`
}

// ParseItems reads a table in the form of DefaultItems.
func ParseItems(table string) (items []Item, _ error) {
	group := ""
	for number, line := range words.TableLines(table) {
		if title, isGroup := strings.CutSuffix(line, ":"); isGroup {
			group = title
			continue
		}
		item, err := parseItem(line)
		if _, taken := find(items, item.Code); err == nil && taken {
			err = errors.New("an earlier item has this code")
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		item.Group = group
		items = append(items, item)
	}
	return items, checkItems(items)
}

func parseItem(line string) (Item, error) {
	parts := strings.Split(line, "|")
	if len(parts) != 3 || len(strings.Fields(parts[0])) != 1 || strings.TrimSpace(parts[1]) == "" {
		return Item{}, errors.New(`an item is a code of one word, a label and a source, as in "19 | Suspected dengue | diagnosis"`)
	}
	source, unless, _ := strings.Cut(strings.TrimSpace(parts[2]), " unless ")
	item := Item{Code: strings.TrimSpace(parts[0]), Label: strings.TrimSpace(parts[1]), Source: Source(source), Unless: strings.TrimSpace(unless)}
	if !slices.Contains(sources, item.Source) {
		return item, fmt.Errorf("%q is not one of the sources, which are %s", source, sources)
	}
	return item, nil
}

func checkItems(items []Item) error {
	if len(items) == 0 {
		return errors.New("the table has no items")
	}
	for _, item := range items {
		if other, _ := find(items, item.Unless); item.Unless != "" && !slices.Contains(ticked, other.Source) {
			return fmt.Errorf("item %s says \"unless %s\", and no tick has that code", item.Code, item.Unless)
		}
	}
	return nil
}

func find(items []Item, code string) (Item, bool) {
	i := slices.IndexFunc(items, func(item Item) bool { return item.Code == code })
	if i < 0 {
		return Item{}, false
	}
	return items[i], true
}
