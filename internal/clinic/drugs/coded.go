package drugs

import (
	"slices"

	"lifeboat/internal/clinic/fhir"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// A codedDrug is a record's drug, with the names that it is made of.
type codedDrug struct {
	drug  string // the whole name
	words string // the record's own name for it
	coded string // the names that its codings add, if any
	other string // the one of those that is of a different listed drug, if any
}

// codedDrugOf gives the drug of an order or a dose, or else of the version before it.
func codedDrugOf(r *record.Record) codedDrug { return record.Inherited(r, withCodedDrug) }

// withCodedDrug gives a record's drug. If FHIR's codings name a substance that its words do not, that is added, as in
// "Moxatag (amoxicillin)", so that every check knows of it.
// It goes by the built-in table, so that a record names the same drug at every site.
func withCodedDrug(r *record.Record) codedDrug {
	drug := r.Drug()
	c := codedDrug{drug: drug, words: drug}
	codings := r.Get(fhir.CodedAs).Array()
	if len(codings) == 0 {
		return c
	}
	table, err := ParseTable("", "")
	if err != nil {
		return c
	}
	for _, coding := range record.Head(codings, record.LeastReach) {
		own, coded := table.drug(c.drug), table.drug(coding.Str)
		if !table.addsTo(coded, own) {
			continue
		}
		if own.identified() && len(coded.drugs) > 0 && !coded.resembles(own) {
			c.other = coding.Str
		}
		c.drug += " (" + coding.Str + ")"
		c.coded = words.Joined(", ", c.coded, coding.Str)
	}
	return c
}

// addsTo reports whether a coded name has a listed drug or a class that a drug's own name lacks. If the table knows nothing
// of either, any name that is unlike it does.
func (t *Table) addsTo(coded, own *name) bool {
	switch {
	case !own.namesKnownDrug():
		return len(coded.measured())+len(coded.classes) > 0 || !coded.resembles(own)
	case own.key == spellingKey("Ringer's lactate") && coded.includes(spellings("lactate")): // it is coded by its salts
		return false
	}
	isNewDrug := func(drug string) bool {
		// One of co-amoxiclav's names begins with amoxicillin.
		isPart := slices.ContainsFunc(t.listings[drug], func(l listing) bool { return slices.Contains(own.drugs, l.key) })
		isCarrier := slices.Contains(diluents, drug) && coded.resembles(own)
		return !isPart && !isCarrier && !coded.namesGroupOf(own) && !slices.Contains(own.drugs, drug)
	}
	isNewClass := func(class string) bool { return !slices.Contains(own.classes, class) }
	return slices.ContainsFunc(coded.measured(), isNewDrug) || slices.ContainsFunc(coded.classes, isNewClass)
}

// groupWords turn a drug's name into that of its class, as in ATC's "Heparin group".
var groupWords = spellings("group class derivatives analogues")

// namesGroupOf reports whether a name is only that of a class which a drug is in.
func (n *name) namesGroupOf(drug *name) bool {
	return slices.ContainsFunc(n.rest, func(word string) bool { return slices.Contains(groupWords, word) }) &&
		slices.ContainsFunc(n.classes, func(class string) bool { return slices.Contains(drug.classes, class) })
}
