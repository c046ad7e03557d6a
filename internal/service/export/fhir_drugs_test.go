package export_test

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/service/english"
)

func TestEachShapeOfOrderReadsBackFromItsOwnExport(t *testing.T) {
	for _, fields := range []string{
		`"dose":"5 mg"`,
		`"dose":"5 mg","every_h":4,"start":"2026-03-02T08:00:00Z","end":"2026-03-05"`,
		`"dose":"5 mg","shape":"as_needed"`,
		`"dose":"5 mg","shape":"as_needed","indication":"pain","min_every_h":2,"max_daily":"30 mg"`,
		`"dose":"50 mg","shape":"infusion","rate":"2 mg/h"`,
	} {
		s := clinictest.New()
		s.Write(1, "P", "drug_order", `{"drug":"morphine","route":"IV",%s}`, fields)
		s.Write(0, "Q", "drug_order", "%s", gjson.Get(exportOf(t, s, "fhir"), `..#(resourceType=="MedicationRequest")`).Raw)
		want := english.Of(clinic.Describe(record.NewRecord(&s.Entries[0])))
		if got := english.Of(clinic.Describe(record.NewRecord(&s.Entries[1]))); got != want {
			t.Errorf("%s reads as %q, want %q", s.Entries[1].Body, got, want)
		}
		if csv := exportOf(t, s, "csv"); strings.Count(csv, want) != 3 { // each row's text, and the note in the second's body
			t.Errorf("the CSV export lacks %q:\n%s", want, csv)
		}
	}
}

func TestAStopThatIsDatedAheadIsItsOrdersEndInFHIR(t *testing.T) {
	s := clinictest.New()
	order := s.Write(1, "P", "drug_order", `{"drug":"cefazolin","every_h":8}`)
	s.Write(1, "P", "drug_order", `{"stop":%q,"at":"2026-03-04T00:00:00Z"}`, order)
	inFHIR(t, s, "MedicationRequest", "[status,dosageInstruction.0.timing.repeat.boundsPeriod.end]", `[["active","2026-03-04T00:00:00Z"]]`)
}

func TestADoseIsExportedWithWhatItsLastVersionLeftOut(t *testing.T) {
	s := clinictest.New()
	const version = `{"resourceType":"MedicationAdministration","id":"a","drug":"cefazolin",%s}`
	s.Write(0, "P", "drug_dose", version, `"status":"in-progress","dose":"2 g","effectiveDateTime":"2026-03-01T00:30:00Z"`)
	s.Write(0, "P", "drug_dose", version, `"status":"completed"`)
	inFHIR(t, s, "MedicationAdministration", "[status,effectiveDateTime,dosage.dose.value]",
		`[["entered-in-error","2026-03-01T00:30:00Z",2],["completed","2026-03-01T00:30:00Z",2]]`)
	rows := strings.Split(strings.TrimSpace(exportOf(t, s, "csv")), "\n")
	if last := rows[len(rows)-1]; !strings.Contains(last, "cefazolin 2 g") || !strings.Contains(last, "T00:30:00Z") {
		t.Errorf("the row that stands is %s", last)
	}
}
