package fhir

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// substances names the commonest drugs and allergens by their codes, for systems that send no words with them.
// A language model wrote it. Any other code is shown as it is, and the chart says that it cannot be checked.
var substances = map[string]map[string]string{
	"http://www.whocc.no/atc": {
		"B01AB01": "heparin", "B01AB05": "enoxaparin", "B02AA02": "tranexamic acid", "J01AA02": "doxycycline", "J01CA01": "ampicillin",
		"J01CA04": "amoxicillin", "J01CE01": "benzylpenicillin", "J01CF02": "cloxacillin", "J01CR02": "amoxicillin-clavulanate",
		"J01DB04": "cefazolin", "J01DD04": "ceftriaxone", "J01FF01": "clindamycin", "J01GB03": "gentamicin", "J01MA02": "ciprofloxacin",
		"J01XA01": "vancomycin", "J01XD01": "metronidazole", "M01AB05": "diclofenac", "M01AE01": "ibuprofen", "N01AH01": "fentanyl",
		"N01AX03": "ketamine", "N02AA01": "morphine", "N02AX02": "tramadol", "N02BA01": "aspirin", "N02BE01": "paracetamol",
	},
	"http://www.nlm.nih.gov/research/umls/rxnorm": {
		"161": "paracetamol", "723": "amoxicillin", "733": "ampicillin", "1191": "aspirin", "2180": "cefazolin", "2193": "ceftriaxone",
		"2551": "ciprofloxacin", "2582": "clindamycin", "2670": "codeine", "3355": "diclofenac", "3640": "doxycycline", "4337": "fentanyl",
		"5224": "heparin", "5640": "ibuprofen", "6130": "ketamine", "6922": "metronidazole", "7052": "morphine", "7980": "benzylpenicillin",
		"7984": "penicillin V", "10689": "tramadol", "11124": "vancomycin", "67108": "enoxaparin",
	},
	"http://snomed.info/sct": {
		"91936005": "penicillin", "373270004": "penicillin", "764146007": "penicillin", "372687004": "amoxicillin", "91939003": "sulfonamide",
		"300916003": "latex", "111088007": "latex", "387458008": "aspirin", "373529000": "morphine", "387207008": "ibuprofen",
		"387517004": "paracetamol",
	},
}

// codedSubstance gives the name of a concept's first code that is among the substances.
func codedSubstance(concept gjson.Result) string {
	return firstCoded(concept, func(system, code string) string { return substances[system][code] })
}

// codedNames gives all that a concept's codings call it: the name of a known code, and each display.
func codedNames(concept gjson.Result) []string {
	return slices.DeleteFunc(append([]string{codedSubstance(concept)}, each(concept.Get("coding.#.display"), Text)...), func(name string) bool { return name == "" })
}

func firstCoded(concept gjson.Result, find func(system, code string) string) string {
	for _, found := range each(concept.Get("coding"), func(c gjson.Result) string { return find(c.Get("system").Str, Text(c.Get("code"))) }) {
		if found != "" {
			return found
		}
	}
	return ""
}

// What an allergy's code may say in place of a substance, in the words that staff would use.
const (
	noneKnown = "no known allergies"
	notAsked  = "not asked"
)

// negations has the codes, of SNOMED CT and of the International Patient Summary, that say that there is no allergy.
// Those that deny only some allergies give the substance that they rule out, and say nothing of drugs.
var negations = map[string]string{
	"716186003": noneKnown, "160244002": noneKnown, "no-known-allergies": noneKnown,
	"409137002": noneKnown, "no-known-medication-allergies": noneKnown,
	"1631000175102": notAsked, "no-allergy-info": notAsked,
	"429625007": "food", "no-known-food-allergies": "food",
	"428607008": "environment", "no-known-environmental-allergies": "environment",
	"716184000": "latex",
}

// frequencies gives the hours between doses by FHIR's timing codes, and by the abbreviations that prescribers type.
// Those that name a time of day are left out, since an order here falls due by intervals. So is OD, which is also the right eye.
var frequencies = map[string]float64{
	"qd": 24, "daily": 24, "bid": 12, "bd": 12, "tid": 8, "tds": 8, "qid": 6, "qds": 6, "qod": 48, "hourly": 1, "weekly": 7 * 24,
}

// codedInterval gives the hours between doses that a timing's code stands for, or zero.
func codedInterval(concept gjson.Result) (hours float64) {
	for _, written := range append(each(concept.Get("coding.#.code"), Text), named(concept)) {
		if said := readWords(written, ""); said.grasp == plain && said.every > 0 {
			return said.every
		} else if strings.EqualFold(written, "WK") {
			return frequencies["weekly"]
		}
	}
	return 0
}
