package event

import (
	"strings"
	"unicode"
)

// PlainName gives the name of a type, a kind or a field without its case or whatever is between its words.
// Names with one plain form mean the same, though each is stored as it was written.
func PlainName(name string) string {
	return strings.Map(func(r rune) rune {
		if r == '_' || r == '-' || unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, name)
}
