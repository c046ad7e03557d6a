package clinic

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"
)

var (
	decimal = regexp.MustCompile(`^[-+]?([0-9]+[.,٫]?[0-9]*|[.,٫][0-9]+)$`)
	// twoWays finds a number such as 5.000 or 1,250, which is thousands in some countries and a fraction in others.
	twoWays = regexp.MustCompile(`(?:^|[^0-9.,٫])([1-9][0-9]{0,2}[.,][0-9]{3})(?:$|[^0-9.,])`)
	// plainAmount is one number and its unit. "20 000 units" and "10 to 20 mg" must not be taken for 20 and 10.
	plainAmount = regexp.MustCompile(`^([0-9.,٫]+) *(\pL\PN*)?$`)

	toPoint = strings.NewReplacer(",", ".", "٫", ".")
)

// ParseNumber reads a number as people type one: in the digits of any script, with a decimal point or a decimal comma.
// It refuses one that could be read in two ways.
func ParseNumber(typed string) (float64, error) {
	plain := strings.TrimSpace(plainDigits(typed))
	if !decimal.MatchString(plain) {
		return 0, fmt.Errorf("“%s” is not a number", typed)
	}
	if doubt := ambiguity(plain); doubt != "" {
		return 0, errors.New(doubt + ": write one of those")
	}
	n, err := strconv.ParseFloat(toPoint.Replace(plain), 64)
	if err != nil {
		return 0, fmt.Errorf("“%s” is too large", typed)
	}
	return n, nil
}

// ambiguity says how a number in some text could be misread a thousandfold, or nothing.
func ambiguity(text string) string {
	plain := plainDigits(text)
	if !strings.ContainsAny(plain, ".,") { // which is quicker than matching
		return ""
	}
	found := twoWays.FindStringSubmatch(plain)
	if found == nil {
		return ""
	}
	whole, fraction, _ := strings.Cut(toPoint.Replace(found[1]), ".")
	small := strings.TrimSuffix(strings.TrimRight(whole+"."+fraction, "0"), ".")
	if len(small) == len(found[1]) {
		small += "0" // so that there is a way to type it
	}
	return "“" + found[1] + "” could be read as " + small + " or as " + whole + fraction
}

// plainDigits puts every script's digits as 0 to 9. It drops the invisible marks that right-to-left keyboards add.
func plainDigits(text string) string {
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

// Number reads a field as a number, which may be written as text.
func (r *Record) Number(path string) (n float64, ok bool) { return number(r.get(path)) }

func number(v gjson.Result) (n float64, ok bool) {
	if v.Type == gjson.Number && !math.IsInf(v.Num, 0) {
		return v.Num, true
	}
	written := text(v)
	if written == "" {
		return 0, false
	}
	n, err := ParseNumber(written)
	return n, err == nil
}

// Amount reads an amount such as "0,5 mg". It is not ok unless there is one number, which can be read in only one way.
func Amount(written string) (value float64, unit string, ok bool) {
	parts := plainAmount.FindStringSubmatch(plainDigits(written))
	if parts == nil {
		return 0, "", false
	}
	value, err := ParseNumber(parts[1])
	return value, parts[2], err == nil
}
