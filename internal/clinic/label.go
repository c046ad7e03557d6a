package clinic

import (
	"regexp"
	"strings"
)

// A label is what a unit's key says, in the form in which keys are compared.
type label struct {
	donation string // the ISBT 128 number or, for blood that has none, the whole key
	code     string // the product code, if any was given, right or wrong
}

var (
	// isbtKey is a donation number, as it is stored, scanned or printed, and then perhaps a product code.
	isbtKey = regexp.MustCompile(`^=?([A-Z][0-9A-Z]{2}[0-9]{10})(?:(?:[0-9]{2})?[0-9A-Z*]?(?:-|$)|)(.*)$`)
	// isbtCode is a whole product code: five characters for the product, one for the kind of donation, and two for the division.
	isbtCode = regexp.MustCompile(`^[A-Z][0-9A-Z][0-9]{3}[0-9A-Z]{3}$`)
)

func labelOf(key string) label {
	parts := isbtKey.FindStringSubmatch(compact(key))
	if parts == nil {
		return label{donation: KeyOf(key)}
	}
	return label{donation: parts[1], code: strings.TrimPrefix(parts[2], "=<")}
}

// whole reports whether the label could be a bag's own, where any other must be short for one, or a slip.
func (l label) whole() bool { return isbtCode.MatchString(l.code) }

// shortFor reports whether the label's code is left out of, or is the start of, another's.
func (l label) shortFor(other label) bool { return strings.HasPrefix(other.code, l.code) }

// near reports whether one of two labels could be the other, cut short or with a slip or two of the finger.
func (l label) near(other label) bool {
	const mostSlips = 2 // which two characters that change places take
	return l.shortFor(other) || other.shortFor(l) || withinEdits(l.code, other.code, mostSlips)
}

// withinEdits reports whether changing, adding or dropping at most some characters makes one text into another.
func withinEdits(a, b string, edits int) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a = a[1:]
		b = b[1:]
	}
	if a == "" || b == "" {
		return len(a)+len(b) <= edits
	}
	return edits > 0 && (withinEdits(a[1:], b[1:], edits-1) || withinEdits(a[1:], b, edits-1) || withinEdits(a, b[1:], edits-1))
}
