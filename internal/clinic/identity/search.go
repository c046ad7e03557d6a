package identity

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/words"
)

// searchForm is how a name or a wristband is compared in a search, with no case, accents or dashes.
func searchForm(text string) string { return strings.ReplaceAll(words.Fold(text), "-", "") }

// SearchWords gives the words of a search. It finds the patients whose SearchText contains every one.
func SearchWords(asked string) []string { return strings.Fields(searchForm(asked)) }

// SearchText is all that a patient can be found by.
func SearchText(keys []string, name, alias string) string {
	var text strings.Builder
	for _, key := range keys {
		text.WriteString(strings.ReplaceAll(searchForm(key), " ", "") + " ")
	}
	names := searchForm(name + " " + alias)
	if parts := strings.Fields(names); slices.ContainsFunc(parts, isParticle) {
		names += " " + strings.Join(joinParticles(parts), " ")
	}
	return text.String() + names
}

// These words of a name, as Fold gives them, are written either apart from the next word or the last, or joined to it.
var (
	joinNext = []string{"عبد", "ابو", "ال", "abd", "abdul", "abdel", "abu", "abou", "al", "el"}
	joinLast = []string{"الله", "الدين"}
)

func isParticle(word string) bool {
	return slices.Contains(joinNext, word) || slices.Contains(joinLast, word)
}

// joinParticles gives a name's words as they are when written joined.
func joinParticles(parts []string) (joined []string) {
	start := 0
	for i, part := range parts {
		if i+1 == len(parts) || !slices.Contains(joinNext, part) && !slices.Contains(joinLast, parts[i+1]) {
			joined, start = append(joined, strings.Join(parts[start:i+1], "")), i+1
		}
	}
	return joined
}
