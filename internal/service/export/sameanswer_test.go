package export_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/service/export"
)

func TestFHIRTellsAnUnconfirmedStayFromOneThatEnded(t *testing.T) {
	s := clinictest.New()
	expect := func(want string) {
		t.Helper()
		const path = `..#(resourceType=="Encounter").[status,hospitalization.dischargeDisposition.text,extension.0.url]`
		if got := gjson.Get(exportOf(t, s, "fhir"), path).Raw; got != want {
			t.Errorf("the stay is %s, and not %s", got, want)
		}
	}
	s.Write(0, "P", "register", `{"name":"Omar","ward":"A","admit":true}`)
	s.Write(0, "P", "discharge", `{"outcome":"home"}`)
	expect(`["finished","home"]`)
	s.Now = s.Now.Add(40 * time.Hour)
	s.Write(0, "P", "triage", `{"category":"red"}`)
	expect(`["unknown","urn:lifeboat:1:unconfirmed"]`)
}

func TestADoseThatIsDatedAheadHasTheChartsTime(t *testing.T) {
	s := clinictest.New()
	ahead := s.Now.Add(24 * time.Hour)
	s.Write(0, "P", "drug_dose", `{"drug":"morphine","dose":"10 mg","at":%d}`, ahead.UnixMilli())
	p, err := clinic.Site{Read: s.Read}.Patient("P")
	if err != nil {
		t.Fatal(err)
	}
	charted := time.UnixMilli(p.Doses[0].At).UTC()
	if given := gjson.Get(exportOf(t, s, "fhir"), `..#(resourceType=="MedicationAdministration").effectiveDateTime`).Time(); !given.Equal(charted) {
		t.Errorf("the chart has %v, and FHIR has %v", charted, given)
	}
	if rows := exportOf(t, s, "csv"); strings.Contains(rows, ahead.UTC().Format(time.RFC3339)) {
		t.Errorf("the chart has %v, and CSV has %s", charted, rows)
	}
}

func TestAnOrderThatHasEndedBySiteTimeIsNotActiveInFHIR(t *testing.T) {
	s := clinictest.New()
	end := s.Now.Add(48 * time.Hour).UnixMilli()
	s.Write(0, "P", "register", `{"admit":true}`)
	s.Write(0, "P", "drug_order", `{"drug":"morphine","shape":"as_needed","min_every_h":4,"end":%d}`, end)
	s.Write(0, "P", "drug_order", `{"drug":"cefazolin","every_h":8,"end":%d}`, end)
	open := s.Write(0, "P", "drug_order", `{"drug":"paracetamol","shape":"as_needed"}`)
	s.Write(0, "P", "drug_order", `{"stop":%q,"at":%d}`, open, end)
	for now, want := range map[int64]string{end - 1: `["active","active","active"]`, end: `["completed","stopped","completed"]`} {
		statusesAt(t, s, now, "MedicationRequest", want)
	}
}

func TestThePatientsExportTellsNoAllergiesFromNobodyAsked(t *testing.T) {
	s := clinictest.New()
	s.Write(0, "P", "register", `{"admit":true,"allergies":["NKDA"]}`)
	s.Write(0, "Q", "register", `{"admit":true}`)
	s.Write(0, "R", "register", `{"admit":true,"allergies":["NKDA"]}`)
	s.Write(0, "R", "allergy", `{"substance":"latex"}`)
	for i, row := range strings.Split(exportOf(t, s, "patients"), "\n") {
		if strings.Contains(row, "none known") != (i == 1) {
			t.Errorf("row %d is %s", i, row)
		}
	}
}

func TestADayOfExpiryEndsInTheSitesZone(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "G1", "blood_receive", `{"expires":"1999-12-31"}`)
	for zone, want := range map[string]string{s.SiteZone: `["unavailable"]`, "America/Lima": `["available"]`} {
		s.SiteZone = zone
		statusesAt(t, s, time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMilli(), "BiologicallyDerivedProduct", want)
	}
}

// statusesAt checks the status of each resource of a type, in an export that is made at some time.
func statusesAt(t *testing.T, s *clinictest.Story, now int64, resourceType, want string) {
	t.Helper()
	format, _ := export.ParseFormat("fhir")
	var out strings.Builder
	err := format.Write(&out, s, export.Standing{At: now})
	if got := gjson.Get(out.String(), `..#(resourceType=="`+resourceType+`")#.status`).Raw; got != want || err != nil {
		t.Errorf("at %d the statuses are %s, and not %s: %v", now, got, want, err)
	}
}
