package fhir

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/words"
)

// NoDrug is the category of an allergy to a food, or to something else that is no drug.
const NoDrug = "no_drug"

// allergy translates an AllergyIntolerance. Its two statuses keep their names, and become plain codes.
func (t translation) allergy() {
	t.status("clinicalStatus", "active", "inactive", "resolved")
	t.status("verificationStatus", "unconfirmed", "confirmed", "refuted", "entered-in-error")
	t.set("severity", cmp.Or(Text(t.get("criticality")), Text(t.get("reaction.0.severity"))))
	if categories := each(t.get("category"), Text); len(categories) > 0 && !slices.ContainsFunc(categories, mayBeDrug) {
		t.fields["category"] = NoDrug
	}
	culprits := each(t.get("reaction.#.substance"), substanceIn)
	t.set("reaction", words.Joined(", ", each(t.get("reaction.0.manifestation"), named)...))
	code := t.get("code")
	denied := firstCoded(code, func(_, code string) string { return negations[code] })
	if denied != "" && t.own("substance") == "" && len(t.get("reaction").Array()) == 0 && codedSubstance(code) == "" { // a reaction speaks against any denial
		t.fields["substance"] = denied
		delete(t.fields, "severity") // many systems give every record one, such as "unable-to-assess"
		if denied != noneKnown && denied != notAsked {
			t.fields["verificationStatus"] = "refuted"
		}
		return
	}
	// An allergy's own words may be as general as "Drug allergy", so whatever its code and its reactions name is added.
	all := cmp.Or(t.own("substance"), Text(code), Text(code.Get("coding.0.display")), Text(t.get("text")), Text(t.get("note")), named(code))
	if all = withNames(all, append(codedNames(code), culprits...)); all != "" {
		t.fields["substance"] = all
	}
}

// substanceIn gives each name that a concept has for a substance.
func substanceIn(concept gjson.Result) string { return withNames(Text(concept), codedNames(concept)) }

// aroundNames are the words that a terminology puts before or after the name of a substance, the outermost first.
var aroundNames = []string{" (substance)", " (finding)", " (disorder)", " (product)", "Allergy to ", "Intolerance to ", "Product containing ", " allergy"}

// withNames adds each name to some text, unless the text has it already.
func withNames(text string, names []string) string {
	for _, name := range names {
		for _, around := range aroundNames {
			name = strings.TrimSuffix(strings.TrimPrefix(name, around), around)
		}
		namesNone := strings.HasPrefix(name, "No ") || strings.EqualFold(name, "drug")
		if !strings.Contains(words.Fold(text), words.Fold(name)) && (text == "" || !namesNone) {
			text = words.Joined(", ", text, name)
		}
	}
	return text
}

func mayBeDrug(category string) bool { return category != "food" && category != "environment" }

func (t translation) status(field string, known ...string) {
	isKnown := func(_, code string) string {
		if slices.Contains(known, code) {
			return code
		}
		return ""
	}
	if code := cmp.Or(firstCoded(t.get(field), isKnown), strings.ToLower(Concept(t.get(field)))); code != "" {
		t.fields[field] = code
	}
}
