package drugs

import (
	"slices"

	"lifeboat/internal/clinic/fhir"
	"lifeboat/internal/clinic/record"
)

// withCodedDrug gives a record's drug. If FHIR's codings name a substance that its words do not, that is added, as in
// "Moxatag (amoxicillin)", so that every check knows of it. If the two are of different listed drugs, other is the coded one.
// It goes by the built-in table, so that a record names the same drug at every site.
func withCodedDrug(r *record.Record) (drug, other string) {
	drug = r.Drug()
	codings := r.Get(fhir.CodedAs).Array()
	if len(codings) == 0 {
		return drug, ""
	}
	table, err := ParseTable("", "")
	if err != nil {
		return drug, ""
	}
	for _, coding := range record.Head(codings, record.LeastReach) {
		own, coded := table.drug(drug), table.drug(coding.Str)
		if !table.addsTo(coded, own) {
			continue
		}
		if own.identified() && len(coded.drugs) > 0 && !coded.resembles(own) {
			other = coding.Str
		}
		drug += " (" + coding.Str + ")"
	}
	return drug, other
}

// addsTo reports whether a coded name has a listed drug or a class that a drug's own name lacks. If the table knows nothing
// of either, any name that is unlike it does.
func (t *Table) addsTo(coded, own *name) bool {
	switch {
	case !own.namesKnownDrug():
		return coded.namesKnownDrug() || !coded.resembles(own)
	case own.key == spellingKey("Ringer's lactate") && coded.includes(spellings("lactate")): // it is coded by its salts
		return false
	}
	isNewDrug := func(drug string) bool {
		// One of co-amoxiclav's names begins with amoxicillin.
		isPart := slices.ContainsFunc(t.listings[drug], func(l listing) bool { return slices.Contains(own.drugs, l.key) })
		return !isPart && !slices.Contains(own.drugs, drug)
	}
	isNewClass := func(class string) bool { return !slices.Contains(own.classes, class) }
	return slices.ContainsFunc(coded.measured(), isNewDrug) || slices.ContainsFunc(coded.classes, isNewClass)
}
