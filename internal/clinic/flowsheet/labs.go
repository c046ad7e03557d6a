package flowsheet

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// resultsIn gives those of a panel, each under the name of its test.
func resultsIn(r *record.Record) []record.Reading { return r.Readings(kinds.Of(record.KindLabs)) }

// IsResult reports whether a record is a laboratory's: a panel from the app, or another system's result in its own form.
func IsResult(r *record.Record) bool {
	if r.Descriptor().Keep != kinds.Loose {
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
			isThis := func(test gjson.Result) bool { return test.Str == one.Code }
			column.Cells[one.Code] = Cell{Text: one.Value, Abnormal: slices.ContainsFunc(r.Get(record.FieldCritical).Array(), isThis)}
		}
		panels = append(panels, column)
	}
	return panels, others
}

// LatestResults gives each of a stay's records that has the latest result of some test, in order of care.
// A record whose test is not known is always among them, and so is one with a critical result.
func LatestResults(stay record.History) (latest record.History) {
	results := slices.DeleteFunc(slices.Clone(stay), func(r *record.Record) bool { return !IsResult(r) || r.EnteredInError() })
	results = record.Knowledge{}.InCareOrder(results)
	met := map[string]bool{}
	for _, r := range slices.Backward(results) {
		tests := resultsIn(r)
		isNews := len(tests) == 0 || r.Kind != record.KindLabs || r.IsCritical()
		for _, one := range tests {
			test := words.Fold(one.Code)
			isNews, met[test] = isNews || test == "" || !met[test], true
		}
		if isNews {
			latest = append(latest, r)
		}
	}
	slices.Reverse(latest)
	return latest
}
