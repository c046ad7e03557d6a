package export

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/fhir"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

var laboratory = member{"category", fixed(list{coded(hl7+"observation-category", "laboratory")})}

// measured gives an observation of a record's patient, at its time of care.
func measured(r *record.Record, chart *notes, suffix string, members ...member) object {
	standing := statusAmong(r, "final", "registered", "preliminary", "amended", "corrected", "cancelled", "entered-in-error", "unknown")
	shared := object{status(r, standing), chart.subject(r), {"effectiveDateTime", instant(r.At())}}
	return resource("Observation", r.ID.String()+suffix, slices.Concat(shared, members))
}

// resultValue is a quantity only if the result is one number, with or without a unit. "1+" and "<5" stay as they were written.
// So does "6.1 high": a word is a unit only if it is a known one, or its sender stated it as the unit.
func resultValue(written string, unitStated bool) member {
	if _, unit, plain := words.Amount(written); plain && (unit == "" || unit == "%" || isKnownUnit(unit) || unitStated && isUnit(unit)) {
		return member{"valueQuantity", plainQuantity(written)}
	}
	return member{"valueString", written}
}

// resultUnits are the units of results, and the parts of those such as mmol/L.
var resultUnits = strings.Fields("g mg mcg ug µg μg ng pg kg mol mmol umol µmol μmol nmol pmol meq mosm u iu ui miu mu l dl ml ul µl μl fl " +
	"mmhg kpa mm cm s sec seconds min h hr cells copies hpf г мг мкг ммоль мкмоль од л дл мл")

func isKnownUnit(word string) bool {
	word = strings.ToLower(word)
	unknown := func(part string) bool { return !slices.Contains(resultUnits, part) }
	return word != "h" && word != "l" && !slices.ContainsFunc(strings.Split(word, "/"), unknown) // alone, those flag high and low
}

func isUnit(word string) bool {
	return strings.ContainsFunc(word, unicode.IsLetter) && !strings.Contains(word, " ")
}

// otherResult gives another system's result, which is FHIR or has fields of its own.
func otherResult(r *record.Record, chart *notes) object {
	var parts list
	for _, part := range record.Head(r.Get("component").Array(), record.LeastReach) {
		parts = append(parts, object{{"code", codeOf(part.Get("code"), "not stated")}, resultValue(fhir.Value(part.Get), part.Get("valueQuantity").Exists())})
	}
	value := cmp.Or(fhir.Value(r.Get), r.Field("conclusion"), words.Joined(" ", r.Field("result", "value"), r.Field("unit")))
	category := member{"category", list{codeOf(r.Get("category.0"), "")}} // a FHIR resource need not be a laboratory's
	if r.Field("resourceType") == "" {
		category = laboratory
	}
	return measured(r, chart, "", category, member{"code", codeOf(r.Get("code"), cmp.Or(cleaned(r.Field("test", "text")), r.Kind))},
		resultValue(value, r.Get("valueQuantity").Exists() || r.Field("unit") != ""), member{"component", parts}, note(r), member{"derivedFrom", list{object{{"reference", "DocumentReference/" + r.ID.String()}}}})
}

// codeOf copies a CodeableConcept that a record came with, as far as it is well formed.
func codeOf(given gjson.Result, otherwise string) object {
	var codings list
	for _, c := range record.Head(given.Get("coding").Array(), record.LeastReach) {
		if system, code := c.Get("system").Str, c.Get("code").Str; code != "" && !strings.ContainsFunc(system+code, unicode.IsSpace) {
			codings = append(codings, coding(system, code, c.Get("display").Str))
		}
	}
	return append(concept(cmp.Or(cleaned(fhir.Concept(given)), otherwise)), member{"coding", codings})
}
