package drugs_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"
)

func TestAReplyThatMayTellOfAnAllergyIsKeptAsOne(t *testing.T) {
	for allergic, replies := range map[bool]string{
		true: "history of allergy|allergy recorded|+|++|✓|allergie médicamenteuse, ne sait pas|allergie médicamenteuse non connue|" +
			"alergia medicamentosa no conocida|حساسية دواء لا يعرف|drug allergy, no information",
		false: "no history of drug allergy|no allergy history|allergies not recorded|alergias medicamentosas no conocidas|" +
			"aucune allergie médicamenteuse connue|لا حساسية دوائية معروفة|відомих алергій на ліки немає|no data|-|drug allergy: none known",
	} {
		for reply := range strings.SplitSeq(replies, "|") {
			w := newWard(t)
			w.write("register", `{"allergies":%q}`, reply)
			w.expect(reply, len(w.chart().Allergies) > 0, allergic)
		}
	}
}

func TestAClassIsKnownByTheNameThatTheAppShowsForIt(t *testing.T) {
	members := map[string]string{
		"penicillins": "amoxicillin", "cephalosporins": "cefazolin", "carbapenems": "meropenem", "beta-lactams": "ceftriaxone",
		"sulfonamides": "co-trimoxazole", "macrolides": "azithromycin", "quinolones": "ciprofloxacin", "aminoglycosides": "gentamicin",
		"tetracyclines": "doxycycline", "nitroimidazoles": "metronidazole", "opioids": "fentanyl", "NSAIDs": "ibuprofen",
		"paracetamol": "paracetamol", "local anaesthetics": "lidocaine", "benzodiazepines": "midazolam", "heparins": "enoxaparin",
		"iodine": "povidone iodine", "muscle relaxants": "rocuronium",
	}
	for _, language := range []string{"ar", "es", "fr", "uk"} {
		var terms map[string]any
		file, err := os.ReadFile("../../../web/languages/" + language + "/term.json")
		if err != nil || json.Unmarshal(file, &terms) != nil {
			t.Fatal("cannot read the terms of", language, err)
		}
		for class, drug := range members {
			w := newWard(t)
			w.write("allergy", `{"substance":%q}`, terms["term.class."+class])
			w.finds(allergic, "drug_order", `{"drug":%q,"note":%q}`, drug, language)
			w.finds("", "drug_order", `{"drug":"ketamine","note":%q}`, terms["term.class."+class])
		}
	}
}

func TestAnArabicNameIsMatchedWithItsArticle(t *testing.T) {
	for allergy, drug := range map[string]string{"المورفين": "morphine", "الأسبرين": "ibuprofen", "الكيتامين": "ketamine"} {
		w := newWard(t)
		w.write("allergy", `{"substance":%q}`, allergy)
		w.finds(allergic, "drug_order", `{"drug":%q}`, drug)
	}
}

func TestATenfoldDoseIsAskedAboutHoweverItIsWritten(t *testing.T) {
	const asks = "question limit.unusual"
	w := newWard(t)
	for body, want := range map[string]string{
		`"dose":"100 mg IV"`: asks, `"dose":"30 mg IV"`: asks, `"dose":"100 mg slowly"`: asks, `"dose":"1 mg/kg"`: asks, `"rate":"2 mg/min"`: asks,
		`"dose":"10 mg IV"`: "", `"dose":"30 mg oral"`: "", `"dose":"0.1 mg/kg"`: "", `"rate":"0.05 mg/min"`: "",
		`"dose":"100 mg per day"`: "note limit.unchecked",
	} {
		w.finds(want, "drug_order", `{"drug":"morphine",%s}`, body)
	}
}

func TestAReasonForAMaximumByWeightEndsWithThatWeight(t *testing.T) {
	w := newWard(t)
	w.table = "morphine | 0.2 mg/kg"
	w.write("vitals", `{"weight":70}`)
	order := w.answer("Tolerant", "drug_order", `{"drug":"morphine","dose":"15 mg","every_h":4}`)
	w.finds("note limit.over", "drug_dose", underOrder, order)
	w.wait(time.Minute)
	w.write("vitals", `{"weight":7}`)
	w.finds("danger limit.over", "drug_dose", underOrder, order)
}

func TestADoseIsComparedWithAnOrderByWeight(t *testing.T) {
	w := newWard(t)
	w.write("vitals", `{"weight":20}`)
	order := w.write("drug_order", `{"drug":"paracetamol","dose":"15 mg/kg","every_h":6}`)
	for dose, want := range map[string]string{"300 mg": "", "320 mg": "question warning.notAsOrdered", "600 mg": "danger warning.notAsOrdered"} {
		w.finds(want, "drug_dose", `{"order":%q,"dose":%q}`, order, dose)
	}
}
