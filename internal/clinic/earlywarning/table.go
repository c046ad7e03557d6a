package earlywarning

import (
	"cmp"
	_ "embed" // for the default table
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"lifeboat/internal/clinic/words"
)

// DefaultTable is the table of a site that has not set its own. It explains the format.
//
//go:embed scores.txt
var DefaultTable string

// A Table has a scale for every age. It is safe for concurrent use.
type Table struct {
	source string
	scales []*scale // the youngest first
}

// A scale is one score's thresholds for one range of ages.
type scale struct {
	name         string
	fromAge      float64
	medium, high float64           // the least total for each level
	bands        map[string][]band // by sign, the lowest first
}

// A band is the readings of a sign from one value up to the next band's.
type band struct {
	from   float64
	points int
	level  Level
}

func (s *scale) bandOf(r Reading) (found band) {
	for _, b := range s.bands[r.Sign] {
		if b.from <= r.Value {
			found = b
		}
	}
	return found
}

var lastTable atomic.Pointer[Table]

// TableOf gives a site's table, or the default if it has none. A table is checked when it is set, so one that cannot be
// read is from another release, and the default stands in for it. The last result is remembered, so every fold can call this.
func TableOf(text string) *Table {
	if t := lastTable.Load(); t != nil && t.source == text {
		return t
	}
	t, err := ParseTable(cmp.Or(text, DefaultTable))
	if err != nil {
		t, _ = ParseTable(DefaultTable) // the tests read it
	}
	t.source = text
	lastTable.Store(t)
	return t
}

// ParseTable reads a table, or says what is wrong with it.
func ParseTable(text string) (*Table, error) {
	t := &Table{}
	for number, line := range words.TableLines(text) {
		if err := t.read(line); err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
	}
	if len(t.scales) == 0 || t.scales[0].fromAge != 0 {
		return nil, errors.New("the first score must be from age 0")
	}
	for i, s := range t.scales {
		if i > 0 && s.fromAge <= t.scales[i-1].fromAge {
			return nil, fmt.Errorf("%s must be from a greater age than the score before it", s.name)
		}
		if s.medium <= 0 || s.high < s.medium || len(s.bands) == 0 {
			return nil, fmt.Errorf("%s from age %v needs a sign, a medium above 0, and a high no lower than that", s.name, s.fromAge)
		}
	}
	return t, nil
}

func (t *Table) read(line string) (err error) {
	name, value, _ := strings.Cut(line, ":")
	name, value = strings.ToLower(strings.TrimSpace(name)), strings.TrimSpace(value)
	if name == "score" && value != "" {
		t.scales = append(t.scales, &scale{name: value, bands: map[string][]band{}})
		return nil
	}
	if len(t.scales) == 0 {
		return errors.New("begin with a line such as “score: NEWS2”")
	}
	switch s := t.scales[len(t.scales)-1]; {
	case name == "from age":
		s.fromAge, err = number(value)
	case name == string(Medium):
		s.medium, err = number(value)
	case name == string(High):
		s.high, err = number(value)
	case !slices.Contains(Signs, name):
		err = fmt.Errorf("“%.40s” is not one of the signs: %s", name, strings.Join(Signs, ", "))
	case s.bands[name] != nil:
		err = fmt.Errorf("this score already has %s", name)
	default:
		s.bands[name], err = parseBands(value)
	}
	return err
}

func number(text string) (float64, error) {
	n, err := words.ParseNumber(text)
	if err != nil {
		return 0, fmt.Errorf("“%.40s” is not a plain number", strings.TrimSpace(text))
	}
	return n, nil
}

// parseBands reads text such as "3 medium | 9: 1 | 12: 0".
func parseBands(text string) (bands []band, err error) {
	for i, item := range strings.Split(text, "|") {
		b := band{from: math.Inf(-1)}
		worth := item
		if i > 0 {
			var from string
			from, worth, _ = strings.Cut(item, ":")
			if b.from, err = number(from); err != nil {
				return nil, err
			}
			if b.from <= bands[i-1].from {
				return nil, fmt.Errorf("the readings must rise, and %v does not", b.from)
			}
		}
		points, level, _ := strings.Cut(strings.TrimSpace(words.PlainDigits(worth)), " ")
		b.points, err = strconv.Atoi(points)
		b.level = Level(strings.ToLower(strings.TrimSpace(level)))
		if err != nil || b.points < 0 || b.points > 99 || !slices.Contains([]Level{"", Medium, High}, b.level) {
			return nil, fmt.Errorf("“%.40s” needs points from 0 to 99, and then perhaps medium or high", strings.TrimSpace(item))
		}
		bands = append(bands, b)
	}
	return bands, nil
}
