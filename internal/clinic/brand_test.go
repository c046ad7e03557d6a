package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/drugs"
)

func TestADoseUnderABrandNameIsItsDrugsLastDose(t *testing.T) {
	lastDose := func(given string) int64 {
		s := clinictest.New()
		s.Write(1, "P", "drug_order", `{"drug":"paracetamol","every_h":6}`)
		s.Write(1, "P", "drug_dose", `{"drug":%q}`, given)
		p, err := clinic.Site{Read: s.Read}.Patient("P")
		if err != nil {
			t.Fatal(err)
		}
		return p.Orders[0].LastDose
	}
	want := lastDose("Paracetamol")
	if want == 0 {
		t.Fatal("a dose under the order's own name is not its last")
	}
	for given, counts := range map[string]bool{"Panadol": true, "ACETAMINOPHEN tablets": true, "Panadol Extra": false, "Brufen": false} {
		equal(t, given, lastDose(given) == want, counts)
	}
}

func TestABrandNameDrawsItsDrugsWarnings(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "allergy", `{"substance":"cefazolin"}`)
	s.Write(1, "P", "drug_dose", `{"drug":"paracetamol"}`)
	mentions(t, "a second dose", []string{warnings(t, s, "drug_dose", `{"drug":"Panadol Extra"}`)}, "Paracetamol was given")
	mentions(t, "an allergy", []string{warnings(t, s, "drug_order", `{"drug":"Rocephin 1 g"}`)}, "cephalosporins")
	table, _ := drugs.ParseTable("", "")
	equal(t, "found", []bool{table.Finds("Panadol", "paracetamol"), table.Finds("paracetamol", "Panadol"), table.Finds("Brufen", "Panadol")},
		[]bool{true, true, false})
	equal(t, "found in a mixture", table.Finds("Panadol Extra", "paracetamol"), true)

	s = clinictest.New()
	s.Write(1, "P", "drug_dose", `{"drug":"Panadol Extra"}`)
	mentions(t, "after the brand", []string{warnings(t, s, "drug_dose", `{"drug":"paracetamol"}`)}, "Panadol Extra was given")
}
