package identity

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// Describes reports whether a registration says who somebody is, and not only their ward, complaint or blood group.
func Describes(r *record.Record) bool {
	id := identityIn(r)
	return id.Alias != "" || slices.ContainsFunc(traits, func(t trait) bool { return *t.of(&id) != "" })
}

// Retyped reports whether two identities are one named person's, with at most one slip put right.
func Retyped(a, b Identity) bool {
	slips := 0
	for _, t := range traits {
		if t.differs(&a, &b) {
			slips++
		}
	}
	return isName(a.Name) && isName(b.Name) && !UnlikeNames(a.Name, b.Name) && slips <= 1
}

func isName(name string) bool { return traits[0].given(&Identity{Name: name}) }

// UnlikeNames reports whether two names are both known, and differ by more than a misspelling. A family's names do.
func UnlikeNames(a, b string) bool {
	a, b = words.Fold(a), words.Fold(b)
	within := func(part, whole string) bool {
		return !slices.ContainsFunc(record.Head(strings.Fields(part), record.LeastReach), func(word string) bool {
			return !slices.ContainsFunc(strings.Fields(whole), func(other string) bool { return misspelt([]rune(word), []rune(other)) })
		})
	}
	return isName(a) && isName(b) && !sameName(a, b) && !within(a, b) && !within(b, a)
}

// misspelt reports whether two words differ by at most one letter, or by two that have changed places.
func misspelt(a, b []rune) bool {
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return len(a) <= 1 && len(b) <= 1 || len(a) == 2 && len(b) == 2 && a[0] == b[1] && a[1] == b[0]
}
