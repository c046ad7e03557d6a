package patientlist

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// A DateOrder says how to read 03/04/1990. Empty is not known.
type DateOrder string

// The two orders.
const (
	DayFirst   DateOrder = "day-first"
	MonthFirst DateOrder = "month-first"
)

var (
	// eitherWay is a date in numbers that does not begin with its year.
	eitherWay = regexp.MustCompile(`^(\d{1,2})[-/. ](\d{1,2})[-/. ](\d{4}|\d{2})$`)
	// timeOfDay is the end of a date that has one.
	timeOfDay = regexp.MustCompile(`[ t,]+(\d{1,2}[:h]\d{2})(:\d{2})? ?([ap]m)?$`)
	shortYear = regexp.MustCompile(`^\d{1,2}[-/., ]+\w+[-/., ]+\d{2}$`)
	// noYear is a day and a month's name, as a spreadsheet shows a date that was typed without its year.
	noYear   = regexp.MustCompile(`^(\d{1,2}[-/. ]+[a-z]+)\.?([ ,]+\d{1,2}[:h]\d{2}.*)?$`)
	dateGaps = regexp.MustCompile(`[-/., ]+`)
)

// oneWay are the layouts of dates that cannot be misread, once their parts are set apart by spaces.
var oneWay = []string{"2006 1 2", "2 Jan 2006", "2 January 2006", "Jan 2 2006", "January 2 2006", "2 Jan 06"}

// orderShown gives the order that a list's dates prove, by being dates in only one. It gives none if they prove both.
func (t table) orderShown(now time.Time) DateOrder {
	witnesses := map[DateOrder]int{}
	doubtful := 0
	for meaning, read := range map[string]func(string, DateOrder, time.Time) (string, error){born: readBirth, arrived: readArrival} {
		for _, cell := range t.cellsOf(meaning) {
			_, err := read(cell, "", now)
			_, errDayFirst := readDate(cell, DayFirst, now.Location())
			_, errMonthFirst := readDate(cell, MonthFirst, now.Location())
			switch {
			case errors.As(err, new(ambiguousDate)):
				doubtful++
			case err != nil, errDayFirst != nil && errMonthFirst != nil:
			case errMonthFirst != nil:
				witnesses[DayFirst]++
			case errDayFirst != nil:
				witnesses[MonthFirst]++
			}
		}
	}
	for order, n := range witnesses {
		if len(witnesses) == 1 && proves(n, doubtful) {
			return order
		}
	}
	return ""
}

// An ambiguousDate is one that the operator can settle by stating the order.
type ambiguousDate struct {
	written              string
	dayFirst, monthFirst time.Time
}

func (a ambiguousDate) Error() string {
	return fmt.Sprintf("%q could be %s or %s", a.written, a.dayFirst.Format("2 January"), a.monthFirst.Format("2 January"))
}

// readDate reads a date, with or without a time, as the site's clocks would show it.
func readDate(written string, order DateOrder, zone *time.Location) (time.Time, error) {
	if moment, err := time.Parse(time.RFC3339, written); err == nil {
		return moment, nil
	}
	date := inEnglish(written)
	clock := "0:00"
	clockLayout := "15:04"
	if parts := timeOfDay.FindStringSubmatch(date); parts != nil {
		date = strings.TrimSuffix(date, parts[0])
		clock = strings.Replace(parts[1], "h", ":", 1) + parts[3]
		if parts[3] != "" {
			clockLayout = "3:04pm"
		}
	}
	first := func(layouts ...string) time.Time {
		for _, layout := range layouts {
			if day, err := time.Parse(layout, dateGaps.ReplaceAllString(date, " ")); err == nil && clock == "0:00" {
				return record.StartOfDay(day, zone) // some days have no midnight
			}
			if moment, err := time.ParseInLocation(layout+" "+clockLayout, dateGaps.ReplaceAllString(date, " ")+" "+clock, zone); err == nil {
				return moment
			}
		}
		return time.Time{}
	}
	dayFirst := first("2 1 2006", "2 1 06")
	monthFirst := first("1 2 2006", "1 2 06")
	var moment time.Time
	switch {
	case !eitherWay.MatchString(date):
		moment = first(oneWay...)
	case order == DayFirst:
		moment = dayFirst
	case order == MonthFirst:
		moment = monthFirst
	case !dayFirst.IsZero() && !monthFirst.IsZero() && !dayFirst.Equal(monthFirst):
		return moment, ambiguousDate{written, dayFirst, monthFirst}
	default:
		moment = cmp.Or(dayFirst, monthFirst)
	}
	if moment.IsZero() {
		return moment, fmt.Errorf("%q is not a date; write it as 1990-04-23", written)
	}
	return moment, nil
}

// readBirth reads a date of birth, or a year alone.
func readBirth(written string, order DateOrder, now time.Time) (string, error) {
	const firstYear = 1905 // a spreadsheet shows a blank date as a day in 1899, 1900 or 1904
	if year, err := strconv.Atoi(words.Fold(written)); err == nil && year >= firstYear && year <= now.Year() {
		return strconv.Itoa(year), nil
	}
	if shortYear.MatchString(inEnglish(written)) {
		return "", fmt.Errorf("%q does not say which century; write the year in full", written)
	}
	date, err := readDate(written, order, now.Location())
	if err == nil && (date.After(now) || date.Year() < firstYear) {
		err = fmt.Errorf("nobody here can have been born on %q", written)
	}
	return date.Format(time.DateOnly), err
}

// recentDay reads a date with no year, if such a day was in the last half year. Any other may be a slip for one to come.
func recentDay(written string, now time.Time) (time.Time, bool) {
	const months = 6
	parts := noYear.FindStringSubmatch(inEnglish(written))
	if parts == nil {
		return time.Time{}, false
	}
	for _, year := range []int{now.Year(), now.Year() - 1} {
		moment, err := readDate(fmt.Sprintf("%s %d%s", parts[1], year, parts[2]), "", now.Location())
		if err == nil && !moment.After(now) && moment.After(now.AddDate(0, -months, 0)) {
			return moment, true
		}
	}
	return time.Time{}, false
}

// readArrival reads when a patient came.
func readArrival(written string, order DateOrder, now time.Time) (string, error) {
	const longestStayYears = 5
	moment, err := readDate(written, order, now.Location())
	if recent, ok := recentDay(written, now); ok {
		moment, err = recent, nil
	}
	switch {
	case err != nil:
	case moment.After(now):
		err = fmt.Errorf("%q is still to come", written)
	case moment.Before(now.AddDate(-longestStayYears, 0, 0)):
		err = fmt.Errorf("%q is too long ago", written)
	}
	return moment.Format(time.RFC3339), err
}
