package drugs

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"lifeboat/internal/clinic/words"
)

// A name is what a table makes of a drug's name, or of an allergy's substance, as somebody wrote it.
type name struct {
	written string
	key     string   // the same for all names of one drug
	words   []string // the words that identify it, and the generic names of any brands among them
	classes []string
	// classWords are the words of the members by which it is in those classes.
	classWords []string
	listed     bool // the table has this very name
	contents
	// counted are the drugs that a dose under this name counts as, towards a maximum or a least interval.
	counted []string
	// slips are the listed names that its unknown words may be slips for, and meant is those as one name, or nil.
	// They serve only to find an allergy and to ask. No dose is counted by them.
	slips []string
	meant *name
}

// fillers are words that do not tell one drug from another. Without them, morphine sulfate is morphine and no sulfa drug.
var fillers = spellings("sulfate hydrochloride hcl sodium potassium acid phosphate citrate acetate tartrate maleate " +
	"injection tablet tablets drug drugs allergy and the")

func isFiller(word string) bool { return slices.Contains(fillers, word) }

func isSeparator(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) || unicode.IsSymbol(r) }

var respell = strings.NewReplacer("ph", "f", "y", "i", "ll", "l")

// spellings gives the words of a name, each in a form that its usual spellings share: gentamycin and gentamicin,
// sulpha and sulfa, penicilin and pénicilline.
func spellings(written string) []string {
	unaccented := strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.Mn, unicode.Cf) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(words.PlainDigits(written)))
	all := strings.FieldsFunc(respell.Replace(unaccented), isSeparator)
	for i, word := range all {
		if len(word) > 4 {
			all[i] = strings.TrimSuffix(word, "e")
		}
	}
	return all
}

// identifyingWords leaves the qualifiers out of a name. Sodium acetate has nothing else, so it keeps them.
func identifyingWords(written string) []string {
	if own := slices.DeleteFunc(spellings(written), isQualifier); len(own) > 0 {
		return own
	}
	return spellings(written)
}

// spellingKey is the same for two spellings of one name. Only fillers that follow the name are left out, since
// potassium chloride is not sodium chloride. Nor is "chlorure de potassium" the same as "chlorure de sodium".
func spellingKey(written string) string {
	all := spellings(written)
	for len(all) > 1 && isFiller(all[len(all)-1]) && !isFiller(all[len(all)-2]) && all[len(all)-2] != "de" {
		all = all[:len(all)-1]
	}
	return strings.Join(all, " ")
}

// mentions reports whether the name has a word, alone or inside a longer one, as benzylpenicillin has penicillin.
// Numbers and very short words do not count.
func (n *name) mentions(word string) bool {
	const shortestWord, shortestPart = 3, 5 // bytes
	return len(word) >= shortestWord && !unicode.IsDigit(rune(word[0])) && slices.ContainsFunc(n.words, func(own string) bool {
		return own == word || len(word) >= shortestPart && strings.Contains(own, word)
	})
}

// includes reports whether the name has all of some words, as "Ceftriaxone 1 g powder" has those of "ceftriaxone".
func (n *name) includes(all []string) bool {
	lacks := func(word string) bool { return !slices.Contains(n.words, word) && !n.mentions(word) }
	return len(all) > 0 && !slices.ContainsFunc(all, lacks)
}

// mayBe reports whether two different names could be of one drug. Two that the table tells apart cannot.
func (n *name) mayBe(other *name) bool {
	return n.key != other.key && (!n.listed || !other.listed) && (n.includes(other.words) || other.includes(n.words))
}

// resembles reports whether two names may share a substance. It errs towards yes, so it serves only for warnings.
func (n *name) resembles(other *name) bool {
	if n.identified() && other.identified() {
		mentions := func(a, b *name) bool {
			return slices.ContainsFunc(b.words, func(word string) bool { return !slices.Contains(commonWords, word) && a.mentions(word) })
		}
		same := func(drug string) bool { return slices.Contains(other.drugs, drug) }
		return mentions(n, other) || mentions(other, n) || slices.ContainsFunc(n.drugs, same)
	}
	return slices.ContainsFunc(n.words, other.mentions) || slices.ContainsFunc(other.words, n.mentions) ||
		n.includes(other.words) || other.includes(n.words)
}

// commonWords are in the names of several listed drugs that have no substance in common.
var commonWords = spellings("chloride chlorure cloruro хлорид كلوريد vaccine vaccin vacuna لقاح immunoglobulin immunoglobuline " +
	"inmunoglobulina immune globulin tetanus antitétanique antitetánica rabies vitamin vitamina")

// Finds reports whether a search finds a drug. Its name must have each word that is asked for, in any usual spelling,
// alone or inside a longer word. So penicillin finds benzylpenicillin, and paracetamol finds Panadol.
func (t *Table) Finds(drug, asked string) bool {
	found := t.name(drug)
	spelt := strings.Join(append(spellings(drug), found.words...), " ")
	lacks := func(word string) bool {
		// Part of a word may be respelt otherwise than the whole, as morp is in morphine, so it is also sought as it stands.
		return !strings.Contains(spelt, strings.Join(spellings(word), " ")) && !strings.Contains(words.Fold(drug), words.Fold(word))
	}
	return found.key != "" && (found.key == t.name(asked).key || !slices.ContainsFunc(strings.FieldsFunc(asked, isSeparator), lacks))
}
