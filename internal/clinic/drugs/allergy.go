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
	substanceFields = []string{"substance", "code", "code.coding.0.display", "text", "note", "code.coding.#(display).display"}
	// denials are the ways to write that a patient has no known allergy, in each of the app's languages.
	denials = folded("no", "none", "nil", "nka", "nkda", "none known", "nil known", "no allergy", "no allergies",
		"no known allergy", "no known allergies", "no known drug allergy", "no known drug allergies",
		"non", "aucun", "aucune", "néant", "aucune connue", "aucune allergie", "aucune allergie connue",
		"aucune allergie médicamenteuse connue", "pas d'allergie", "pas d'allergies", "pas d'allergie connue",
		"ninguno", "ninguna", "ninguna conocida", "sin alergias", "sin alergias conocidas", "sin alergias medicamentosas conocidas",
		"ні", "немає", "нема", "алергій немає", "відомих алергій немає", "відомих алергій на ліки немає",
		"لا", "لا يوجد", "لا توجد", "لا توجد حساسية", "لا يوجد حساسية", "لا حساسية", "لا حساسية دوائية معروفة")
	// otherAllergens are the common ones that are no drug. They need not stop the form for every drug.
	otherAllergens = spellings("latex لاتكس латекс plaster plasters tape pollen dust shellfish")
	// remarks say what an allergy did, or when. They name no substance, and so clear no drug.
	remarks = spellings("allergic reaction rash hives urticaria itch itching swelling anaphylaxis nausea vomiting mild moderate severe " +
		"child childhood allergique éruption urticaire anaphylaxie alérgico alérgica erupción anafilaxia висип анафілаксія طفح")
	// blanks are what a registration's list of allergies has where nobody has asked.
	blanks = []string{"", "-", "false", "unknown", "n/a", "nk"}
)

func folded(phrases ...string) []string {
	for i, written := range phrases {
		phrases[i] = strings.ReplaceAll(words.Fold(written), ".", "")
	}
	return phrases
}

func isAmong(phrases []string, written string) bool {
	return slices.Contains(phrases, folded(written)[0])
}

var betweenAllergies = strings.NewReplacer(";", ",", "،", ",", "؛", ",", "，", ",", "\n", ",", " and ", ",", " & ", ",", " et ", ",", " y ", ",")

func dividesAllergens(r rune) bool { return r == '/' || r == '+' }

// withoutAsides leaves out the shorthand for nausea and for a history, dates, and "antibiotics" after the name of their class.
func withoutAsides(part string) string {
	var kept []string
	previous := ""
	for word := range strings.FieldsFuncSeq(part, func(r rune) bool { return isSeparator(r) && !dividesAllergens(r) }) {
		afterClass := slices.Contains([]string{"penicillin", "sulfa", "sulpha", "lactam", "cephalosporin", "macrolide", "quinolone"}, previous)
		aside := word == "n/v" || word == "h/o" || words.Only(word, words.Digits+"/") && word != "/" || afterClass && strings.TrimSuffix(word, "s") == "antibiotic"
		if previous = word; !aside {
			kept = append(kept, word)
		}
	}
	if previous == "" {
		return part // such as "?"
	}
	return strings.Join(kept, " ")
}

// allergensIn divides an allergy's text into the items that it lists.
func (t *Table) allergensIn(substance string) (items []*name) {
	for part := range strings.SplitSeq(betweenAllergies.Replace(strings.ToLower(substance)), ",") {
		part = withoutAsides(part)
		var pieces []*name
		for piece := range strings.FieldsFuncSeq(part, dividesAllergens) {
			if strings.TrimSpace(piece) != "" {
				pieces = append(pieces, t.name(piece))
			}
		}
		isCut := func(drug string) bool { // as amoxicillin/clavulanate would be
			return !slices.ContainsFunc(pieces, func(piece *name) bool { return slices.Contains(piece.drugs, drug) })
		}
		if whole := t.name(part); slices.ContainsFunc(whole.drugs, isCut) {
			pieces = []*name{whole}
		}
		items = append(items, pieces...)
	}
	return items
}

// canCheck reports whether a drug that matches nothing in an allergy's text is thereby clear of it. The text must name
// some substance, and each of its items must be a known substance or a mere remark.
func (t *Table) canCheck(substance string, drug *name) bool {
	isRemark := func(word string) bool { return slices.Contains(remarks, word) }
	mayBeDrug := func(word string) bool { return !slices.Contains(otherAllergens, word) }
	items := slices.DeleteFunc(t.allergensIn(substance), func(item *name) bool {
		return item.key != "" && len(slices.DeleteFunc(spellings(item.written), isRemark)) == 0
	})
	for _, item := range items {
		if _, harmful := harms(drug, item); harmful {
			return false // such as "sulfate", which in the whole text passed for a salt
		}
		// A drug that is known to be in no class cannot share one with another listed drug.
		apart := item.identified() && len(drug.classes) == 0 && t.classed(drug)
		others := slices.DeleteFunc(t.unplaced(item), isRemark)
		known := (item.namesKnownDrug() || len(others) > 0) && !slices.ContainsFunc(others, mayBeDrug)
		if !apart && !known {
			return false
		}
	}
	return len(items) > 0
}

// ReadAllergy reads an allergy's record. One whose substance is not found is still shown, as a prompt to look.
func ReadAllergy(r *record.Record) Allergy {
	return Allergy{
		ID:        r.ID,
		Substance: cmp.Or(substanceOf(r), "unspecified (see the chart)"),
		Reaction:  r.Field("reaction", "reaction.0.manifestation.0"),
		Severity:  r.Field("severity", "criticality"),
	}
}

// substanceOf adds the substance of each FHIR reaction, since an allergy's own code may be as general as "Drug allergy".
func substanceOf(r *record.Record) string {
	all := r.Field(substanceFields...)
	for _, concept := range record.Tail(r.Get("reaction.#.substance").Array(), record.LeastReach) {
		if named := cmp.Or(record.Text(concept), concept.Get("coding.#(display).display").Str); !strings.Contains(words.Fold(all), words.Fold(named)) {
			all = words.Joined(", ", all, named)
		}
	}
	return all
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
	details := phrase.Join(phrase.Comma, a.Reaction, phrase.Term("severity", a.Severity), strings.TrimPrefix(verification, "confirmed"), strings.TrimPrefix(clinical, "active"))
	return phrase.Join(" ", title, a.Substance, phrase.Bracketed(details))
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
