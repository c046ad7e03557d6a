package export_test

import (
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/harness/knownbug"
)

func TestFHIRTellsAnUnconfirmedStayFromOneThatEnded(t *testing.T) {
	s := clinictest.New()
	encounters := func() string {
		return gjson.Get(exportOf(t, s, "fhir"), `..#(resourceType=="Encounter")#`).Raw
	}
	s.Write(0, "P", "register", `{"name":"Omar","ward":"A","admit":true}`)
	s.Write(0, "P", "discharge", `{"outcome":"home"}`)
	ended := encounters()
	s.Now = s.Now.Add(40 * time.Hour)
	s.Write(0, "P", "triage", `{"category":"red"}`)
	if p, err := (clinic.Site{Read: s.Read}).Patient("P"); err != nil || !p.Stays[0].Unconfirmed {
		t.Fatalf("the stay is not in doubt: %v", err)
	}
	knownbug.Expect(t, "Z5", encounters() != ended, "the stay is still %s", ended)
}

func TestADoseThatIsDatedAheadHasTheChartsTimeInFHIR(t *testing.T) {
	s := clinictest.New()
	s.Write(0, "P", "register", `{"admit":true}`)
	s.Write(0, "P", "drug_dose", `{"drug":"morphine","dose":"10 mg","at":%d}`, s.Now.Add(24*time.Hour).UnixMilli())
	p, err := clinic.Site{Read: s.Read}.Patient("P")
	if err != nil {
		t.Fatal(err)
	}
	charted := time.UnixMilli(p.Doses[0].At).UTC()
	given := gjson.Get(exportOf(t, s, "fhir"), `..#(resourceType=="MedicationAdministration").effectiveDateTime`).Time()
	knownbug.Expect(t, "Z7", given.Equal(charted), "the chart has %v, and FHIR has %v", charted, given)
}

func TestAnAsNeededOrderThatHasEndedIsNotActiveInFHIR(t *testing.T) {
	s := clinictest.New()
	s.Now = s.Now.AddDate(-5, 0, 0) // the export goes by the machine's clock
	s.Write(0, "P", "register", `{"admit":true}`)
	s.Write(0, "P", "drug_order", `{"drug":"morphine","shape":"as_needed","min_every_h":4,"end":%d}`, s.Now.Add(48*time.Hour).UnixMilli())
	status := gjson.Get(exportOf(t, s, "fhir"), `..#(resourceType=="MedicationRequest").status`).Str
	knownbug.Expect(t, "N711", status == "completed" || status == "stopped", "its status is %q", status)
}
