package fhir

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"lifeboat/internal/clinic/words"
)

// This file reads the amounts in a sig, and compares them with a Dosage's.

// A size is an amount, or a range of them, in the one unit that is used for all of its kind. One that cannot be read has no kind.
type size struct {
	low, high float64
	kind      string
}

// micrograms gives the size of each unit of mass that a sig may have.
var micrograms = map[string]float64{"g": 1e6, "gram": 1e6, "mg": 1e3, "milligram": 1e3, "mcg": 1, "ug": 1, "µg": 1, "microgram": 1}

func sizeOf(number, unit string) size {
	n, err := words.ParseNumber(number)
	if n = cmp.Or(numbers[number], n); err != nil && numbers[number] == 0 {
		return size{}
	}
	unit, per, _ := strings.Cut(strings.ToLower(unit), "/")
	switch unit = strings.TrimSuffix(unit, "s"); {
	case micrograms[unit] > 0:
		n, unit = n*micrograms[unit], "mcg"
	case unit == "l":
		n, unit = n*1000, "ml"
	}
	if hoursOf(1, per) == 1 {
		per = "h"
	}
	return size{n, n, words.Joined("/", cmp.Or(map[string]string{"iu": "unit", "tab": "tablet", "cap": "capsule"}[unit], unit), per)}
}

// sizeIn reads text such as "1 g" or "5 mg to 10 mg".
func sizeIn(text string) size {
	var s sig
	if s.takeOutAmounts(wordsOf(text)); len(s.doses) != 1 {
		return size{}
	}
	return s.doses[0]
}

func (a size) times(n float64) size { return size{a.low * n, a.high * n, a.kind} }

// excludes reports whether two sizes are of one kind, and neither lies within the other.
func (a size) excludes(b size) bool {
	const rounding = 1.001
	within := func(a, b size) bool { return a.low*rounding >= b.low && a.high <= b.high*rounding }
	return a.kind != "" && a.kind == b.kind && !within(a, b) && !within(b, a)
}

// sizes are the amounts that a sig has.
type sizes struct {
	doses     []size    // of one dose, or of a rate
	counts    []float64 // how many of something a dose is, so that an amount may be the strength of each
	inADay    []size    // of all of a day's doses
	mostDaily string    // the daily maximum
	mostDoses float64   // or the most doses in a day
}

// takeOutDailyAmounts takes out a daily maximum, and a day's total.
func (s *sig) takeOutDailyAmounts(all []string) {
	maximums := takeOut(all, "max daily NUMBER UNIT")
	for i := range maximums {
		maximums[i] = maximums[i][1:]
	}
	for _, day := range []string{"per|a|each|in day", "daily", "per|in|every 24 h|hour|hours"} {
		maximums = slices.Concat(maximums, takeOut(all, "max NUMBER UNIT "+day), takeOut(all, "max|upto COUNT dose|doses|times "+day))
	}
	for _, day := range []string{"per|a|each|in day", "per|in 24 h|hour|hours"} { // "up to 1 g daily" may be a range of one dose
		maximums = append(maximums, takeOut(all, "upto NUMBER UNIT "+day)...)
	}
	for _, w := range maximums {
		switch {
		case len(maximums) > 1, strings.Contains(w[2], "/"), sizeOf(w[1], w[2]).kind == "":
			s.atMost(unread)
		case fits(w[2], "UNIT"):
			s.mostDaily = strconv.FormatFloat(sizeOf(w[1], "").low, 'g', 9, 64) + " " + w[2]
		default:
			s.mostDoses = countOf(w[1])
			s.atMost(remarked)
		}
	}
	for _, day := range []string{"per|a day", "daily"} {
		for _, w := range takeOut(all, "NUMBER UNIT "+day+" in COUNT divided doses") {
			s.inADay, s.every = append(s.inADay, sizeOf(w[0], w[1])), 24/countOf(w[len(w)-3])
		}
		for _, w := range takeOut(all, "NUMBER UNIT "+day+" in divided doses") {
			s.inADay = append(s.inADay, sizeOf(w[0], w[1]))
		}
	}
	for _, w := range takeOut(all, "NUMBER UNIT per|a day") {
		s.inADay = append(s.inADay, sizeOf(w[0], w[1]))
	}
	if len(s.inADay) > 0 {
		s.atMost(remarked)
	}
}

// takeOutAmounts takes out every other amount. If there is only one, it gives that in words.
func (s *sig) takeOutAmounts(all []string) string {
	const things = "tablet|tablets|tab|tabs|capsule|capsules|cap|caps|vial|vials|ampoule|ampoules|puff|puffs|sachet|sachets"
	for i := 0; i+2 < len(all); i++ {
		if fits(all[i], "NUMBER") && (all[i+1] == "x" || fits(all[i+1], "NUMBER")) {
			s.counts = append(s.counts, sizeOf(all[i], "").low)
			if all[i] = gap; all[i+1] == "x" {
				all[i+1] = gap
			}
			s.atMost(remarked)
		}
	}
	var found [][]string
	for _, w := range takeOut(all, "NUMBER UNIT to|- NUMBER UNIT") {
		low, high := sizeOf(w[0], w[1]), sizeOf(w[3], w[4])
		found, s.doses, s.saysHow = append(found, w), append(s.doses, size{low.low, high.high, high.kind}), true
	}
	for _, w := range takeOut(all, "NUMBER to|- NUMBER UNIT") {
		low, high := sizeOf(w[0], w[3]), sizeOf(w[2], w[3])
		found, s.doses = append(found, w), append(s.doses, size{low.low, high.high, high.kind})
	}
	strengths := takeOut(all, "NUMBER UNIT "+things)
	for _, w := range takeOut(all, "NUMBER UNIT") {
		if found, s.doses = append(found, w), append(s.doses, sizeOf(w[0], w[1])); fits(w[1], things) {
			s.counts = append(s.counts, sizeOf(w[0], "").low)
		}
	}
	for _, w := range strengths { // beside another amount, and with no count, "500 mg tablet" only names the product
		if s.saysHow = true; len(found) == 0 || len(s.counts) > 0 {
			s.doses = append(s.doses, sizeOf(w[0], w[1]))
		}
	}
	if len(found) != 1 {
		return ""
	}
	return strings.Replace(strings.Join(found[0], " "), " - ", "-", 1)
}

// allow reports whether each of a sig's amounts agrees with the dose and the rate that are ordered, at an interval in hours.
func (s *sizes) allow(dose, rate size, every float64) bool {
	for _, said := range s.doses {
		isOfEach := func(count float64) bool { return !said.times(count).excludes(dose) }
		if said.excludes(rate) || said.excludes(dose) && (said.kind != "mcg" && said.kind != "unit" || !slices.ContainsFunc(s.counts, isOfEach)) {
			return false
		}
	}
	return !slices.ContainsFunc(s.inADay, func(total size) bool { return every == 0 || total.excludes(dose.times(24/every)) })
}

// maximum gives the most that a sig allows in a day, if it says. It reports whether that can be put as an amount.
func (s *sizes) maximum(dose string) (most string, known bool) {
	if s.mostDoses == 0 {
		return s.mostDaily, true
	}
	n, unit, isPlain := words.Amount(dose)
	return strconv.FormatFloat(n*s.mostDoses, 'g', 9, 64) + " " + unit, isPlain
}
