package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/harness/knownbug"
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
	knownbug.Expect(t, "K24", lastDose("Panadol") == want, "after a dose of Panadol, paracetamol has no last dose")
}
