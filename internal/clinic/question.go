package clinic

import (
	"slices"
	"strings"
	"unicode"

	"lifeboat/internal/clinic/words"
)

// NamesPerson reports whether a text has every word of a name, in any order, as Fold compares them.
func NamesPerson(text, asked string) bool {
	between := func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) }
	terms := strings.FieldsFunc(words.Fold(text), between)
	for wanted := range strings.FieldsFuncSeq(words.Fold(asked), between) {
		if !slices.Contains(terms, wanted) {
			return false
		}
	}
	return len(terms) > 0
}
