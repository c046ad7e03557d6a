package blood

import (
	"strings"
	"unicode"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// IsLocal reports whether a key is a site's own label. Another site may use it for another bag, as none may an ISBT 128 number.
func IsLocal(key string) bool { return !hasShape(DonationOf(key), donationShape) }

// LocalDonation gives a site's own label without its product: WBB-015 for WBB-015-RC, in the form in which keys are compared.
// Sites number as they like, so that is a guess. It may widen a search, and must never join two charts.
func LocalDonation(key string) string {
	written := compact(key)
	number, code := strings.TrimRight(written, capitals+"-"), ""
	if dash := strings.LastIndexByte(written, '-'); dash > 0 {
		code = written[dash+1:]
	}
	// A product may end in a digit or two, as RC2 does. One letter and then digits is more likely the number's own end.
	letters := strings.TrimRight(code, words.Digits)
	if (label{code: code}).whole() || len(letters) >= 2 && len(code)-len(letters) <= 2 && words.Only(letters, capitals) {
		number = strings.TrimSuffix(written, "-"+code)
	}
	if !strings.ContainsFunc(number, unicode.IsDigit) {
		number = written
	}
	return record.KeyOf(number)
}

// IsProductOf reports whether a site's own label is a number, or that number and then a product.
func IsProductOf(key, number string) bool {
	written := compact(key)
	for i, r := range written {
		if r == '-' && record.KeyOf(written[:i]) == number && strings.ContainsFunc(number, unicode.IsDigit) {
			return true
		}
	}
	return LocalDonation(key) == number
}
