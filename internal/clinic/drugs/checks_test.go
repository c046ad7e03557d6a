package drugs_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/service/english"
)

func TestEachAllergyInOneBoxIsCheckedOrSaidNotToBe(t *testing.T) {
	for _, c := range []struct{ allergy, drug, want string }{
		{"penicillin, anti-inflammatories", "ibuprofen", "was not recognised"},
		{"penicillin and asprin", "aspirin", "Allergic to"},
		{"penicillin and asprin", "morphine", "was not recognised"},
		{"penicillin asprin", "aspirin", "Allergic to"},
		{"penicillin asprin", "morphine", "was not recognised"},
		{"penicillin/Ecotrin", "aspirin", "was not recognised"},
		{"latex + asprin", "aspirin", "Allergic to"},
		{"latex + asprin", "morphine", "was not recognised"},
		{"penicillin, sulfate", "co-trimoxazole", "was not recognised"},
		{"pénicilline, AINS", "kétorolac", "same class"},
		{"pénicilline, Catalgine", "kétorolac", "was not recognised"},
		{"بنسلين وأسبرين", "aspirin", "Allergic to"},
		{"بنسلين وأسبرين", "morphine", "was not recognised"},
		{"penicillin and aspirin", "ibuprofen", "same class"},
		{"penicillin and aspirin", "ketamine", ""},
		{"Penicillin (severe rash), latex", "morphine", ""},
		{"sulfa drugs; NSAIDs", "Paracetamol 1 g IV", ""},
		{"local anaesthetics", "morphine", ""},
		{"anaphylaxis to injection", "amoxicillin", "was not recognised"},
		{"severe rash", "amoxicillin", "was not recognised"},
		{"LA - anaphylaxis", "lidocaine", "was not recognised"},
		{"latex, LA - anaphylaxis", "lidocaine", "was not recognised"},
		{"morphine/LA", "lidocaine", "was not recognised"},
		{"latex; rash with tablets", "amoxicillin", "was not recognised"},
		{"penicillin + antibiotics", "gentamicin", "was not recognised"},
		{"aspirin antibiotics", "gentamicin", "was not recognised"},
		{"penicillin, severe rash", "morphine", ""},
		{"Penicillin (as a child)", "morphine", ""},
		{"penicillin antibiotics", "morphine", ""},
		{"amoxicillin/clavulanate", "morphine", ""},
		{"amoxicillin/clavulanate (rash)", "morphine", ""},
		{"Codeine (N/V)", "ceftriaxone", ""},
		{"h/o penicillin allergy", "morphine", ""},
		{"penicillin - rash 03/2020", "morphine", ""},
		{"N/V", "morphine", "was not recognised"},
		{"antibiotics (?penicillin)", "gentamicin", "was not recognised"},
	} {
		w := newWard(t)
		w.write("allergy", `{"substance":%q}`, c.allergy)
		w.warns(c.want, "drug_order", `{"drug":%q,"note":%q}`, c.drug, c.allergy)
	}
}

func TestListingADrugSaysNothingOfItsClass(t *testing.T) {
	for _, c := range []struct{ allergy, drug, want string }{
		{"ceftriaxone", "cefpodoxime", "in no class"},
		{"cefadroxil", "Vantin", "in no class"},
		{"cefpodoxime", "ceftriaxone", "was not recognised"},
		{"cefpodoxime", "Vantin", "llergic"},
		{"cefpodoxime", "ketamine", ""},
		{"latex", "cefpodoxime", ""},
		{"ceftriaxone", "Sevredol", ""},
		{"ceftriaxone", "Aleve", ""},
	} {
		w := newWard(t)
		w.table = "cefpodoxime: vantin | 400 mg\ncefadroxil\nmorphine: sevredol\nnaproxen: aleve"
		w.write("allergy", `{"substance":%q}`, c.allergy)
		w.warns(c.want, "drug_order", `{"drug":%q,"dose":"1 mg","note":%q}`, c.drug, c.allergy)
	}
}

func TestAMaximumHoldsHoweverItsDrugIsWritten(t *testing.T) {
	for _, c := range []struct{ rows, drug, route, want string }{
		{"morphine | 10 mg", "Morphine inj", "", "is over"},
		{"morphine | 10 mg", "sulfato de morfina", "", "is over"},
		{"morphine | 10 mg", "IV morphine 10mg/ml", "", "is over"},
		{"morphine | 10 mg", "morphine retard", "", "is over"},
		{"morphine | 200 mg", "morphine cyclizine", "", "was not recognised"},
		{"benzylpenicillin | 10 mg", "penicillin", "", "was not recognised"},
		{"epinephrine (adrenaline) | 1 mg", "adrenalina", "", "is over"},
		{"Ketamine inj. | 20 mg", "ketamine", "", "is over"},
		{"morphine IV | 10 mg", "morphine", "IV", "is over"},
		{"morphine (adults) | 10 mg", "morphine", "", "10 mg (morphine (adults))"},
		{"morphine | 10 mg\nmorphine MR", "morphine MR", "", "is over"},
		{"morphine IV | 10 mg\nmorphine oral | 100 mg", "morphine", "oral", ""},
		{"morphine IV | 10 mg\nmorphine oral | 100 mg", "morphine oral", "", ""},
		{"morphine | 10 mg\nmorphine MR | 100 mg", "Morphine MR tablets", "", ""},
		{"lidocaine | 200 mg", "Lidocaine 2% inj", "", ""},
		{"midazolam oral solution | 20 mg", "midazolam oral solution", "NG", "is over"},
		{"midazolam IV | 20 mg", "midazolam", "IM", "20 mg (midazolam IV)"},
		{"morphine inj | 10 mg\nmorphine tabs | 100 mg", "morphine tablets", "", ""},
		{"morphine injection | 10 mg\nmorphine tablets | 100 mg", "morphine", "NG", ""},
		{"morphine inj | 10 mg\nmorphine tabs | 100 mg", "morphine", "SC", "is over"},
		{"morphine inj | 10 mg\nmorphine tabs | 100 mg", "morphine", "", "is over"},
		{"morphine inj | 10 mg\nmorphine tabs | 100 mg", "morphine tabs", "IV", "is over"},
		{"morphine syrup | 10 mg\nmorphine tabs | 100 mg", "morphine tabs", "oral", ""},
		{"morphine | 10 mg\nmorphine tabs | 100 mg", "morphine tabs", "", ""},
		{"morphine | 60 mg/day\nmorphine tabs | 100 mg", "morphine tabs", "", "in 24 hours"},
		{"morphine | 10 mg\nmorphine inj | 100 mg IM", "morphine inj", "IV", "is over"},
		{"morphine | 100 mg\nmorphine IV | 10 mg", "morphine", "IV", "is over"},
		{"morphine | 100 mg\nmorphine PCA | 1 mg", "morphine", "IV", ""},
		{"morphine IV | 0.2 mg/kg\nmorphine oral | 100 mg", "morphine", "oral", ""},
		{"ketamine inj | 500 mg\nketamine | 50 mg IV", "ketamine inj", "IV", "is over"},
		{"morphine syrup: Morfex | 10 mg\nmorphine oral | 100 mg", "Morfex", "oral", "is over"},
		{"morphine PCA: pain pump | 2 mg\nmorphine | 100 mg", "Pain pump 2 mg/ml", "IV", "is over"},
		{"morphine tabs: Morfex | 100 mg\nmorphine | 10 mg", "Morfex", "oral", ""},
		{"morphine tabs: Morfex | 100 mg\nmorphine | 10 mg", "Morfex", "IV", "is over"},
		{"morphine tabs | 100 mg\nmorphine syrup | 0.2 mg/kg", "morphine tablets", "oral", ""},
		{"morphine tabs | 100 mg\nmorphine syrup | 0.2 mg/kg", "morphine", "oral", "weight"},
		{"morphine tabs | 100 mg\nmorphine | 0.2 mg/kg", "morphine tablets", "oral", "weight"},
		{"morphine oral: Morfex | 100 mg\nmorphine IM | 10 mg", "Morfex IM", "", "is over"},
		{"morphine injection | 10 mg\nmorphine bolus | 100 mg/kg", "morphine bolus", "IV", "is over"},
		{"morphine injection | 0.1 mg/kg\nmorphine infusion | 100 mg", "morphine infusion", "IV", "weight"},
		{"morphine oral: Morfex | 100 mg\nmorphine injection | 10 mg", "Morfex injection", "", "is over"},
		{"morphine syrup: Morfex | 10 mg\nmorphine tablets | 100 mg", "Morfex tablets", "oral", ""},
		{"morphine infusion: Morfex | 10 mg\nmorphine | 100 mg", "Morfex injection", "IV", "is over"},
		{"morphine tablets: Morfex | 10 mg\nmorphine oral | 100 mg", "Morfex capsules", "oral", "is over"},
		{"morphine tablets: Morfex | 10 mg\nmorphine IM | 100 mg", "Morfex injection", "IM", ""},
		{"morphine | 100 mg", "morphine PCA", "IV", ""},
		{"paracetamol | 1 g", "paracetamol suppository", "", ""},
		{"lidocaine | 200 mg\nadrenaline | 1 mg", "lidocaine with adrenaline", "", ""},
		{"lidocaine with adrenaline | 500 mg\nadrenaline | 1 mg", "adrenaline in normal saline", "", "is over"},
	} {
		w := newWard(t)
		w.table = c.rows
		for _, kind := range []string{"drug_order", "drug_dose"} {
			w.warns(c.want, kind, `{"drug":%q,"route":%q,"dose":"100 mg","note":%q}`, c.drug, c.route, c.rows)
		}
	}
}

func TestAnOrdersDailyMaximumHoldsForEveryDoseOfItsDrug(t *testing.T) {
	w := newWard(t)
	order := w.write("drug_order", `{"drug":"morphine","dose":"5 mg","route":"IV","shape":"as_needed","max_daily":"10 mg"}`)
	w.write("drug_dose", `{"order":%q}`, order)
	w.wait(5 * time.Hour)
	w.warns("", "drug_dose", `{"drug":"morphine","dose":"5 mg","order":"none"}`)
	w.write("drug_dose", `{"drug":"Morphine inj","dose":"5 mg","order":"none"}`)
	w.wait(5 * time.Hour)
	w.expect("the doses that count", len(w.chart().Orders[0].RecentDoses), 2)
	second := w.write("drug_order", `{"drug":"morfina","dose":"5 mg"}`)
	for _, way := range []string{`"order":"none"`, `"route":"IM"`, `"order":"` + second.String() + `"`} {
		w.warns("15 mg in 24 hours", "drug_dose", `{"drug":"morphine","dose":"5 mg",%s}`, way)
	}
}

func TestAWordForASaltMatchesNoAllergy(t *testing.T) {
	for allergy, drug := range map[string]string{
		"ácido acetilsalicílico": "ácido tranexámico", "ацетилсаліцилова кислота": "транексамова кислота",
		"حمض أسيتيل الساليسيليك": "حمض الترانيكساميك", "sulfamidas": "sulfato de magnesio", "chlorhydrate de tramadol": "chlorhydrate de kétamine",
	} {
		w := newWard(t)
		w.write("allergy", `{"substance":%q}`, allergy)
		w.write("drug_order", `{"drug":%q}`, drug)
		w.expect(drug, w.alerts(), "")
		w.write("drug_order", `{"drug":%q}`, allergy)
		w.expect(allergy, w.alerts(), "allergy")
	}
}

func TestADenialIsUnderstoodInEachOfTheAppsLanguages(t *testing.T) {
	denials := []string{"Aucune", "ninguna", "Немає", "لا يوجد", "Pas d’allergie connue."}
	files, _ := filepath.Glob("../../../web/languages/*/engine.json")
	if len(files) == 0 {
		t.Fatal("no language was found")
	}
	for _, file := range files {
		var messages map[string]string
		text, _ := os.ReadFile(file)
		if err := json.Unmarshal(text, &messages); err != nil {
			t.Fatal(err)
		}
		denials = append(denials, messages["engine.allergy.none"])
	}
	for _, denial := range denials {
		w := newWard(t)
		w.write("allergy", `{"substance":%q}`, denial)
		w.expect(denial, w.chart().NoKnownAllergies, true)
	}
}

func TestAHugeDoseLeavesItsChartReadable(t *testing.T) {
	w := newWard(t)
	order := w.write("drug_order", `{"drug":"paracetamol","dose":"1 g","shape":"as_needed","max_daily":"4 g"}`)
	w.write("drug_dose", `{"order":%q,"dose":"1%s g"}`, order, strings.Repeat("0", 306))
	if _, err := json.Marshal(w.chart()); err != nil {
		t.Error(err)
	}
	w.warns("not checked against", "drug_dose", `{"order":%q}`, order)
}

func TestADoseInArabicDigitsIsShownInTheDigitsThatEveryoneReads(t *testing.T) {
	for typed, want := range map[string]string{"٠٫١٥ mg": "0.15 mg", "١٫٢٥٠ mg": "1.25 mg", "١٫١٢٥ mg": "1.1250 mg", "٢٫٥-٧٫٥ mg": "2.5-7.5 mg"} {
		w := newWard(t)
		w.write("drug_order", `{"drug":"morphine","dose":%q}`, typed)
		p := w.chart()
		w.expect(typed, p.Orders[0].Dose, want)
		w.expect("the order's line has it", strings.Contains(english.Of(p.Orders[0].Text), want), true)
	}
}

func TestADoseWithinItsOrdersRangeDrawsNoWarning(t *testing.T) {
	w := newWard(t)
	order := w.write("drug_order", `{"drug":"morphine","dose":"2.5-5 mg"}`)
	w.warns("", "drug_dose", `{"order":%q,"dose":"5 mg"}`, order)
	w.warns("", "drug_dose", `{"order":%q,"dose":"2500 mcg"}`, order)
	w.warns("The order is for", "drug_dose", `{"order":%q,"dose":"6 mg"}`, order)
	w.warns("The order is for", "drug_dose", `{"order":%q,"dose":"2 mg"}`, order)
}

func TestAMixtureCountsOnlyAsTheDrugThatItsAmountIsOf(t *testing.T) {
	w := newWard(t)
	w.table = "adrenaline | 5 mg/day\ntramadol | 400 mg/day\nlidocaine | 300 mg/day"
	w.write("drug_order", `{"drug":"morphine in normal saline","dose":"5 mg","shape":"as_needed","min_every_h":8,"max_daily":"30 mg"}`)
	for _, drug := range []string{"ceftriaxone in normal saline", "unheardofol in normal saline", "tramadol + paracetamol"} {
		w.write("drug_dose", `{"drug":%q,"dose":"1 g"}`, drug)
	}
	w.write("drug_dose", `{"drug":"lidocaine with adrenaline","dose":"200 mg"}`)
	w.expect("morphine's wait", w.chart().Orders[0].NotBefore, int64(0))
	w.warns("", "drug_dose", `{"drug":"morphine in normal saline","dose":"5 mg"}`)
	w.wait(5 * time.Hour)
	w.warns("", "drug_dose", `{"drug":"adrenaline","dose":"0.5 mg"}`)
	w.warns("400 mg in 24 hours", "drug_dose", `{"drug":"lidocaine","dose":"200 mg"}`)
	w.warns("not checked against", "drug_dose", `{"drug":"tramadol","dose":"50 mg"}`)
}

func TestADoseCountsTowardsADailyMaximumUnlessItHasARowOfItsOwn(t *testing.T) {
	for rows, want := range map[string]string{"morphine IV | 30 mg/day": "in 24 hours", "morphine IV | 30 mg/day\nmorphine tabs | 90 mg/day": ""} {
		w := newWard(t)
		w.table = rows
		w.write("drug_dose", `{"drug":"morphine","dose":"30 mg","route":"NG"}`)
		w.wait(5 * time.Hour)
		w.warns(want, "drug_dose", `{"drug":"morphine","dose":"5 mg","route":"IV"}`)
	}
}

func TestADailyMaximumCountsEachDoseThatItsRowMayDescribe(t *testing.T) {
	for _, c := range []struct{ rows, first, route, second string }{
		{"paracetamol | 3 g/day\nparacetamol IV | 4 g/day", "paracetamol", "IV", "paracetamol"},
		{"paracetamol syrup | 3 g/day\nparacetamol tabs | 4 g/day", "paracetamol tabs", "oral", "paracetamol syrup"},
	} {
		w := newWard(t)
		w.table = c.rows
		w.write("drug_dose", `{"drug":%q,"dose":"4 g","route":%q}`, c.first, c.route)
		w.wait(5 * time.Hour)
		w.warns("5000 mg in 24 hours", "drug_dose", `{"drug":%q,"dose":"1 g","route":"oral"}`, c.second)
	}
}

func TestAStricterRowForOneRouteLeavesTheDrugsOwnDailyMaximum(t *testing.T) {
	for first, second := range map[string]string{"IV": "oral", "oral": "IV"} {
		w := newWard(t)
		w.table = "paracetamol | 4 g/day\nparacetamol IV | 3 g/day"
		w.write("drug_dose", `{"drug":"paracetamol","dose":"3 g","route":%q}`, first)
		w.wait(5 * time.Hour)
		w.warns("5000 mg in 24 hours", "drug_dose", `{"drug":"paracetamol","dose":"2 g","route":%q}`, second)
	}
}
