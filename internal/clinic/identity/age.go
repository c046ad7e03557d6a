package identity

import (
	"slices"
	"strings"
	"unicode"

	"lifeboat/internal/clinic/words"
)

const hoursInAYear = 8766

// ageUnits has the words for each unit of age, by how many of it make a year.
var ageUnits = map[float64][]string{
	1:            {"", "s", "y", "yo", "yr", "yrs", "year", "years", "a", "an", "ans", "ano", "anos", "سنه", "سنوات", "سنين", "عام", "عاما", "اعوام", "р", "рік", "роки", "року", "років"},
	12:           {"m", "mo", "mos", "mth", "mths", "month", "months", "mois", "mes", "meses", "شهر", "اشهر", "شهرا", "شهور", "міс", "місяць", "місяці", "місяців"},
	365.25 / 7:   {"w", "wk", "wks", "week", "weeks", "semaines", "semanas", "semaine", "semana", "اسبوع", "اسابيع", "тиж", "тиждень", "тижні", "тижнів"},
	365.25:       {"d", "day", "days", "j", "jour", "jours", "dia", "dias", "يوم", "ايام", "يوما", "дн", "день", "дні", "днів"},
	hoursInAYear: {"h", "hour", "hours"},
}

// endsWithSex reports whether an age is written as a man's often is, such as "34 M". Read as months or hours, it would
// count him as a child.
func endsWithSex(age string) bool {
	last := strings.LastIndexFunc(age, func(r rune) bool {
		return r <= unicode.MaxASCII && (unicode.IsLetter(r) || unicode.IsDigit(r) || r == '_')
	})
	if last < 0 || age[last] != 'M' && age[last] != 'H' {
		return false
	}
	number := strings.TrimRight(age[:last], " \t\n\f\r")
	return strings.TrimRight(number, "0123456789") != number
}

// YearsOf reads an age such as "34", "about 40", "18 months" or "<1".
func YearsOf(written string) (years float64, ok bool) {
	if endsWithSex(written) {
		return 0, false
	}
	age := strings.TrimSpace(words.Fold(written))
	if age == "newborn" || age == "<1" {
		return 0, true
	}
	age = withoutRoughly(age)
	age = strings.TrimRightFunc(strings.TrimSuffix(age, " old"), unicode.IsPunct)
	amount, unit, ok := words.Amount(age)
	for inAYear, words := range ageUnits {
		if ok && slices.Contains(words, unit) {
			return amount / inAYear, amount/inAYear <= oldest
		}
	}
	return 0, false
}

// wordsForRoughly may stand before or after an age, in each of the app's languages. Of two that begin alike, the longer is first.
var wordsForRoughly = strings.Split(words.Fold("approximately,approx.,approx,about,around,roughly,estimated,~,≈,?,environ,env.,vers,à peu près,"+
	"aproximadamente,aprox.,aprox,alrededor de,cerca de,unos,приблизно,близько,біля,حوالي,نحو,تقريبا,قرابة,بحدود"), ",")

// withoutRoughly leaves those out of an age that words.Fold has given.
func withoutRoughly(age string) string {
	for _, roughly := range wordsForRoughly {
		age = strings.TrimSpace(strings.TrimSuffix(strings.TrimPrefix(age, roughly), roughly))
	}
	return age
}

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
	grownUp:  {"adult", "adulte", "adulto", "adulta", "elderly", "بالغ", "بالغه", "дорослии", "доросла"},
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
