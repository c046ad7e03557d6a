package words

import (
	"math"
	"strconv"
	"strings"
	"unicode"

	"lifeboat/internal/model/phrase"
)

const (
	// Digits are those of the Latin script.
	Digits  = "0123456789"
	numeral = Digits + ".,٫"
	// LargestNumber is the most that is read as a number. Sums and products of such numbers stay finite.
	LargestNumber = 1e50
)

var toPoint = strings.NewReplacer(",", ".", "٫", ".")

// Only reports whether text has no characters but some.
func Only(text, characters string) bool { return strings.Trim(text, characters) == "" }

// isDecimal reports whether text is digits, with perhaps a sign and one decimal mark.
func isDecimal(text string) bool {
	if strings.HasPrefix(text, "-") || strings.HasPrefix(text, "+") {
		text = text[1:]
	}
	whole, fraction, _ := strings.Cut(toPoint.Replace(text), ".")
	return whole+fraction != "" && Only(whole+fraction, Digits)
}

// twoWays finds a number such as 5.000 or 1,250, which is thousands in some countries and a fraction in others.
func twoWays(text string) (found string) {
	for number := range strings.FieldsFuncSeq(text, func(r rune) bool { return !strings.ContainsRune(numeral, r) }) {
		whole, fraction, _ := strings.Cut(strings.ReplaceAll(number, ",", "."), ".")
		if len(whole) >= 1 && len(whole) <= 3 && whole[0] != '0' && len(fraction) == 3 && Only(whole+fraction, Digits) {
			return number
		}
	}
	return ""
}

// plainAmount parts one number from its unit. "20 000 units" and "10 to 20 mg" must not be taken for 20 and 10.
func plainAmount(text string) (number, unit string, ok bool) {
	rest := strings.TrimLeft(text, numeral)
	number = strings.TrimSuffix(text, rest)
	unit = strings.TrimLeft(rest, " ")
	isUnit := strings.IndexFunc(unit, unicode.IsLetter) == 0 && !strings.ContainsFunc(unit, unicode.IsNumber)
	return number, unit, number != "" && (unit == "" || isUnit)
}

// ParseNumber reads a number as people type one: in the digits of any script, with a decimal point or a decimal comma.
// It refuses one that could be read in two ways.
func ParseNumber(typed string) (float64, error) {
	plain := strings.TrimSpace(PlainDigits(typed))
	if !isDecimal(plain) {
		return 0, phrase.Error("number.notOne", "typed", typed)
	}
	if doubt := Ambiguity(plain); doubt != "" {
		return 0, phrase.Error("number.chooseOne", "doubt", doubt)
	}
	n, err := strconv.ParseFloat(toPoint.Replace(plain), 64)
	if err != nil || math.Abs(n) > LargestNumber {
		return 0, phrase.Error("number.tooLarge", "typed", typed)
	}
	return n, nil
}

// Ambiguity says how a number in some text could be misread a thousandfold, or nothing.
func Ambiguity(text string) phrase.Phrase {
	plain := PlainDigits(text)
	if !strings.ContainsAny(plain, ".,") { // which is quicker than matching
		return ""
	}
	found := twoWays(plain)
	if found == "" {
		return ""
	}
	decimal := toPoint.Replace(found)
	return phrase.Say("number.twoWays", "typed", found, "small", asFraction(decimal), "large", strings.Replace(decimal, ".", "", 1))
}

// asFraction writes a number with a decimal point so that it cannot be taken for thousands.
func asFraction(decimal string) string {
	if twoWays(decimal) == "" {
		return decimal
	}
	if shorter := strings.TrimSuffix(strings.TrimRight(decimal, "0"), "."); shorter != decimal {
		return shorter
	}
	return decimal + "0"
}

// PlainNumbers writes the numbers in some text with the digits 0 to 9, and a point for the Arabic decimal mark.
// To someone who does not read Arabic, its zero looks like a point, and its five like a zero.
func PlainNumbers(text string) string {
	var done strings.Builder
	for rest := PlainDigits(text); ; {
		before, after, found := strings.Cut(rest, "٫")
		if !found {
			return done.String() + rest
		}
		start, end := len(strings.TrimRight(before, Digits)), len(rest)-len(strings.TrimLeft(after, Digits))
		done.WriteString(rest[:start] + asFraction(toPoint.Replace(rest[start:end])))
		rest = rest[end:]
	}
}

// PlainDigits puts every script's digits as 0 to 9. It drops the invisible marks that right-to-left keyboards add.
func PlainDigits(text string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r <= unicode.MaxASCII:
			return r
		case unicode.IsDigit(r):
			return '0' + digitValue(r)
		case unicode.Is(unicode.Bidi_Control, r):
			return -1
		case r == '．':
			return '.'
		case r == '，' || r == '،':
			return ','
		}
		return r
	}, text)
}

// digitValue relies on Unicode keeping each script's digits together, from zero to nine.
func digitValue(digit rune) rune {
	first := digit
	for unicode.IsDigit(first - 1) {
		first--
	}
	return (digit - first) % 10
}

// Amount reads an amount such as "0,5 mg". It is not ok unless there is one number, which can be read in only one way.
func Amount(written string) (value float64, unit string, ok bool) {
	typed, unit, plain := plainAmount(PlainDigits(written))
	if !plain {
		return 0, "", false
	}
	value, err := ParseNumber(typed)
	return value, unit, err == nil
}
