package drugs

import (
	"cmp"
	"slices"
	"strings"

	"lifeboat/internal/clinic/fhir"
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
	// Category is NoDrug if whoever recorded the allergy said that it is to a food, or to something else that is no drug.
	Category string `json:"category,omitempty"`

	described bool // its substance is "unknown" or the like, and it has a note, which may tell of a reaction
}

// NoDrug is that category. It is also the option by which staff say so later, when a form asks.
const NoDrug = fhir.NoDrug

var (
	// otherAllergens are the words of the common ones that are no drug, in each of the app's languages.
	otherAllergens = spellings("latex rubber plaster plasters tape adhesive nickel wool pollen grass dust mites mould mold hay fever hayfever " +
		"cat cats dog dogs bee bees wasp wasps insect sting stings food foods egg eggs milk cow cows dairy cheese lactose gluten wheat soy soya " +
		"sesame nut nuts tree peanut peanuts groundnut groundnuts fish seafood shellfish shrimp prawn prawns crab " +
		"strawberry strawberries banana bananas kiwi mango citrus tomato tomatoes chocolate honey beans " +
		"sparadrap poussière acariens abeille abeilles guêpe aliment aliments œuf œufs oeuf oeufs lait blé soja arachide arachides cacahuètes noix " +
		"poisson crustacés fruits mer fraises esparadrapo polen polvo ácaros abeja abejas alimento alimentos huevo huevos leche trigo " +
		"maní cacahuete cacahuetes nueces frutos secos pescado marisco mariscos fresas " +
		"латекс пластир пилок пил бджоли бджіл укуси яйця молоко глютен горіхи арахіс риба рибу морепродукти полуниця цитрусові мед " +
		"لاتكس اللاتكس غبار الغبار نحل النحل بيض البيض حليب الحليب قمح القمح مكسرات المكسرات فول الفول سوداني السوداني سمك السمك فراولة الفراولة")
	// remarks say what an allergy did, or when. They name no substance, and so clear no drug.
	remarks = spellings("allergic reaction rash hives urticaria itch itching swelling anaphylaxis nausea vomiting mild moderate severe " +
		"child childhood allergique éruption urticaire anaphylaxie alérgico alérgica erupción anafilaxia висип анафілаксія طفح")
)

func folded(phrases ...string) []string {
	for i, written := range phrases {
		phrases[i] = strings.ReplaceAll(words.Fold(written), ".", "")
	}
	return phrases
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
	a := Allergy{
		ID:        r.ID,
		Substance: cmp.Or(r.Field("substance", "code", "text", "note"), "unspecified (see the chart)"),
		Reaction:  r.Field("reaction"),
		Severity:  r.Field("severity"),
	}
	note := r.Field("note")
	a.described = note != "" && note != a.Substance && replyIn(a.Substance) == saysNotKnown
	if r.Field("category") == NoDrug {
		a.Category = NoDrug
	}
	return a
}

// IsDenial reports whether the record says that there is no allergy, as NKDA does. One that gives a reaction does not.
func (a Allergy) IsDenial() bool { return a.Reaction == "" && replyIn(a.Substance) == saysNone }

// IsUnasked reports whether the record says only that the patient's allergies are not known. One that gives a reaction,
// a severity or a note may be of an allergy to something unknown.
func (a Allergy) IsUnasked() bool {
	return a.Reaction+a.Severity == "" && !a.described && replyIn(a.Substance) == saysNotKnown
}

// Statements gives what an allergy's record, or a registration, says of allergies. Denials are among them, and "not known" is not.
func Statements(r *record.Record) (found []Allergy) {
	if r.Kind == record.KindAllergy && !isWithdrawn(r) {
		found = []Allergy{ReadAllergy(r)}
	}
	if r.Kind == record.KindRegister {
		for _, item := range append(r.Get("allergies").Array(), r.Get("allergy").Array()...) {
			if substance := cmp.Or(record.Text(item), record.Text(item.Get("substance")), record.AsWritten(item)); substance != "false" {
				found = append(found, Allergy{ID: r.ID, Substance: substance})
			}
		}
	}
	return slices.DeleteFunc(found, Allergy.IsUnasked)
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
	return strings.ToLower(r.Field("clinicalStatus")), strings.ToLower(r.Field("verificationStatus"))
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
	switch {
	case isWithdrawn(r):
		title = phrase.Say("allergy.withdrawn")
	case a.IsDenial():
		return phrase.Say("allergy.none")
	case a.IsUnasked():
		return phrase.Label("allergy.notKnown", phrase.Term("class", a.Substance))
	}
	clinical, verification := AllergyStatus(r)
	details := phrase.Join(phrase.Comma, a.Reaction, phrase.Term("severity", a.Severity), strings.TrimPrefix(verification, "confirmed"), strings.TrimPrefix(clinical, "active"))
	return phrase.Join(" ", title, a.inWords(), phrase.Bracketed(details))
}

// inWords gives the substance in the reader's language, if it was picked from a list.
func (a Allergy) inWords() phrase.Phrase { return phrase.Term("class", a.Substance) }

// harms reports whether a drug may harm someone who is allergic to a substance, as either is spelt or may have been
// meant. If that is by class, it names the class.
func harms(drug, substance *name) (class string, found bool) {
	for _, d := range []*name{drug, drug.meant} {
		for _, s := range []*name{substance, substance.meant} {
			if d == nil || s == nil {
				continue
			}
			if class, found = harmsAsSpelt(d, s); found {
				return class, true
			}
		}
	}
	return "", false
}

func harmsAsSpelt(drug, substance *name) (class string, found bool) {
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
