package export

import (
	"regexp"
	"strings"
	"unicode"
)

var (
	// plainNumber comes through a spreadsheet as it is. Longer ones are shown rounded, and saved so.
	plainNumber = regexp.MustCompile(`^(0|[1-9][0-9]{0,10})$`)
	// convertible is what a spreadsheet may take for a number, a date, a time or a truth value, and then write in its own way.
	convertible = regexp.MustCompile(`(?i)^[\s(]*(true|false|\p{Sc}?[\p{Nd}.,][\p{Nd}\s.,:/%)-]*(e[-+]?\d+|[ap]m?|\p{Sc})?|` +
		`[\d\s./-]*(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[\d\s.,/-]*)\s*$`)
)

// identifier puts an apostrophe before a key that a spreadsheet would change, so that 00417 and 417 stay two patients.
// One that starts with an apostrophe gets another, so that taking one off always gives the key.
func identifier(key string) string {
	hasDigit := strings.ContainsFunc(key, unicode.IsDigit)
	isTruth := strings.EqualFold(key, "true") || strings.EqualFold(key, "false")
	if strings.HasPrefix(key, "'") || (hasDigit || isTruth) && !plainNumber.MatchString(key) && convertible.MatchString(key) {
		return "'" + key
	}
	return inert(key)
}
