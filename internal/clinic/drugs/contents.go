package drugs

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"lifeboat/internal/clinic/words"
)

// contents says what a table makes of each word of a name. A check is passed only if it has accounted for every word:
// knowing the penicillin of "penicillin and asprin" says nothing of the rest.
type contents struct {
	drugs []string // the keys of the listed drugs that the name has, as "Morphine inj" has morphine
	rest  []string // the words that are neither of those drugs nor qualifiers
}

// qualifiers say which salt of a drug is meant, or only join other words. Forms, routes and amounts are qualifiers too.
var qualifiers = slices.Concat(fillers, spellings(
	"of for to or with acide chlorhydrate sodique potassique allergie médicament médicaments et ou de du d à au aux avec le la les l "+
		"ácido sulfato clorhidrato fosfato citrato acetato tartrato maleato sodio sódico sódica potasio potásico potásica "+
		"alergia medicamento medicamentos y o a al con el los las "+
		"кислота сульфат гідрохлорид фосфат цитрат ацетат тартрат малеат натрію калію алергія і й та на "+
		"حمض سلفات كبريتات هيدروكلوريد فوسفات سيترات أسيتات صوديوم الصوديوم بوتاسيوم البوتاسيوم حساسية من و"))

func isQualifier(word string) bool {
	_, isForm := formOf(word)
	return isForm || slices.Contains(qualifiers, word) || routeCodes[word] != "" || isUnit(word)
}

// A listing is one name of a listed drug.
type listing struct {
	words []string
	key   string
}

// contentsOf finds the listed drugs in a name. Longer names come first, so amoxicillin-clavulanate is not amoxicillin.
func (t *Table) contentsOf(written string) (found contents) {
	left := map[string]bool{}
	var candidates []listing
	for _, word := range spellings(written) {
		if !left[word] {
			left[word] = true
			candidates = append(candidates, t.listings[word]...)
			found.rest = append(found.rest, word)
		}
	}
	slices.SortStableFunc(candidates, func(a, b listing) int { return cmp.Compare(len(b.words), len(a.words)) })
	for _, c := range candidates {
		if slices.ContainsFunc(c.words, func(word string) bool { return !left[word] }) {
			continue
		}
		for _, word := range c.words {
			delete(left, word)
		}
		if !slices.Contains(found.drugs, c.key) {
			found.drugs = append(found.drugs, c.key)
		}
	}
	found.rest = slices.DeleteFunc(found.rest, func(word string) bool { return !left[word] || isQualifier(word) })
	return found
}

// mayNameSubstance is false of numbers, and of initials such as the MR of "morphine MR".
func mayNameSubstance(word string) bool {
	const shortest = 3
	return utf8.RuneCountInString(word) >= shortest && !words.Only(word, words.Digits)
}

// identified reports whether the name is of listed drugs and nothing else, so that every maximum for it can be found.
func (c contents) identified() bool {
	return len(c.drugs) > 0 && !slices.ContainsFunc(c.rest, mayNameSubstance)
}

// diluents are the keys of the fluids that other drugs are given in.
var diluents = []string{spellingKey("sodium chloride"), spellingKey("glucose"), spellingKey("Ringer's lactate"), spellingKey("water for injection")}

// measured gives the drugs that an amount under this name can be of. It is not of the fluid that a drug is given in, nor of
// the adrenaline that is added to a local anaesthetic.
func (c contents) measured() []string {
	drugs := slices.DeleteFunc(slices.Clone(c.drugs), func(key string) bool { return slices.Contains(diluents, key) })
	if len(drugs) == 0 && c.identified() {
		return c.drugs
	}
	if len(drugs) > 1 && (slices.Contains(drugs, spellingKey("lidocaine")) || slices.Contains(drugs, spellingKey("bupivacaine"))) {
		return slices.DeleteFunc(drugs, func(key string) bool { return key == spellingKey("adrenaline") })
	}
	return drugs
}

// classed reports whether the table can say, of all that a name has, which classes it is in.
// It can say that of a built-in drug, even one in no class. A drug that a site has only listed could be in any.
func (t *Table) classed(n *name) bool { return n.namesKnownDrug() && len(t.unplaced(n)) == 0 }

func (n *name) namesKnownDrug() bool { return len(n.drugs)+len(n.classes) > 0 }

// unplaced gives the words of a name that may be of a substance, and are neither of a built-in drug nor in a class.
func (t *Table) unplaced(n *name) []string {
	all := slices.Clone(n.rest)
	for _, key := range n.drugs {
		all = append(all, t.newWords[key]...)
	}
	return slices.DeleteFunc(all, func(word string) bool { return !mayNameSubstance(word) || n.hasClassBy(word) })
}

// hasClassBy reports whether a word of the name is one by which it is in a class.
func (n *name) hasClassBy(word string) bool {
	alone := name{words: []string{word}}
	return slices.ContainsFunc(n.classWords, alone.mentions)
}

// shares reports whether two names have a substance in common.
func (n *name) shares(other *name) bool {
	return slices.ContainsFunc(n.counted, func(key string) bool { return slices.Contains(other.counted, key) })
}

// mayRepeat reports whether doses under two names may be of one substance.
func (n *name) mayRepeat(other *name) bool {
	if mixed := len(n.measured()) < len(n.drugs) || len(other.measured()) < len(other.drugs); mixed {
		active, otherActive := n.withoutAdditives(), other.withoutAdditives()
		return active.resembles(&otherActive)
	}
	return n.resembles(other)
}

func (n *name) withoutAdditives() name {
	active := name{words: slices.DeleteFunc(slices.Clone(n.rest), func(word string) bool { return !mayNameSubstance(word) })}
	for _, key := range n.measured() {
		active.words = append(active.words, slices.DeleteFunc(strings.Fields(key), isQualifier)...)
	}
	return active
}
