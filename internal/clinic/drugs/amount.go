package drugs

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"lifeboat/internal/clinic/words"
)

// An amount is a quantity in a standard unit: mg, ml, units, or else the unit as it was written.
// The zero value is an amount that could not be read.
type amount struct {
	value float64
	unit  string
}

// units gives the size of each unit, by its name in the singular.
var units = map[string]amount{
	"g": {1000, "mg"}, "gm": {1000, "mg"}, "gram": {1000, "mg"}, "gramme": {1000, "mg"}, "mg": {1, "mg"}, "milligram": {1, "mg"},
	"mcg": {.001, "mg"}, "ug": {.001, "mg"}, "\u00b5g": {.001, "mg"}, "\u03bcg": {.001, "mg"}, "microgram": {.001, "mg"},
	"l": {1000, "ml"}, "litre": {1000, "ml"}, "liter": {1000, "ml"}, "ml": {1, "ml"}, "cc": {1, "ml"},
	"unit": {1, "units"}, "u": {1, "units"}, "iu": {1, "units"}, "mmol": {1, "mmol"},
	"tablet": {1, "tablets"}, "tab": {1, "tablets"}, "puff": {1, "puffs"}, "drop": {1, "drops"},
	// French and Spanish, Arabic, and Ukrainian.
	"gramo": {1000, "mg"}, "ui": {1, "units"}, "unité": {1, "units"}, "unidad": {1, "units"}, "unidade": {1, "units"},
	"غ": {1000, "mg"}, "غم": {1000, "mg"}, "جم": {1000, "mg"}, "غرام": {1000, "mg"}, "جرام": {1000, "mg"},
	"ملغ": {1, "mg"}, "مغ": {1, "mg"}, "ملغم": {1, "mg"}, "ملجم": {1, "mg"}, "مجم": {1, "mg"},
	"مكغ": {.001, "mg"}, "ميكروغرام": {.001, "mg"}, "ميكروجرام": {.001, "mg"}, "مل": {1, "ml"}, "لتر": {1000, "ml"},
	"وحدة": {1, "units"}, "وحدات": {1, "units"},
	"г": {1000, "mg"}, "мг": {1, "mg"}, "мкг": {.001, "mg"}, "мл": {1, "ml"}, "л": {1000, "ml"},
	"од": {1, "units"}, "мо": {1, "units"}, "ммоль": {1, "mmol"},
}

func singular(unit string) string {
	return strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(unit), "."), "s")
}

func parseAmount(written string) amount {
	value, unit, ok := words.Amount(joinThousands(written))
	if !ok || unit == "" {
		return amount{}
	}
	if size, known := units[singular(unit)]; known {
		return amount{value * size.value, size.unit}
	}
	return amount{value, singular(unit)}
}

// joinThousands closes up a number such as that of "50 000 units". It leaves "2 500 mg", which may be two tablets.
func joinThousands(written string) string {
	all := strings.Fields(words.PlainDigits(written))
	if len(all) < 2 || len(all[0]) > 3 || !words.Only(all[0], words.Digits) {
		return written
	}
	end := 1
	for end < len(all) && len(all[end])-len(strings.TrimLeft(all[end], words.Digits)) == 3 {
		end++
	}
	joined := strings.Join(append([]string{strings.Join(all[:end], "")}, all[end:]...), " ")
	if _, unit, _ := words.Amount(joined); end > 1 && (all[1][0] == '0' || units[singular(unit)].unit == "units") {
		return joined
	}
	return written
}

// product reads "2 x 500 mg". It reads "2 500 mg" likewise, which is the least that it can mean.
func product(written string) amount {
	count, each, _ := strings.Cut(strings.TrimSpace(timesMarks.Replace(written)), " ")
	n, err := words.ParseNumber(count)
	if err != nil {
		return amount{}
	}
	all := parseAmount(strings.TrimSpace(each))
	all.value *= n
	return all
}

var timesMarks = strings.NewReplacer("x", " ", "×", " ", "*", " ")

// hasAmount reports whether some text has a number with a unit in it.
func hasAmount(text string) bool {
	return strings.ContainsAny(text, words.Digits) && slices.ContainsFunc(strings.FieldsFunc(text, isSeparator), isUnit)
}

// isUnit reports whether a word is a unit, with or without digits before it.
func isUnit(word string) bool {
	return units[singular(strings.TrimLeft(word, words.Digits))] != amount{}
}

// isRate reports whether an amount is one for each hour or minute, such as "100 ml/h".
func isRate(written string) bool {
	i := strings.LastIndexByte(written, '/')
	return i > 0 && slices.Contains(slices.Concat(wordsForAnHour, wordsForAMinute), singular(strings.TrimSpace(written[i+1:])))
}

var (
	wordsForAnHour  = []string{"h", "hr", "hour", "heure", "hora", "ساعة", "год"}
	wordsForAMinute = []string{"min", "minute", "دقيقة", "хв"}
)

// mostOf gives the most that a dose allows: the top of a range, and for one by weight the amount at so many kg.
func mostOf(written string, kg float64) amount {
	if _, high, isRange := strings.Cut(rangeMarks.Replace(written), "-"); isRange {
		written = strings.TrimSpace(high)
	}
	each, byWeight := strings.CutSuffix(spacedSlash.Replace(written), "/kg")
	if !byWeight || kg <= 0 {
		return parseAmount(written)
	}
	most := parseAmount(each)
	most.value *= kg
	return most
}

// inAnHour gives the most that a rate such as "2 mg/h" or "5 mcg/kg/min" runs in, in an hour.
func inAnHour(rate string, kg float64) amount {
	rate, _ = cutManner(rate)
	if each, perMinute := cutPer(rate, wordsForAMinute); perMinute {
		inAMinute := mostOf(each, kg)
		return amount{60 * inAMinute.value, inAMinute.unit}
	}
	if each, hourly := cutPer(rate, wordsForAnHour); hourly {
		return mostOf(each, kg)
	}
	return amount{}
}

var rangeMarks = strings.NewReplacer("–", "-", " to ", "-", " à ", "-", " a ", "-")

// inRange reports whether an amount is within one such as "2.5-5 mg" or "500 mg to 1 g".
func inRange(written, within string) bool {
	low, high, _ := strings.Cut(rangeMarks.Replace(within), "-")
	low, high = strings.TrimSpace(low), strings.TrimSpace(high)
	_, unit, _ := words.Amount(high)
	given, least, most := parseAmount(written), cmp.Or(parseAmount(low), parseAmount(low+unit)), parseAmount(high)
	return given.comparableTo(least) && given.comparableTo(most) && !least.exceeds(given) && !given.exceeds(most)
}

func (a amount) comparableTo(b amount) bool { return a.unit != "" && a.unit == b.unit }

// exceeds allows for the rounding of fractions such as 0.1.
func (a amount) exceeds(b amount) bool { return a.comparableTo(b) && a.value > b.value*(1+1e-9) }

func (a amount) String() string {
	return strconv.FormatFloat(math.Round(a.value*1e6)/1e6, 'f', -1, 64) + " " + a.unit
}

// An agreement says whether two written values mean the same. A value that is left out agrees with any.
type agreement int

const (
	differ agreement = iota
	mayAgree
	agree
)

func compareAmounts(a, b string) agreement {
	if a == "" || b == "" || strings.EqualFold(a, b) {
		return agree
	}
	switch first, second := parseAmount(a), parseAmount(b); {
	case !first.comparableTo(second):
		return mayAgree
	case first.exceeds(second) || second.exceeds(first):
		return differ
	}
	return agree
}
