package clinic

import (
	"cmp"
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
)

// An Allergy is one substance that a patient must not have.
type Allergy struct {
	ID        event.ID `json:"id"`
	Substance string   `json:"substance"`
	Reaction  string   `json:"reaction,omitempty"`
	Severity  string   `json:"severity,omitempty"`
}

// substanceFields are where an allergy may name its substance. In FHIR, any one of a concept's codings may have its name.
var substanceFields = []string{
	"substance", "code", "code.coding.0.display", "text", "note", "code.coding.#(display).display",
	"reaction.0.substance", "reaction.0.substance.coding.#(display).display",
}

// AllergyOf reads an allergy event. One in a shape that is not understood is still shown, as a prompt to look.
func AllergyOf(r *record.Record) Allergy {
	return Allergy{
		ID:        r.ID,
		Substance: cmp.Or(r.Field(substanceFields...), "unspecified (see the chart)"),
		Reaction:  r.Field("reaction", "reaction.0.manifestation.0"),
		Severity:  r.Field("severity", "criticality"),
	}
}

// allergyFields are where a registration, such as a row of a patient list, may say what the patient is allergic to.
var allergyFields = []string{"allergies", "allergy"}

// noAllergy has the ways of filling in such a field for a patient who has none, as Fold gives them.
var noAllergy = []string{"", "-", "no", "none", "nil", "false", "nka", "nkda", "none known", "no known allergies", "unknown", "n/a",
	"nk", "no known allergy", "no known drug allergy", "no known drug allergies"}

// AllergiesOf gives those that a record states: an allergy's own, or the ones that a registration lists.
func AllergiesOf(r *record.Record) (found []Allergy) {
	switch r.Kind {
	case record.KindAllergy:
		if !allergyWithdrawn(r) {
			return []Allergy{AllergyOf(r)}
		}
	case record.KindRegister:
		for _, field := range allergyFields {
			for _, item := range r.Get(field).Array() {
				substance := cmp.Or(record.Text(item), record.Text(item.Get("substance")), record.AsWritten(item))
				if !slices.Contains(noAllergy, strings.TrimSuffix(words.Fold(substance), ".")) {
					found = append(found, Allergy{ID: r.ID, Substance: substance})
				}
			}
		}
	}
	return found
}

func allergiesIn(h record.History) []Allergy {
	all := []Allergy{}
	for _, r := range h.Of(record.KindAllergy, record.KindRegister) {
		all = append(all, AllergiesOf(r)...)
	}
	return all
}
