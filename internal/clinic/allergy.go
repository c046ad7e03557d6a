package clinic

import (
	"cmp"
	"slices"
	"strings"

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

// Allergy reads an allergy event. One in a shape that is not understood is still shown, as a prompt to look.
func (r *Record) Allergy() Allergy {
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

// Allergies gives those that a record states: an allergy's own, or the ones that a registration lists.
func (r *Record) Allergies() (found []Allergy) {
	switch r.Kind {
	case KindAllergy:
		if !r.allergyWithdrawn() {
			return []Allergy{r.Allergy()}
		}
	case KindRegister:
		for _, field := range allergyFields {
			for _, item := range r.get(field).Array() {
				substance := cmp.Or(text(item), text(item.Get("substance")), asWritten(item))
				if !slices.Contains(noAllergy, strings.TrimSuffix(Fold(substance), ".")) {
					found = append(found, Allergy{ID: r.ID, Substance: substance})
				}
			}
		}
	}
	return found
}

func (h history) allergies() []Allergy {
	all := []Allergy{}
	for _, r := range h.of(KindAllergy, KindRegister) {
		all = append(all, r.Allergies()...)
	}
	return all
}
