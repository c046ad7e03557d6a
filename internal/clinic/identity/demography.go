package identity

import (
	"slices"
	"strings"
	"unicode"

	"lifeboat/internal/clinic/words"
)

// The sexes that are counted apart.
const (
	Female = "female"
	Male   = "male"
)

// SexOf gives Female or Male for the usual ways of writing them, and otherwise nothing.
func SexOf(written string) string {
	switch strings.Trim(words.Fold(written), " .") {
	case "f", "female", "woman", "girl", "femme", "feminin", "femenino", "feminino", "mujer", "انثي":
		return Female
	case "m", "h", "male", "man", "boy", "homme", "masculin", "masculino", "hombre", "ذكر":
		return Male
	}
	return ""
}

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
