package drugs

import (
	"cmp"
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// An Allergy is one substance that a patient must not have.
type Allergy struct {
	ID        event.ID `json:"id"`
	Substance string   `json:"substance"`
	Reaction  string   `json:"reaction,omitempty"`
	Severity  string   `json:"severity,omitempty"`
}

var (
	// substanceFields are where an allergy may name its substance. In FHIR, any one of a concept's codings may have the name.
	substanceFields = []string{
		"substance", "code", "code.coding.0.display", "text", "note", "code.coding.#(display).display",
		"reaction.0.substance", "reaction.0.substance.coding.#(display).display",
	}
	// denials are the ways to write that a patient has no known allergy.
	denials = []string{"no", "none", "nil", "nka", "nkda", "none known", "nil known", "no allergies",
		"no known allergy", "no known allergies", "no known drug allergy", "no known drug allergies"}
	// notDrugs are common allergies that are to no drug, and so need not stop the form for every one.
	notDrugs = []string{"latex", "لاتكس", "латекс", "plaster", "plasters", "tape", "pollen", "dust", "shellfish"}
	// blanks are what a registration's list of allergies has where nobody has asked.
	blanks = []string{"", "-", "false", "unknown", "n/a", "nk"}
)

func isAmong(phrases []string, written string) bool {
	return slices.Contains(phrases, strings.ReplaceAll(words.Fold(written), ".", ""))
}

// ReadAllergy reads an allergy's record. One whose substance is not found is still shown, as a prompt to look.
func ReadAllergy(r *record.Record) Allergy {
	return Allergy{
		ID:        r.ID,
		Substance: cmp.Or(r.Field(substanceFields...), "unspecified (see the chart)"),
		Reaction:  r.Field("reaction", "reaction.0.manifestation.0"),
		Severity:  r.Field("severity", "criticality"),
	}
}

// IsDenial reports whether the record says that there is no allergy, as NKDA does. One that gives a reaction does not.
func (a Allergy) IsDenial() bool { return a.Reaction == "" && isAmong(denials, a.Substance) }

// Statements gives what an allergy's record, or a registration, says of allergies. Denials are among them.
func Statements(r *record.Record) (found []Allergy) {
	if r.Kind == record.KindAllergy && !isWithdrawn(r) {
		return []Allergy{ReadAllergy(r)}
	}
	if r.Kind == record.KindRegister {
		for _, item := range append(r.Get("allergies").Array(), r.Get("allergy").Array()...) {
			if substance := cmp.Or(record.Text(item), record.Text(item.Get("substance")), record.AsWritten(item)); !isAmong(blanks, substance) {
				found = append(found, Allergy{ID: r.ID, Substance: substance})
			}
		}
	}
	return found
}

// Allergies gives the allergies that some records state.
func Allergies(records ...*record.Record) []Allergy {
	all := []Allergy{}
	for _, r := range records {
		all = append(all, Statements(r)...)
	}
	return slices.DeleteFunc(all, Allergy.IsDenial)
}

// AllergyStatus gives the codes of a FHIR AllergyIntolerance's two statuses. Any other record has none.
func AllergyStatus(r *record.Record) (clinical, verification string) {
	code := func(field string, known ...string) string {
		for _, coding := range r.Get(field + ".coding").Array() {
			if slices.Contains(known, coding.Get("code").Str) {
				return coding.Get("code").Str
			}
		}
		return strings.ToLower(record.ConceptText(r.Get(field)))
	}
	return code("clinicalStatus", "active", "inactive", "resolved"),
		code("verificationStatus", "unconfirmed", "confirmed", "refuted", "entered-in-error")
}

// isWithdrawn reports whether an allergy's status says that the patient is not at risk. One that is not understood does not.
func isWithdrawn(r *record.Record) bool {
	clinical, verification := AllergyStatus(r)
	return clinical == "inactive" || clinical == "resolved" || verification == "refuted" || verification == "entered-in-error"
}

// DescribeAllergy puts an allergy's record in one line.
func DescribeAllergy(r *record.Record) phrase.Phrase {
	a := ReadAllergy(r)
	title := phrase.Say("allergy.title")
	if isWithdrawn(r) {
		title = phrase.Say("allergy.withdrawn")
	} else if a.IsDenial() {
		return phrase.Say("allergy.none")
	}
	clinical, verification := AllergyStatus(r)
	remarks := phrase.Join(phrase.Comma, a.Reaction, phrase.Term("severity", a.Severity), strings.TrimPrefix(verification, "confirmed"), strings.TrimPrefix(clinical, "active"))
	return phrase.Join(" ", title, a.Substance, phrase.Bracketed(remarks))
}

// harms reports whether a drug may harm someone who is allergic to a substance. If that is by class, it names the class.
func harms(drug, substance *name) (class string, found bool) {
	if substance.key != "na" && drug.resembles(substance) { // NA is "not applicable", and not the sodium of "diclofenac Na"
		return "", true
	}
	for _, class := range drug.classes {
		if slices.Contains(substance.classes, class) {
			return class, true
		}
	}
	return "", false
}
