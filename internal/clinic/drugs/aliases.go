package drugs

import (
	"slices"

	"lifeboat/internal/clinic/record"
)

// A record that names a drug in words and by a coding says that the two names are of one drug. On its chart, "Taxim",
// "cefotaxime" and "Taxim (cefotaxime)" then share a key, so a dose by any of them finds an order by any other.

// A brand is a drug that has both kinds of name. Its words are usually a maker's.
type brand struct{ whole, words, coded *name }

// drug looks up a drug's name as this chart uses it.
func (l *List) drug(written string) *name {
	n := l.table.drug(written)
	alias := l.aliases[n.key]
	if alias == nil {
		return n
	}
	if l.aliased[written] == nil {
		renamed := *alias
		renamed.written = n.written
		l.aliased[written] = &renamed
	}
	return l.aliased[written]
}

// readAliases joins the names of each brand. Words that are coded as different drugs, as "Antibiotic" may be, join none.
func (l *List) readAliases() {
	l.aliases, l.aliased = map[string]*name{}, map[string]*name{}
	standing, struck := l.brands()
	byWords := map[string][]brand{}
	for _, p := range standing {
		byWords[p.words.key] = append(byWords[p.words.key], p)
	}
	for _, p := range standing {
		namesakes := byWords[p.words.key]
		if slices.ContainsFunc(namesakes, p.differsFrom) {
			if key := p.generic(); key != "" {
				l.alias(p.whole, p, key)
			}
			continue
		}
		key := p.words.key
		if i := slices.IndexFunc(namesakes, func(other brand) bool { return other.generic() != "" }); i >= 0 {
			key = namesakes[i].generic()
		}
		l.alias(p.whole, p, key)
		if len(p.words.drugs) == 0 {
			l.alias(p.words, p, key)
		}
		sharesCoding := func(other brand) bool { return other.coded.key == p.coded.key && other.words.key != p.words.key }
		if !p.coded.namesKnownDrug() && !slices.ContainsFunc(standing, sharesCoding) {
			l.alias(p.coded, p, key)
		}
	}
	for _, p := range struck { // its coding may be why it was struck, so that says nothing of other records
		if byWords[p.words.key] == nil {
			l.alias(p.whole, p, p.words.key)
		}
	}
}

// alias has a name stand for a brand, under a key.
func (l *List) alias(n *name, p brand, key string) {
	whole := *p.whole
	if whole.key = key; len(whole.measured()) == 0 {
		whole.counted = []string{key}
	}
	l.aliases[n.key] = &whole
}

// brands gives the chart's first few, apart from those whose two names disagree.
func (l *List) brands() (standing, struck []brand) {
	for _, r := range l.chart.History {
		if r.Kind != record.KindOrder && r.Kind != record.KindDose || r.Missing {
			continue
		}
		c, found := codedDrugOf(r), &standing
		if c.coded == "" || c.other != "" {
			continue
		}
		if r.Struck || r.EnteredInError() {
			found = &struck
		}
		p := brand{l.table.drug(c.drug), l.table.drug(c.words), l.table.drug(c.coded)}
		met := func(other brand) bool { return other.whole.key == p.whole.key }
		if p.words.key != "" && len(*found) < record.LeastReach && !slices.ContainsFunc(*found, met) {
			*found = append(*found, p)
		}
	}
	return standing, struck
}

// generic gives the key of the one listed drug that an unlisted brand is coded as, or nothing.
func (p brand) generic() string {
	drugs := p.coded.measured()
	if len(p.words.drugs) > 0 || !p.coded.identified() || len(drugs) != 1 || slices.Contains(diluents, drugs[0]) {
		return ""
	}
	return drugs[0]
}

// differsFrom reports whether two brands are coded as different substances.
func (p brand) differsFrom(other brand) bool {
	a, b := p.coded.measured(), other.coded.measured()
	if len(a)+len(b) == 0 {
		return !p.coded.includes(other.coded.words) && !other.coded.includes(p.coded.words)
	}
	return len(a) != len(b) || slices.ContainsFunc(a, func(drug string) bool { return !slices.Contains(b, drug) })
}
