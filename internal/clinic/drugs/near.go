package drugs

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// A listedWord is a name of one word in the table, which another word may be a slip for.
type listedWord struct{ spelt, written string }

// addListedWord has slips in a name looked for, if it is one word.
func (t *Table) addListedWord(written string) {
	key := spellingKey(written)
	if strings.Contains(key, " ") {
		return
	}
	t.listedWords = append(t.listedWords, listedWord{key, written})
	if strings.Contains(written, "ph") { // a slip in those two letters hides that they are an f
		t.listedWords = append(t.listedWords, listedWord{strings.ReplaceAll(key, "f", "ph"), written})
	}
}

// slipsIn gives the listed names that the unknown words of a name are nearly, as asprin is aspirin.
func (t *Table) slipsIn(n *name) (meant []string) {
	const mostWords, arabicArticle = 8, "ال"
	found := map[string]bool{}
	for _, word := range record.Head(n.rest, mostWords) {
		isListed := slices.ContainsFunc(t.listedWords, func(l listedWord) bool { return l.spelt == word })
		if isListed || slices.Contains(otherAllergens, word) || slices.Contains(remarks, word) {
			continue
		}
		for _, listed := range slices.Backward(t.listedWords) { // a drug's title is listed after its other names
			if !words.NearlySpelt(word, listed.spelt) && !words.NearlySpelt(strings.TrimPrefix(word, arabicArticle), listed.spelt) {
				continue
			}
			if key := spellingKey(listed.written); !found[cmp.Or(t.generics[key], key)] {
				meant, found[cmp.Or(t.generics[key], key)] = append(meant, listed.written), true
			}
		}
	}
	return meant
}

// Suggest gives the listed names that somebody may be typing: those that begin so, then those with a word that does,
// and then those that it may be a slip for.
func (t *Table) Suggest(typed string, most int) []string {
	const shortestPart = 4
	asked, spelt := words.Fold(strings.TrimSpace(typed)), strings.Join(spellings(typed), " ")
	if spelt == "" {
		return []string{}
	}
	var begin, have []string
	for _, written := range t.Names {
		plain := words.Fold(written)
		switch {
		case strings.HasPrefix(plain, asked) || strings.HasPrefix(strings.Join(spellings(written), " "), spelt):
			begin = append(begin, written)
		case strings.Contains(plain, " "+asked) || utf8.RuneCountInString(asked) >= shortestPart && strings.Contains(plain, asked):
			have = append(have, written)
		}
	}
	// A drug is offered once, and by its title if that fits.
	isTitle := func(written string) bool { return t.generics[spellingKey(written)] == spellingKey(written) }
	others := slices.DeleteFunc(slices.Clone(begin), isTitle)
	titles := slices.DeleteFunc(begin, func(written string) bool { return !isTitle(written) })
	found, offered := []string{}, map[string]bool{}
	for _, written := range slices.Concat(titles, others, have, t.drug(typed).slips) {
		if key := t.drug(written).key; !offered[key] && len(found) < most {
			found, offered[key] = append(found, written), true
		}
	}
	return found
}

// Allergen reports whether the table knows all that an allergy's text names. It also gives any listed names that the text
// nearly has, which drugs are checked against too.
func (t *Table) Allergen(substance string) (listed bool, meant []string) {
	return t.canCheck(substance, &name{}), t.name(substance).slips
}

// Classes gives the titles of the classes of drug.
func (t *Table) Classes() (titles []string) {
	for _, c := range t.classes {
		titles = append(titles, c.title)
	}
	return titles
}
