package drugs_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/service/english"
)

const (
	amoxicillin = `{"drug":"amoxicillin","dose":"500 mg","every_h":8}`
	underOrder  = `{"order":%q}`
	allergic    = "danger warning.allergic"
	overridden  = "note warning.allergic"
)

func TestAReasonCoversItsOrdersDosesUntilTheAllergyOrTheOrderChanges(t *testing.T) {
	w := newWard(t)
	allergy := w.write("allergy", `{"substance":"penicillin"}`)
	w.finds(allergic, "drug_order", amoxicillin)
	order := w.answer("Tolerated last week", "drug_order", amoxicillin)
	w.expect("the hazard", []any{w.alerts(), w.chart().Alerts[0].Decision.Text}, []any{"", "Tolerated last week"})
	if line := english.Of(clinic.Describe(w.chart().Timeline[2])); !strings.Contains(line, "despite a warning: Tolerated last week") {
		t.Errorf("the order reads %q", line)
	}
	w.finds(overridden, "drug_dose", underOrder, order)
	w.finds(allergic, "drug_dose", `{"drug":"amoxicillin","dose":"500 mg","order":"none"}`)
	w.finds(allergic, "drug_dose", `{"order":%q,"drug":"ampicillin"}`, order)

	w.write("correction", `{"target":%q}`, allergy)
	w.write("allergy", `{"substance":"penicillin","reaction":"anaphylaxis"}`)
	w.finds(allergic, "drug_dose", underOrder, order)
	w.expect("the new allergy's hazard", w.alerts(), "allergy")
	dose := w.answer("Desensitised", "drug_dose", underOrder, order)
	w.wait(8 * time.Hour)
	w.finds(overridden, "drug_dose", underOrder, order)
	w.write("correction", `{"target":%q}`, dose)
	w.finds(allergic, "drug_dose", underOrder, order)
	w.write("acknowledge", `{"alert":%q,"by":"Li","decision":"go on"}`, w.chart().Alerts[0].ID)
	w.finds(overridden, "drug_dose", underOrder, order)

	w.write("drug_order", `{"stop":%q}`, order)
	w.finds(allergic, "drug_order", amoxicillin)
	w.finds(allergic, "drug_dose", underOrder, w.answer(" ", "drug_order", amoxicillin))
}

func TestAReasonForAnAmountCoversNoMoreThanWasOrdered(t *testing.T) {
	w := newWard(t)
	w.table = "morphine | 10 mg | 40 mg/day"
	order := w.answer("Tolerant", "drug_order", `{"drug":"morphine","dose":"20 mg","every_h":6}`)
	for range 2 {
		w.finds("note limit.over", "drug_dose", underOrder, order)
		w.write("drug_dose", underOrder, order)
		w.wait(6 * time.Hour)
	}
	w.finds("note limit.over, note limit.overDaily", "drug_dose", underOrder, order)
	w.finds("danger warning.notAsOrdered, danger limit.over, danger limit.overDaily", "drug_dose", `{"order":%q,"dose":"50 mg"}`, order)
	w.write("drug_dose", underOrder, order)
	w.answer("In pain", "drug_dose", underOrder, order)
	w.finds("danger warning.early, danger limit.overDaily, note limit.over", "drug_dose", underOrder, order)
}

func TestAQuestionIsAskedOnce(t *testing.T) {
	const unknown = "question warning.unrecognisedAllergy"
	w := newWard(t)
	w.write("allergy", `{"substance":"Zorbitol"}`)
	order := w.answer("", "drug_order", `{"drug":"ketamine"}`)
	w.finds("", "drug_dose", underOrder, order)
	w.finds(unknown, "drug_order", `{"drug":"morphine"}`)
	w.answer(drugs.NoDrug, "drug_order", `{"drug":"morphine"}`)
	w.finds("", "drug_order", `{"drug":"cefazolin"}`)
	w.finds(allergic+", question warning.unknownDrug", "drug_order", `{"drug":"zorbitol"}`)

	order = w.answer("", "drug_order", `{"drug":"wondercure"}`)
	w.finds("", "drug_dose", underOrder, order)
	w.write("allergy", `{"substance":"penicillin"}`)
	w.finds("question warning.unrecognised", "drug_dose", underOrder, order)

	order = w.answer("", "drug_order", `{"drug":"fentanyl","dose":"500 mcg"}`)
	w.finds("", "drug_dose", underOrder, order)
	w.write("drug_order", `{"stop":%q}`, order)
	w.finds("question limit.unusual", "drug_order", `{"drug":"fentanyl","dose":"500 mcg"}`)
}

func TestAnAllergyStopsOnlyWhatItMatches(t *testing.T) {
	for _, allergy := range []string{"eggs", "Peanuts, shellfish", "bee stings", "œufs", "البيض", "горіхи", "penicillin", "rabies vaccine", "potassium chloride"} {
		w := newWard(t)
		w.write("allergy", `{"substance":%q}`, allergy)
		for _, drug := range []string{"paracetamol", "saline", "sodium chloride 0.9%", "Ringer's", "Hartmann's solution", "5% dextrose", "tetanus toxoid", "calcium chloride"} {
			w.finds("", "drug_order", `{"drug":%q,"note":%q}`, drug, allergy)
		}
	}
	w := newWard(t)
	w.write("allergy", `{"substance":"durian","category":"no_drug"}`)
	w.write("allergy", `{"resourceType":"AllergyIntolerance","code":{"text":"Lychee"},"category":["food"]}`)
	w.write("allergy", `{"substance":"aspirin","category":"no_drug"}`)
	w.write("drug_dose", `{"drug":"tetanus vaccine"}`)
	w.write("drug_dose", `{"drug":"saline"}`)
	w.finds("", "drug_dose", `{"drug":"tetanus immunoglobulin"}`)
	w.finds("", "drug_dose", `{"drug":"calcium chloride"}`)
	w.finds(allergic, "drug_dose", `{"drug":"ibuprofen"}`)
}

func TestANearSpellingIsMatchedAndAskedAbout(t *testing.T) {
	for allergy, drug := range map[string]string{
		"asprin": "ibuprofen", "penecillin": "amoxicillin", "penicilllin": "cefazolin", "codine": "morphine", "ibuprofin": "ketorolac",
		"ceftriaxone": "cefriaxone", "morphine": "morhpin", "cephalosporines": "cefazolin", "metronidazol": "metronidasole", "opiods": "fentanyl",
	} {
		w := newWard(t)
		w.write("allergy", `{"substance":%q}`, allergy)
		w.warns("Allergic to "+allergy, "drug_order", `{"drug":%q}`, drug)
		w.write("drug_order", `{"drug":%q}`, drug)
		w.expect(allergy, w.alerts(), "allergy")
	}
	w := newWard(t)
	w.warns("Did you mean aspirin?", "allergy", `{"substance":"asprin"}`)
	w.warns("Did you mean ceftriaxone", "drug_order", `{"drug":"cefriaxone"}`)
	for _, listed := range []string{"eggs", "insect stings", "penicillin", "NSAIDs", "muscle relaxants", "ketamine", "NKDA", "not_asked"} {
		w.finds("", "allergy", `{"substance":%q}`, listed)
	}
	table, _ := drugs.ParseTable("", "")
	for typed, want := range map[string]string{"morp": "morphine", "cefriaxone": "ceftriaxone", "Panad": "panadol", "مورف": "مورفين", "tetanus": "tetanus immunoglobulin"} {
		w.expect(typed, table.Suggest(typed, 1), []string{want})
	}
}

func TestAReplyThatNamesNoAllergenIsNoAllergy(t *testing.T) {
	for want, replies := range map[string]string{
		"unasked": "not known|Unknown|N/K|?|not asked|not_asked|unable to say|doesn't know|no information|unconscious|allergy status unknown|N/A|" +
			"inconnu|non connue|ne sait pas|no se sabe|desconocido|невідомо|не відомо|غير معروف|لا أعرف",
		"none": "none known|No allergies known|nil|denies allergies|not allergic|negative|no known allergies.|NKA|nothing|no drug allergies|" +
			"pas d'allergie connue|niega alergias|алергії відсутні|لا يوجد حساسية|no known|nil known",
		"allergic": "unknown drug|unknown antibiotic|allergic, unknown|drug allergy|yes|no penicillin|none but latex|allergy|NKDA, but latex|دواء غير معروف|" +
			"allergy to unknown|unknown allergy|Nadolol|has allergies, can't say|allergic, no info",
	} {
		for reply := range strings.SplitSeq(replies, "|") {
			for kind, field := range map[string]string{"allergy": "substance", "register": "allergies"} {
				w := newWard(t)
				w.write(kind, `{%q:%q}`, field, reply)
				p := w.chart()
				w.expect(reply, []bool{len(p.Allergies) > 0, p.NoKnownAllergies}, []bool{want == "allergic", want == "none"})
			}
		}
	}
	for _, field := range []string{"reaction", "severity", "note"} {
		w := newWard(t)
		w.write("allergy", `{"substance":"unknown",%q:"severe"}`, field)
		w.finds("question warning.unrecognisedAllergy", "drug_order", `{"drug":"ketamine"}`)
	}
}

// A model wrote these doses, apart from the formulary's amounts. Each is an ordinary one for an adult.
const ordinaryDoses = `paracetamol 1 g IV|paracetamol 500 mg oral|ibuprofen 400 mg oral|diclofenac 75 mg IM|ketorolac 30 mg IV|tramadol 50 mg oral|
morphine 2 mg IV|morphine 10 mg IV|morphine 10 mg IM|morphine 10 mg oral|fentanyl 50 mcg IV|fentanyl 100 mcg IV|pethidine 50 mg IM|codeine 30 mg oral|
ketamine 20 mg IV|ketamine 150 mg IV|ketamine 100 mg IM|propofol 150 mg IV|midazolam 2 mg IV|midazolam 10 mg IM|diazepam 10 mg IV|
suxamethonium 100 mg IV|rocuronium 50 mg IV|lidocaine 100 mg SC|bupivacaine 50 mg SC|adrenaline 1 mg IV|adrenaline 0.5 mg IM|atropine 0.5 mg IV|
amiodarone 300 mg IV|furosemide 40 mg IV|TXA 1 g IV|TXA 2 g IV|enoxaparin 40 mg SC|heparin 5000 units SC|naloxone 0.4 mg IV|saline 500 ml IV|
Ringer's 1 l IV|calcium chloride 1 g IV|calcium gluconate 10 ml IV|KCl 20 mmol IV|magnesium sulfate 4 g IV|tetanus toxoid 0.5 ml IM|
tetanus immunoglobulin 250 units IM|rabies vaccine 1 ml IM|amoxicillin 500 mg oral|co-amoxiclav 1.2 g IV|cefazolin 2 g IV|ceftriaxone 1 g IV|
metronidazole 500 mg IV|gentamicin 320 mg IV|vancomycin 1 g IV|meropenem 1 g IV|clindamycin 600 mg IV|ciprofloxacin 500 mg oral|
doxycycline 100 mg oral|ondansetron 4 mg IV|metoclopramide 10 mg IV|omeprazole 40 mg IV|hydrocortisone 100 mg IV|dexamethasone 8 mg IV|
insulin 6 units SC|haloperidol 5 mg IM|levetiracetam 1 g IV|oxytocin 10 units IM|gabapentin 300 mg oral|mannitol 250 ml IV`

func TestTheFormularyAsksAboutATenfoldDoseAndNotAnOrdinaryOne(t *testing.T) {
	const asks = "question limit.unusual"
	w := newWard(t)
	for item := range strings.SplitSeq(ordinaryDoses, "|") {
		all := strings.Fields(item)
		drug, dose := strings.Join(all[:len(all)-3], " "), all[len(all)-3:]
		var number float64
		if _, err := fmt.Sscan(dose[0], &number); err != nil {
			t.Fatal(item, err)
		}
		for _, kind := range []string{"drug_order", "drug_dose"} {
			w.finds("", kind, `{"drug":%q,"dose":"%v %s","route":%q}`, drug, number, dose[1], dose[2])
			w.finds(asks, kind, `{"drug":%q,"dose":"%v %s","route":%q}`, drug, 10*number, dose[1], dose[2])
		}
	}
	w.finds(asks, "drug_order", `{"drug":"Morphine inj","dose":"5-100 mg"}`)
	w.finds(asks, "drug_order", `{"drug":"morphine in saline","rate":"20 mg/h"}`)
	w.finds("", "drug_order", `{"drug":"morphine","rate":"2 mg/h","dose":"50 mg"}`)
	w.finds("note limit.unchecked", "drug_order", `{"drug":"morphine","dose":"1 ml"}`)

	w.write("register", `{"age":"3"}`)
	w.finds("note limit.noWeight", "drug_order", `{"drug":"morphine","dose":"10 mg","route":"IV"}`)
	w.write("vitals", `{"weight":14}`)
	w.finds("", "drug_order", `{"drug":"morphine","dose":"1.4 mg","route":"IV"}`)
	w.finds(asks, "drug_order", `{"drug":"morphine","dose":"14 mg","route":"IV"}`)
	w.finds(asks, "drug_order", `{"drug":"morphine","dose":"1 mg/kg","route":"IV"}`)
	w.table = "morphine | 200 mg/day"
	w.finds(asks, "drug_order", `{"drug":"morphine","dose":"100 mg","route":"IV"}`)
	w.table = "morphine | 200 mg"
	w.finds("", "drug_order", `{"drug":"morphine","dose":"100 mg","route":"IV"}`)
}

func TestAStoredTableKeepsANameThatTheFormularyHasSinceListed(t *testing.T) {
	w := newWard(t)
	w.table = "Our fluid: saline, dextrose | 500 ml"
	w.finds("danger limit.over", "drug_order", `{"drug":"dextrose","dose":"1 l"}`)
}

func TestADoseWithNoOrderIsAskedAboutWhileARecentDoseIsMissing(t *testing.T) {
	w := newWard(t)
	w.write("drug_dose", "")
	w.wait(time.Hour)
	w.finds("question warning.mayHaveGiven", "drug_dose", `{"drug":"morphine","dose":"5 mg"}`)
	w.wait(4 * time.Hour)
	w.finds("", "drug_dose", `{"drug":"morphine","dose":"5 mg"}`)
}
