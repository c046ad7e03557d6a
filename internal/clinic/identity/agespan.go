package identity

import (
	"math"
	"slices"
	"strings"
	"time"
	"unicode"

	"lifeboat/internal/clinic/words"
)

// The ages at which the daily report's last two bands begin, and the greatest that is believed.
const (
	grownUp = 18
	old     = 65
	oldest  = 130
)

// An Age is the least and the most years that a written age or birth can mean.
type Age struct{ Least, Most float64 }

// ReadAge reads any age that YearsOf or RoughYearsOf does.
func ReadAge(written string) (Age, bool) {
	if years, ok := YearsOf(written); ok {
		return Age{years, years}, true
	}
	least, ok := RoughYearsOf(written)
	_, upper, isRange := strings.Cut(words.Fold(written), "-")
	if most, read := YearsOf(upper); isRange && read {
		return Age{least, max(least, most)}, ok
	}
	if least == grownUp && !strings.ContainsFunc(written, unicode.IsDigit) {
		return Age{least, oldest}, ok
	}
	return Age{least, least}, ok
}

// AgeByBirth gives the age on some day of whoever was born on a date, in a month or in a year.
func AgeByBirth(birth string, day time.Time) (Age, bool) {
	for _, form := range []struct {
		layout       string
		months, days int // from its first day to its last
	}{{time.DateOnly, 0, 0}, {"2006-01", 1, -1}, {"2006", 12, -1}} {
		if first, err := time.Parse(form.layout, birth); err == nil {
			most := yearsBetween(first, day)
			return Age{max(0, yearsBetween(first.AddDate(0, form.months, form.days), day)), most}, most >= 0
		}
	}
	return Age{}, false
}

// yearsBetween is a whole number on each birthday, by the date that the day has in its own zone.
func yearsBetween(born, day time.Time) float64 {
	today := time.Date(day.Year(), day.Month(), day.Day(), 0, 0, 0, 0, time.UTC)
	years := today.Year() - born.Year()
	if born.AddDate(years, 0, 0).After(today) {
		years--
	}
	last, next := born.AddDate(years, 0, 0), born.AddDate(years+1, 0, 0)
	return float64(years) + float64(today.Sub(last))/float64(next.Sub(last))
}

// gap is how many years lie between two ages, or zero if they can be the same.
func (a Age) gap(b Age) float64 { return max(0, a.Least-b.Most, b.Least-a.Most) }

// agrees allows for two people's guesses: a fifth of the age, and at least a year.
func (a Age) agrees(b Age) bool { return a.gap(b) <= max(1, max(a.Least, b.Least)/5) }

// countsAs reports whether two ages can get the same scores, doses and band of the report. For a child, each year tells.
func (a Age) countsAs(b Age) bool {
	stage := func(years float64) float64 {
		if years >= old {
			return old
		}
		return min(math.Floor(years), grownUp)
	}
	return Age{stage(a.Least), stage(a.Most)}.gap(Age{stage(b.Least), stage(b.Most)}) == 0
}

// AgeOn gives the age by which a patient is counted on some day. It goes by a whole date of birth, then by the age that
// was given, and then by a month or a year of birth.
func AgeOn(day time.Time, age, birth string) (Age, bool) {
	if years, ok := YearsOf(age); ok && len(birth) != len(time.DateOnly) {
		return Age{years, years}, true
	}
	if byBirth, ok := AgeByBirth(birth, day); ok {
		return byBirth, true
	}
	years, ok := YearsOf(age)
	return Age{years, years}, ok
}

// YearsOn gives the age by which a patient's scores and doses are judged, at a time in Unix milliseconds. That is the middle
// of what AgeOn gives or, failing that, the least that a rough age can mean.
func (id Identity) YearsOn(at int64) (float64, bool) {
	if age, ok := AgeOn(time.UnixMilli(at).UTC(), id.Age, id.Born); ok {
		return (age.Least + age.Most) / 2, true
	}
	return RoughYearsOf(id.Age)
}

// sameAge reports whether two written ages can be one person's.
func sameAge(a, b string) bool {
	x, readX := ReadAge(a)
	y, readY := ReadAge(b)
	if !readX || !readY {
		return words.Fold(a) == words.Fold(b)
	}
	return x.agrees(y)
}

// twoMonths is how far out an age in months, weeks or days may be, since nobody guesses one.
const twoMonths = 1.0 / 6

// closeTo is agrees, for ages that are not guesses.
func (a Age) closeTo(b Age) bool { return a.gap(b) <= max(twoMonths, max(a.Least, b.Least)/5) }

// finerThanYears reports whether an age says more than a number of years.
func finerThanYears(written string, age Age) bool {
	folded := withoutRoughly(words.Fold(written))
	first := append(strings.FieldsFunc(folded, func(r rune) bool { return !unicode.IsLetter(r) }), "")[0]
	for inAYear, units := range ageUnits {
		if inAYear > 1 && slices.Contains(units, first) {
			return true
		}
	}
	return age.Least != math.Floor(age.Least) || first == "newborn" || first == "neonate"
}

// otherBaby reports whether two ages, each given on some day, cannot be one baby's.
func otherBaby(a string, dayA time.Time, b string, dayB time.Time) bool {
	span := func(written string, day, otherDay time.Time) (Age, bool) {
		age, ok := ReadAge(written)
		if !finerThanYears(written, age) {
			age.Most++
		}
		age.Most += max(0, otherDay.Sub(day).Hours()/hoursInAYear) // the child has grown, though the age may only be copied
		return age, ok
	}
	x, readX := span(a, dayA, dayB)
	y, readY := span(b, dayB, dayA)
	return readX && readY && min(x.Least, y.Least) < 1 && !x.closeTo(y)
}

// FitsBirth reports whether an age that is given on some day can be that of whoever has a birth.
func FitsBirth(age string, day time.Time, birth string) bool {
	return !gainsays(age, day, birth, false)
}

// gainsays reports whether an age that was given on some day and a birth cannot both stand. If one was written to correct
// the other, it is enough that they would be scored or counted differently, or that nothing shows them to agree.
func gainsays(age string, day time.Time, birth string, corrects bool) bool {
	byBirth, isBirth := AgeByBirth(birth, day)
	if !isBirth || words.IsUnknown(age) {
		return false
	}
	said := Age{math.Floor(byBirth.Least), byBirth.Most}
	given, isAge := ReadAge(age)
	if !isAge { // such as "37 M", which may be years or months
		n, rest, isNumber := words.Amount(withoutRoughly(words.Fold(age)))
		fits := isNumber && (said.agrees(Age{n, n}) || byBirth.closeTo(Age{n / 12, n / 12}))
		return !fits && !hintsAt(age, byBirth) && (corrects || isNumber && SexOf(rest) != "")
	}
	if finerThanYears(age, given) && !given.closeTo(byBirth) {
		return true
	}
	return !given.agrees(said) || corrects && !given.countsAs(said)
}

// wordsForAChild give no age to score by, but fit any birth of under 18 years ago.
var wordsForAChild = strings.Fields(words.Fold("child kid boy girl teen teenager adolescent adolescente enfant garçon fille fillette " +
	"niño niña дитина хлопчик дівчинка підліток طفل طفلة ولد بنت صبي مراهق مراهقة"))

// hintsAt reports whether an age that cannot be read, such as "child", "aged 3" or "3½", still bears out a birth.
func hintsAt(written string, byBirth Age) bool {
	whole := strings.Map(func(r rune) rune {
		if unicode.Is(unicode.No, r) { // a fraction
			return -1
		}
		return r
	}, written)
	if first := strings.IndexFunc(whole, unicode.IsDigit); first >= 0 {
		given, read := ReadAge(whole[first:])
		return read && given.countsAs(byBirth)
	}
	names := strings.FieldsFunc(words.Fold(written), func(r rune) bool { return !unicode.IsLetter(r) })
	return byBirth.Least < grownUp && slices.ContainsFunc(names, func(name string) bool { return slices.Contains(wordsForAChild, name) })
}
