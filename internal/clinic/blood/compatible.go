package blood

import (
	"cmp"
	"strings"

	"lifeboat/internal/model/phrase"
)

// A fault is one reason why a unit may harm a patient.
type fault struct {
	cause string // one word, which tells it from the unit's other faults
	text  phrase.Phrase
}

// clashes says why a unit's group does not suit a patient's, or that one of them cannot be read. A unit whose product
// is disputed is checked as each. Of a group that was never given it says nothing.
func clashes(unitGroup, products, patientGroup string) (faults []fault) {
	unit, unitKnown := parseGroup(unitGroup)
	patient, patientKnown := parseGroup(patientGroup)
	switch {
	case unreadGroup(unitGroup):
		return []fault{{"unread", phrase.Label("group.unitUnread", unitGroup)}}
	case unitKnown && unreadGroup(patientGroup) && !suitsEveryone(unitGroup, products):
		return []fault{{"unread", phrase.Label("group.patientUnread", patientGroup)}}
	case !unitKnown || !patientKnown:
		return nil
	}
	for product := range strings.SplitSeq(products, eitherProduct) {
		cells, plasma := carries(product)
		if cells && unit.antigens&^patient.antigens != 0 || plasma && patient.antigens&^unit.antigens != 0 {
			contents := phrase.Join(" ", unitGroup, productInWords(cmp.Or(product, "red_cells")))
			return []fault{{"abo", phrase.Say("group.incompatible", "unit", contents, "patient", patientGroup)}}
		}
	}
	if products != "plasma" && !unit.negative && !patient.positive {
		return []fault{{"rhd", phrase.Say("group.rhesus", "unit", unitGroup, "patient", patientGroup)}}
	}
	return nil
}

func suitsEveryone(unitGroup, products string) bool {
	unit, suits := parseGroup(unitGroup)
	for product := range strings.SplitSeq(products, eitherProduct) {
		cells, plasma := carries(product)
		suits = suits && (!cells || unit == group{negative: true}) && (!plasma || unit.antigens == antigenA|antigenB)
	}
	return suits
}

// carries says whether a product has red cells, plasma, or both.
func carries(product string) (cells, plasma bool) {
	onlyPlasma := product == "plasma" || product == "platelets"
	return !onlyPlasma, onlyPlasma || product == "whole_blood"
}
