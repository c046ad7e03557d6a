package blood

import (
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// A label is what a unit's key says, in the form in which keys are compared.
type label struct {
	donation string // the ISBT 128 number or, for blood that has none, the whole key
	code     string // the product code, if any was given, right or wrong
}

const capitals = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"

// The shapes of a donation number, and of a whole product code: five characters for the product, one for the kind of
// donation, and two for the division.
const (
	donationShape = "Axx9999999999"
	codeShape     = "Ax999xxx"
	// localCodeShape is that of the national and local codes, which start with A to D and may have letters anywhere.
	localCodeShape = "Axxxxxxx"
)

// hasShape reports whether text has a capital for each A of a shape, a digit for each 9, and either for each x.
func hasShape(text, shape string) bool {
	if len(text) != len(shape) {
		return false
	}
	for i := range len(shape) {
		fits := shape[i] != '9' && words.Only(text[i:i+1], capitals) || shape[i] != 'A' && words.Only(text[i:i+1], words.Digits)
		if !fits {
			return false
		}
	}
	return true
}

// labelOf reads a donation number as it is stored, scanned or printed, and then perhaps a product code.
func labelOf(key string) label {
	written := strings.TrimPrefix(compact(key), "=")
	donation := written[:min(len(written), donationLength)]
	if !hasShape(donation, donationShape) {
		return label{donation: record.KeyOf(key)}
	}
	code := written[donationLength:]
	// Two flag digits, the check character, or both may come before the dash.
	if extra, rest, _ := strings.Cut(code, "-"); len(extra) <= 1 || len(extra) <= 3 && hasShape(extra[:2], "99") {
		code = rest
	}
	return label{donation: donation, code: strings.TrimPrefix(code, "=<")}
}

// whole reports whether the label could be a bag's own, where any other must be short for one, or a slip.
func (l label) whole() bool {
	return hasShape(l.code, codeShape) || hasShape(l.code, localCodeShape) && l.code[0] <= 'D'
}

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
