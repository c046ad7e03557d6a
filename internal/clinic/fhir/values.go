package fhir

import (
	"cmp"
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/words"
)

// mostItems is how many items of any list are read.
const mostItems = 32

// Text reads any JSON value as words. Of an object it takes what FHIR would display.
func Text(v gjson.Result) string {
	switch {
	case v.IsObject():
		return scalar(v.Get("text"))
	case v.IsArray():
		var parts []string
		for _, item := range v.Array() {
			parts = append(parts, scalar(item))
		}
		return words.Joined(" ", parts...)
	}
	return scalar(v)
}

func scalar(v gjson.Result) string {
	if v.Type == gjson.JSON {
		return ""
	}
	return strings.TrimSpace(v.String())
}

// named gives the words of a CodeableConcept, in whichever of its codings they are.
func named(v gjson.Result) string { return cmp.Or(Text(v), Text(v.Get("coding.#(display).display"))) }

// Concept puts a CodeableConcept in words. One that has only a code is shown by that, which someone can look up.
func Concept(v gjson.Result) string { return cmp.Or(named(v), Text(v.Get("coding.0.code"))) }

// Value gives the value of an Observation, or of one of its components, whose members are got by path.
func Value(get func(string) gjson.Result) string {
	return cmp.Or(quantity(get("valueQuantity")), Concept(get("valueCodeableConcept")), Text(get("valueString")),
		Text(get("valueInteger")), Text(get("valueBoolean")))
}

// each puts a list's first items in words. A lone value counts as a list of one.
func each(list gjson.Result, read func(gjson.Result) string) (all []string) {
	items := list.Array()
	for _, item := range items[:min(len(items), mostItems)] {
		all = append(all, read(item))
	}
	return all
}

// ucumUnits has the UCUM codes that staff would not know for their units.
var ucumUnits = strings.NewReplacer("[iU]", "units", "[IU]", "units", "{tbl}", "tablet", "{", "", "}", "")

func quantity(v gjson.Result) string {
	if !v.Get("value").Exists() {
		return ""
	}
	return words.Joined(" ", v.Get("comparator").Str+Text(v.Get("value")), ucumUnits.Replace(cmp.Or(Text(v.Get("unit")), Text(v.Get("code")))))
}

func quantityRange(v gjson.Result) string {
	return words.Joined(" to ", quantity(v.Get("low")), quantity(v.Get("high")))
}

func ratio(v gjson.Result) string {
	return words.Joined(" per ", quantity(v.Get("numerator")), quantity(v.Get("denominator")))
}

// hoursIn gives the length of FHIR's units of time, and of the words for them.
var hoursIn = map[string]float64{
	"min": 1.0 / 60, "minute": 1.0 / 60, "h": 1, "hr": 1, "hour": 1, "d": 24, "day": 24, "wk": 7 * 24, "week": 7 * 24,
}

func hoursOf(n float64, unit string) float64 {
	return n * hoursIn[strings.TrimSuffix(strings.ToLower(unit), "s")]
}

// duration gives a Duration in hours, or zero if it cannot be read.
func duration(v gjson.Result) float64 {
	return hoursOf(v.Get("value").Num, cmp.Or(v.Get("code").Str, v.Get("unit").Str))
}
