package identity

import (
	"slices"
	"strings"
	"unicode"

	"lifeboat/internal/clinic/words"
)

// agesInWords has the ages that are written with no digit, as words.Fold gives them. Arabic has a form of each unit for two.
var agesInWords = map[float64][]string{
	0: {
		"newborn", "neonate", "infant", "baby", "nouveau", "nourrisson", "bebe", "recien", "neonato", "lactante", "немовля",
		"новонароджении", "новонароджена", "رضيع", "رضيعه", "مولود", "وليد", "يوم", "يومان", "يومين", "اسبوع", "اسبوعان", "اسبوعين",
	},
	1.0 / 12: {"شهر"},
	2.0 / 12: {"شهران", "شهرين"},
	1:        {"سنه", "عام", "рік", "півтора"},
	2:        {"سنتان", "سنتين", "عامان", "عامين", "toddler"},
	18:       {"adult", "adulte", "adulto", "adulta", "elderly", "بالغ", "بالغه", "дорослии", "доросла"},
}

// shorthandUnits are what a denominator stands for in an age such as 6/12.
var shorthandUnits = map[string]string{"12": "months", "52": "weeks", "7": "days"}

// RoughYearsOf reads the ages that YearsOf does not, such as "infant", "6/12", "3-4" or "1y 6m". It gives the least
// that they can mean, which is near enough to choose a score's thresholds, though not to count a patient by.
func RoughYearsOf(written string) (years float64, ok bool) {
	age := withoutRoughly(strings.TrimSpace(words.Fold(written)))
	if number, denominator, _ := strings.Cut(age, "/"); shorthandUnits[denominator] != "" {
		return YearsOf(number + shorthandUnits[denominator])
	}
	numbers := strings.FieldsFunc(age, func(r rune) bool { return !unicode.IsDigit(r) })
	names := append(strings.FieldsFunc(age, func(r rune) bool { return !unicode.IsLetter(r) }), "")
	if len(numbers) == 0 {
		for years, spellings := range agesInWords {
			if slices.Contains(spellings, names[0]) {
				return years, true
			}
		}
		return 0, false
	}
	// Three numbers are a date. Two with no unit are an age only if they are a range.
	if len(numbers) > 2 || !strings.HasPrefix(age, numbers[0]) || names[0] == "" && !strings.Contains(age, "-") {
		return 0, false
	}
	if names[0] == "m" || names[0] == "h" { // which may be a man's sex, as in "30-40 M"
		return 0, false
	}
	return YearsOf(numbers[0] + " " + names[0])
}
