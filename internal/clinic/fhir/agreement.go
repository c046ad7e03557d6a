package fhir

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/words"
)

// This file finds what a dosage's text says against its other parts, even if the text is only partly understood.

var (
	conditions = strings.Fields("if when whenever case si якщо إذا")
	// exceptions begin a condition for leaving a dose out or for getting help. The schedule holds until that is met.
	exceptions = strings.Fields("hold withhold omit skip stop discontinue call notify inform review even suspendre arrêter suspender")
	// thresholds make a condition of a reason, as in "for temp above 38". After an aim, they say what the drug is to achieve.
	thresholds = strings.Fields("above below greater higher lower less")
	aims       = strings.Fields("until keep maintain target goal aim")
	courtesies = strings.Fields("possible tolerated able posible")
	// asides come before an amount that is not one dose, such as a maximum or a diluent.
	asides = strings.Fields("max maximum exceed up total in")
)

// conditionIn finds whether some words give a drug only if something is so. The condition is bare if nothing comes before it
// that it could be about instead, as "with food" does in "take with food if it upsets the stomach".
func conditionIn(all []string) (found, bare bool) {
	bare = true
	for i, word := range all {
		switch rest := all[i+1:]; {
		case slices.Contains(exceptions, word):
			return false, false
		case len(rest) == 0:
		case slices.Contains(conditions, word) && !slices.Contains(courtesies, rest[0]), word == "for" && !fits(rest[0], "NUMBER") && hasThreshold(rest):
			return true, bare && !slices.ContainsFunc(rest, func(later string) bool { return slices.Contains(exceptions, later) })
		}
		bare = bare && (slices.Contains(fillers, word) || fits(word, "only|in|this|it") || fits(word, "NUMBER") || fits(word, "UNIT"))
	}
	return false, false
}

func hasThreshold(all []string) bool {
	for _, word := range all {
		if slices.Contains(aims, word) || slices.Contains(exceptions, word) {
			return false
		}
		if slices.Contains(thresholds, word) || strings.ContainsAny(word, "<>≤≥") {
			return true
		}
	}
	return false
}

// micrograms gives the size of each unit of mass that a sig may have.
var micrograms = map[string]float64{"g": 1e6, "gram": 1e6, "mg": 1e3, "milligram": 1e3, "mcg": 1, "ug": 1, "µg": 1, "microgram": 1}

// measure gives an amount in the one unit that is used for all of its kind.
func measure(n float64, unit string) (float64, string) {
	unit = strings.TrimSuffix(strings.ToLower(unit), "s")
	switch {
	case micrograms[unit] > 0:
		return n * micrograms[unit], "mcg"
	case unit == "l":
		return n * 1000, "ml"
	}
	return n, cmp.Or(map[string]string{"iu": "unit", "tab": "tablet", "cap": "capsule"}[unit], unit)
}

// givesOtherAmount reports whether a dosage's text has amounts of the same kind as its doseQuantity, and none allows that.
// A text that counts something, as "2 x 500 mg" does, may give only the strength of each.
func givesOtherAmount(dosage gjson.Result) bool {
	const longest, rounding = 500, 1.001
	text := Text(dosage.Get("text"))
	n, unit, plain := words.Amount(quantity(orderedAmount(dosage).Get("doseQuantity")))
	if !plain || len(text) > longest {
		return false
	}
	ordered, kind := measure(n, unit)
	all := wordsOf(text)
	for _, p := range phrasings {
		takeOut(all, p.pattern)
	}
	var said []float64
	for i, word := range all {
		if !fits(word, "NUMBER") {
			continue
		}
		after := append(slices.Clone(all[i+1:]), gap, gap, gap)
		if fits(after[0], "to|-") && fits(after[1], "NUMBER") { // the low end of a range
			after = after[2:]
		}
		typed, err := words.ParseNumber(word)
		value, of := measure(cmp.Or(numbers[word], typed), after[0])
		switch {
		case err != nil && numbers[word] == 0, of != kind && (fits(of, "x|tablet|capsule|vial|ampoule|puff|sachet") || fits(of, "NUMBER")):
			return false
		case of == kind && !fits(after[1], "per|/") && (i == 0 || !slices.Contains(asides, all[i-1])):
			said = append(said, value)
		}
	}
	return len(said) > 0 && !slices.Contains(all, "divided") && (ordered*rounding < slices.Min(said) || ordered > slices.Max(said)*rounding)
}
