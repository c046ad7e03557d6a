package blood

import (
	"cmp"
	"strings"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

const (
	donationLength = 13
	isbtAlphabet   = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ*"
)

// ParseDonation gives the 13 characters of an ISBT 128 donation number. It takes a scan ("=", the number and two
// flag digits), or the number as typed from the label with its boxed check character. Spaces are ignored.
func ParseDonation(input string) (string, error) {
	s, scanned := strings.CutPrefix(compact(input), "=")
	if len(s) < donationLength || strings.Trim(s[:donationLength], isbtAlphabet[:36]) != "" {
		return "", phrase.Error("label.length")
	}
	number := s[:donationLength]
	rest := s[donationLength:]
	flags := len(rest) >= 2 && strings.Trim(rest[:2], isbtAlphabet[:10]) == ""
	switch {
	case scanned && flags && len(rest) == 2:
		return number, nil // the bar code has a check of its own
	case scanned:
		return "", phrase.Error("label.wrongScan")
	case len(rest) != 1 && (len(rest) != 3 || !flags):
		return "", phrase.Error("label.typeAll")
	case rest[len(rest)-1] != CheckCharacter(number):
		return "", phrase.Error("label.badCheck")
	}
	return number, nil
}

// CheckCharacter is the ISO 7064 mod 37-2 check of a number in capitals and digits.
func CheckCharacter(number string) byte {
	sum := 0
	for _, c := range number {
		sum = (sum + max(strings.IndexRune(isbtAlphabet, c), 0)) * 2 % 37
	}
	return isbtAlphabet[(38-sum)%37]
}

// UnitKey is the key of one product made from a donation. It takes the product code as typed, or as scanned after "=<".
func UnitKey(donation, productCode string) string {
	return words.Joined("-", donation, strings.TrimPrefix(compact(productCode), "=<"))
}

// UnitKeyOf gives the key that something typed or scanned names. That is a donation number, or a key as Lifeboat shows
// it. Either may do without its check character if known says that it has records, but never has a wrong one. For blood
// that was collected on site it is the site's own label, such as WBB-014.
func UnitKeyOf(number, productCode string, known func(key string) bool) (string, error) {
	typed, code := partCode(number)
	code = cmp.Or(productCode, code)
	donation, err := ParseDonation(typed)
	switch {
	case err == nil:
		return UnitKey(donation, code), nil
	case hasShape(typed, donationShape) && known(typed):
		return UnitKey(typed, code), nil
	case hasShape(labelOf(typed).donation, donationShape):
		return "", err // its donation may well be known, since a slip can land on another bag
	case known(typed) || isOwnLabel(typed):
		return UnitKey(typed, productCode), nil // each product that the site makes from one donation is a unit of its own
	}
	return "", err
}

// partCode takes the product code off a donation number. One character after the dash is the check character.
func partCode(input string) (number, code string) {
	written := compact(input)
	number, code, _ = strings.Cut(written, "-")
	switch {
	case !hasShape(labelOf(number).donation, donationShape):
		return written, ""
	case len(code) == 1 && len(number) == donationLength:
		return number + code, ""
	}
	return number, code
}

// Unchecked warns of a donation number that came without its check character, and is empty for any other label.
func Unchecked(input string) []phrase.Phrase {
	if number, _ := partCode(input); hasShape(number, donationShape) {
		return []phrase.Phrase{phrase.Say("label.noCheck")}
	}
	return nil
}

// isOwnLabel is false of a scan of an ISBT 128 bar code, and of a donation number that was typed wrongly.
func isOwnLabel(written string) bool {
	const mostDigits = 8 // in a row
	for run := range strings.FieldsFuncSeq(written, func(r rune) bool { return !strings.ContainsRune(words.Digits, r) }) {
		if len(run) > mostDigits {
			return false
		}
	}
	nearlyDonation := len(written) >= donationLength-1 && words.Only(written, isbtAlphabet)
	return written != "" && !strings.ContainsAny(written[:1], "=&") && !nearlyDonation
}

// compact gives a label in capitals and the digits 0 to 9, with no spaces.
func compact(written string) string {
	return strings.ToUpper(strings.Join(strings.Fields(words.Fold(written)), ""))
}
