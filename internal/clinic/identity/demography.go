package identity

import (
	"slices"
	"strings"
	"time"
	"unicode"

	"lifeboat/internal/clinic/words"
)

// The sexes that are counted apart.
const (
	Female = "female"
	Male   = "male"
)

// SexOf gives Female or Male for the usual ways of writing them, and otherwise nothing.
func SexOf(written string) string {
	switch strings.Trim(words.Fold(written), " .") {
	case "f", "female", "woman", "girl", "femme", "feminin", "femenino", "feminino", "mujer", "انثي":
		return Female
	case "m", "h", "male", "man", "boy", "homme", "masculin", "masculino", "hombre", "ذكر":
		return Male
	}
	return ""
}

// ageUnits has the words for each unit of age, by how many of it make a year.
var ageUnits = map[float64][]string{
	1:          {"", "s", "y", "yo", "yr", "yrs", "year", "years", "a", "an", "ans", "ano", "anos", "سنه", "سنوات", "سنين", "عام", "عاما", "اعوام", "р", "рік", "роки", "року", "років"},
	12:         {"m", "mo", "mos", "mth", "mths", "month", "months", "mois", "mes", "meses", "شهر", "اشهر", "شهرا", "شهور", "міс", "місяць", "місяці", "місяців"},
	365.25 / 7: {"w", "wk", "wks", "week", "weeks", "semaines", "semanas", "semaine", "semana", "اسبوع", "اسابيع", "тиж", "тиждень", "тижні", "тижнів"},
	365.25:     {"d", "day", "days", "j", "jour", "jours", "dia", "dias", "يوم", "ايام", "يوما", "дн", "день", "дні", "днів"},
	8766:       {"h", "hour", "hours"},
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
	const oldest = 130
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

// YearsOn gives an age on some day. It goes by a whole date of birth, then by the age that was given, and then by a month or a year of birth.
func YearsOn(day time.Time, age, birth string) (float64, bool) {
	born, err := time.Parse(time.DateOnly, birth)
	if err != nil {
		if years, ok := YearsOf(age); ok {
			return years, true
		}
		born, err = time.Parse("2006-01", birth)
		if err != nil {
			born, err = time.Parse("2006", birth)
		}
	}
	years := day.Year() - born.Year()
	if day.Month() < born.Month() || day.Month() == born.Month() && day.Day() < born.Day() {
		years--
	}
	return float64(years), err == nil && years >= 0
}

// NamesPerson reports whether a text has every word of a name, in any order, as Fold compares them.
func NamesPerson(text, asked string) bool {
	between := func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) }
	terms := strings.FieldsFunc(words.Fold(text), between)
	for wanted := range strings.FieldsFuncSeq(words.Fold(asked), between) {
		if !slices.Contains(terms, wanted) {
			return false
		}
	}
	return len(terms) > 0
}
