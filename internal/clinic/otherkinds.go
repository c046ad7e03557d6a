package clinic

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/fhir"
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
	isGist := func(_ string, value gjson.Result) bool { return gist != "" && record.Text(value) == gist }
	switch {
	case r.Field("resourceType") != "":
		gist = r.Field(fhir.Finding)
	case r.Field("picture") == "": // a photo's other fields only say where its picture is
		gist = words.Joined(", ", words.Joined(" ", gist, fhir.Value(r.Get)), otherFields(r, isGist))
	}
	return phrase.Join(phrase.Colon, phrase.Capital(phrase.Term("kind", words.Spaced(r.Kind))), gist)
}

// isMark reports whether a field is one that the app or a referral adds to whatever staff have filled in.
func isMark(name string) bool {
	return name == "answers" || name == "phone_ward" || strings.HasPrefix(name, "referred_") || strings.HasPrefix(name, "report_items")
}

const mostFieldsSaid = 16

// otherFields gives the names and values of a body's first fields, but for those that its line has already.
func otherFields(r *record.Record, onLine func(name string, value gjson.Result) bool) string {
	const longest = 1000 // bytes; a longer value is a scan or the like
	var parts []string
	gjson.ParseBytes(r.Body).ForEach(func(name, value gjson.Result) bool {
		said := slices.Contains(unsaidFields, name.Str) || strings.HasPrefix(name.Str, "value") && name.Str != "value" && value.IsObject()
		switch {
		case said || len(value.Raw) > longest || onLine(name.Str, value) || record.AsWritten(value) == "":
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
