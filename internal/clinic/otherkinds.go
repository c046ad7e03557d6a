package clinic

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// gistFields are where free-text records and FHIR resources usually say what they are about.
var gistFields = []string{"code", "vaccineCode", "type.0", "description", "category.0", "text"}

// unsaidFields are shown elsewhere on a record's line, or are of no use to staff.
var unsaidFields = []string{"at", "by", "recorder", "note", "stay"}

// describeOther puts in words a record of a kind that the fold does not know, such as a laboratory's result.
func describeOther(r *record.Record) phrase.Phrase {
	gist := r.Field(gistFields...)
	switch {
	case r.Field("resourceType") != "":
		parts := []string{words.Joined(" ", cmp.Or(gist, record.ConceptText(r.Get("code"))), fhirValue(gjson.ParseBytes(r.Body)))}
		for _, component := range record.Head(r.Get("component").Array(), mostFieldsSaid) {
			parts = append(parts, words.Joined(" ", record.ConceptText(component.Get("code")), fhirValue(component)))
		}
		gist = words.Joined(", ", append(parts, r.Field("conclusion"))...)
	case r.Field("picture") == "": // a photo's other fields only say where its picture is
		gist = words.Joined(", ", words.Joined(" ", gist, fhirValue(gjson.ParseBytes(r.Body))), otherFields(r, gist))
	}
	return phrase.Join(phrase.Colon, phrase.Capital(phrase.Term("kind", words.Spaced(r.Kind))), gist)
}

const mostFieldsSaid = 16

// otherFields gives the names and values of a body's first fields, but for the one that gave its gist.
func otherFields(r *record.Record, gist string) string {
	const longest = 1000 // bytes; a longer value is a scan or the like
	var parts []string
	gjson.ParseBytes(r.Body).ForEach(func(name, value gjson.Result) bool {
		said := slices.Contains(unsaidFields, name.Str) || strings.HasPrefix(name.Str, "value") && name.Str != "value" && value.IsObject()
		switch {
		case said || len(value.Raw) > longest || gist != "" && record.Text(value) == gist || record.AsWritten(value) == "":
		case len(parts) == mostFieldsSaid:
			parts = append(parts, "…")
			return false
		default:
			parts = append(parts, words.Joined(" ", words.Spaced(record.AsWritten(gjson.Result{Type: gjson.String, Str: name.Str})), record.AsWritten(value)))
		}
		return true
	})
	return words.Joined(", ", parts...)
}

// fhirValue gives the value of an Observation, or of one of its components.
func fhirValue(v gjson.Result) string {
	text := func(path string) string { return record.Text(v.Get(path)) }
	quantity := words.Joined(" ", text("valueQuantity.comparator")+text("valueQuantity.value"), text("valueQuantity.unit"))
	return cmp.Or(quantity, record.ConceptText(v.Get("valueCodeableConcept")), text("valueString"), text("valueInteger"), text("valueBoolean"))
}
