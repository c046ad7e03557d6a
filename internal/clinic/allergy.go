package clinic

import (
	"cmp"

	"lifeboat/internal/event"
)

// An Allergy is one substance that a patient must not have.
type Allergy struct {
	ID        event.ID `json:"id"`
	Substance string   `json:"substance"`
	Reaction  string   `json:"reaction,omitempty"`
	Severity  string   `json:"severity,omitempty"`
}

// Allergy reads an allergy event. One in a shape that is not understood is still shown, as a prompt to look.
func (r *Record) Allergy() Allergy {
	return Allergy{
		ID:        r.ID,
		Substance: cmp.Or(r.Field("substance", "code", "code.coding.0.display", "text", "note"), "unspecified (see the chart)"),
		Reaction:  r.Field("reaction", "reaction.0.manifestation.0"),
		Severity:  r.Field("severity", "criticality"),
	}
}
