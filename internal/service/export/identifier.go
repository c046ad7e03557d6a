package export

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

var (
	// plainNumber comes through a spreadsheet as it is. Longer ones are shown rounded, and saved so.
	plainNumber = regexp.MustCompile(`^(0|[1-9][0-9]{0,10})$`)
	// convertible is what a spreadsheet may take for a number, a date or a time, and then write in its own way.
	convertible = regexp.MustCompile(`(?i)^[\s(]*(\p{Sc}?[\p{Nd}.,][\p{Nd}\s.,:/%)-]*(e[-+]?\d+|[ap]m?|\p{Sc})?|` +
		`[\d\s./-]*(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[\d\s.,/-]*)\s*$`)
)

// identifier puts an apostrophe before text that a spreadsheet would run or change, so that 00417 and 417 stay two patients.
// One that starts with an apostrophe gets another, so that taking one off always gives the text.
func identifier(key string) string {
	if strings.HasPrefix(key, "'") || spreadsheetRuns(key) || spreadsheetChanges(key) {
		return "'" + key
	}
	return key
}

func spreadsheetRuns(cell string) bool {
	first, _ := utf8.DecodeRuneInString(strings.TrimLeftFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) }))
	return strings.ContainsRune("=+-@＝＋－＠", first)
}

func spreadsheetChanges(key string) bool {
	// Most keys, such as P-104, start with one letter. Matching those would be a fifth of an export's time.
	if len(key) > 1 && key[0] <= unicode.MaxASCII && unicode.IsLetter(rune(key[0])) && !unicode.IsLetter(rune(key[1])) {
		return false
	}
	if strings.EqualFold(key, "true") || strings.EqualFold(key, "false") {
		return true
	}
	return strings.ContainsFunc(key, unicode.IsDigit) && !plainNumber.MatchString(key) && convertible.MatchString(key)
}
