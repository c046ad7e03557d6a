package clinic

import (
	"slices"
	"strings"
	"unicode"

	"lifeboat/internal/clinic/words"
)

// NamesDrug reports whether a drug's name has every word of one that is asked for, alone or as part of a longer word,
// in any usual spelling. So morphine finds Morphine sulphate, penicillin finds benzylpenicillin, and paracetamol Panadol.
func NamesDrug(name, asked string) bool {
	if key := drugKey(name); key != "" && key == drugKey(asked) {
		return true
	}
	spelt := strings.Join(withGenerics(spellings(name)), " ")
	for _, wanted := range strings.FieldsFunc(asked, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) }) {
		// Part of a word may be spelt otherwise than in the whole, as morp is in morphine, so it is also looked for as it stands.
		lacking := slices.ContainsFunc(spellings(wanted), func(word string) bool { return !strings.Contains(spelt, word) })
		if lacking && !strings.Contains(words.Fold(name), words.Fold(wanted)) {
			return false
		}
	}
	return spelt != ""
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
