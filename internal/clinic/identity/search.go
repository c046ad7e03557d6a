package identity

import (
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
	return text.String() + searchForm(name+" "+alias)
}
