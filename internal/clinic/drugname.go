package clinic

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// salts are words that do not tell one drug from another. Without them morphine sulfate is morphine, and no sulfa drug.
var salts = spellings("sulfate hydrochloride hcl sodium potassium acid phosphate citrate acetate tartrate maleate " +
	"injection tablet tablets drug drugs allergy and the")

// spellings gives the words of a name, each in a form that its usual spellings share: gentamycin and gentamicin,
// sulpha and sulfa, penicilin and pénicilline.
func spellings(name string) []string {
	unaccented := strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Mn, r) || unicode.Is(unicode.Cf, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(words.PlainDigits(name)))
	words := strings.FieldsFunc(unaccented, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) || unicode.IsSymbol(r) })
	for i, word := range words {
		word = strings.ReplaceAll(word, "ph", "f")
		word = strings.ReplaceAll(word, "y", "i")
		word = strings.ReplaceAll(word, "ll", "l")
		words[i] = withoutFinalE(word)
	}
	return words
}

func withoutFinalE(word string) string {
	if len(word) > 4 {
		return strings.TrimSuffix(word, "e")
	}
	return word
}

// drugWords gives the words that identify a drug. Sodium acetate has no others, and keeps its own.
func drugWords(name string) []string {
	words := spellings(name)
	own := slices.DeleteFunc(slices.Clone(words), func(word string) bool { return slices.Contains(salts, word) })
	if len(own) == 0 {
		return words
	}
	return own
}

// drugKey is the same for two names of one drug.
func drugKey(name string) string {
	key := spellingKey(name)
	return cmp.Or(generics()[key], key)
}

// spellingKey is the same for two spellings of one name. Only a salt that follows the name is left out, since potassium
// chloride is not sodium chloride.
func spellingKey(name string) string {
	words := spellings(name)
	for len(words) > 1 && slices.Contains(salts, words[len(words)-1]) && !slices.Contains(salts, words[len(words)-2]) {
		words = words[:len(words)-1]
	}
	return strings.Join(words, " ")
}

// drugKeys remembers each name's key, since a long chart has few drugs and many doses.
type drugKeys map[string]string

func (known drugKeys) of(name string) string {
	key, ok := known[name]
	if !ok {
		key = drugKey(name)
		known[name] = key
	}
	return key
}

// mentions reports whether some words have a given one, alone or as part of a longer one, as benzylpenicillin has
// penicillin. It errs towards yes, and so serves for warnings only.
func mentions(words []string, word string) bool {
	const shortestWord, shortestPart = 3, 5 // bytes
	if len(word) < shortestWord || unicode.IsDigit(rune(word[0])) {
		return false
	}
	return slices.ContainsFunc(words, func(other string) bool {
		return other == word || len(word) >= shortestPart && strings.Contains(other, word)
	})
}

// alike reports whether a drug's name and some other words may be of one substance.
func alike(drug, other string) bool {
	first := withGenerics(record.Head(drugWords(drug), record.LeastReach))
	second := withGenerics(drugWords(other))
	return slices.ContainsFunc(first, func(word string) bool { return mentions(second, word) }) ||
		slices.ContainsFunc(second, func(word string) bool { return mentions(first, word) }) ||
		among(first, second) || among(record.Head(second, record.LeastReach), first)
}

// among reports whether a whole name is in some other words. That finds a name such as TT, whose words are too short to tell.
func among(name, words []string) bool {
	notApplicable := slices.Equal(name, []string{"na"})
	return len(name) > 0 && !notApplicable && !slices.ContainsFunc(name, func(word string) bool { return !slices.Contains(words, word) })
}
