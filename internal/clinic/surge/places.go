package surge

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"lifeboat/internal/clinic/words"
)

var (
	// wordsForTheatre are those of the app's languages, as words.Fold gives them.
	wordsForTheatre = strings.Fields(words.Fold("theatre theater theatres operating ot or bloc quirófano quirófanos операційна عمليات العمليات"))
	// besideTheatre may be in a theatre's name too. Any other word, as in "theatre holding", makes it another place.
	besideTheatre = strings.Fields(words.Fold("room main emergency tent opératoire de sala غرفة صالة"))
)

// IsTheatre reports whether a ward's name says that it is an operating theatre, as "OT 2" does.
func IsTheatre(ward string) (is bool) {
	for word := range strings.FieldsFuncSeq(words.Fold(ward), func(r rune) bool { return !unicode.IsLetter(r) }) {
		if slices.Contains(wordsForTheatre, word) {
			is = true
		} else if utf8.RuneCountInString(word) > 1 && !slices.Contains(besideTheatre, word) {
			return false
		}
	}
	return is
}
