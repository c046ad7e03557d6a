package flowsheet

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// commonTests have a field each. Any other is named in the field test, and has its result in the field result.
var commonTests = []string{"hb", "wbc", "platelets", "glucose", "lactate", "sodium", "potassium", "creatinine", "malaria"}

type result struct{ test, text string }

func resultsIn(r *record.Record) (results []result) {
	for _, test := range commonTests {
		results = append(results, result{test, r.Quantity(test)})
	}
	results = append(results, result{r.Field("test"), r.Field("result")})
	return slices.DeleteFunc(results, func(one result) bool { return one.text == "" })
}

// IsResult reports whether a record is a laboratory's: a panel from the app, or another system's result in its own form.
func IsResult(r *record.Record) bool {
	if _, known := record.KnownKinds[r.Kind]; known {
		return false
	}
	first, _, _ := strings.Cut(strings.ToLower(r.Kind), "_")
	return slices.Contains([]string{"lab", "labs", "laboratory"}, first) ||
		slices.Contains([]string{"Observation", "DiagnosticReport"}, r.Field("resourceType"))
}

// Labs divides results that are in order of care into panels and the rest, each with the newest first.
func Labs(results record.History) (panels []Column, others record.History) {
	panels, others = []Column{}, record.History{}
	for _, r := range slices.Backward(results) {
		if r.Kind != record.KindLabs {
			others = append(others, r)
			continue
		}
		column := Column{At: r.At(), Cells: map[string]Cell{}}
		for _, one := range resultsIn(r) {
			column.Cells[one.test] = Cell{Text: one.text}
		}
		panels = append(panels, column)
	}
	return panels, others
}

// DescribeLabs puts a panel of results in one line.
func DescribeLabs(r *record.Record) phrase.Phrase {
	var results []phrase.Phrase
	for _, one := range resultsIn(r) {
		results = append(results, phrase.Join(" ", phrase.Term("test", one.test), one.text))
	}
	return phrase.Join(phrase.Colon, phrase.Say("record.labs"), phrase.List(phrase.Comma, results))
}
