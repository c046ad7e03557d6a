package identity

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// Strangers reports whether two identities are more likely two people's than one person's with a slip put right. Unlike
// names show that. So do more details that differ than that agree, leaving out a sex that agrees.
func Strangers(a, b Identity) bool {
	against := 0
	for _, t := range traits {
		switch differs := t.differs(&a, &b); {
		case differs && t.field == "name":
			if !alikeNames(a.Name, b.Name) {
				return true
			}
		case differs:
			against++
		case t.given(&a) && t.given(&b) && t.field != "sex":
			against--
		}
	}
	return against > 0
}

// alikeNames reports whether a word of each name starts, or ends, with the same three letters.
func alikeNames(a, b string) bool {
	const letters = 3
	for one := range strings.FieldsSeq(words.Fold(a)) {
		for other := range strings.FieldsSeq(words.Fold(b)) {
			x, y := []rune(one), []rune(other)
			if slices.Equal(record.Head(x, letters), record.Head(y, letters)) || slices.Equal(record.Tail(x, letters), record.Tail(y, letters)) {
				return true
			}
		}
	}
	return false
}
