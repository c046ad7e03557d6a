package export_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/service/english"
)

func chartOf(t *testing.T, s *clinictest.Story, key string) clinic.Case {
	t.Helper()
	family, _, err := clinic.Site{Read: s.Read, Kin: s.SiteKin()}.Cases(key)
	if err != nil || len(family) == 0 {
		t.Fatalf("%s has no chart: %v", key, err)
	}
	return family[0]
}

func TestFHIRFilesEveryRecordUnderThePatientWhoStays(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P-2", "register", `{"name":"Bo"}`)
	s.Write(1, "U-1", "allergy", `{"substance":"penicillin"}`)
	s.Write(1, "U-1", "drug_order", `{"drug":"morphine"}`)
	s.Write(1, "U-1 P-2", "merge", `{"into":"P-2"}`)
	s.Write(1, "p2", "allergy", `{"substance":"latex"}`)
	stays := addressOf(t, s, "Patient", "P-2")
	inFHIR(t, s, "AllergyIntolerance", "patient.reference", "["+stays+","+stays+"]")
	inFHIR(t, s, "MedicationRequest", "subject.reference", "["+stays+"]")
	links := gjson.Get(exportOf(t, s, "fhir"), `..#(identifier.0.value=="P-2").link.#.[type,other.display]`).Raw
	if want := `[["replaces","U-1"],["replaces","p2"]]`; links != want {
		t.Errorf("the links are %s, want %s", links, want)
	}
}

func TestAFHIROrderEndsWithItsFirstDoseOnlyIfItIsForOne(t *testing.T) {
	for dosage, want := range map[string]string{
		`{"text":"1 g, once"},{"timing":{"repeat":{"period":8}}}`:              "active",
		`{"timing":{"code":{"coding":[{"code":"BED"}]}}}`:                      "active",
		`{"timing":{"event":["2026-03-01T02:00:00Z","2026-03-02T02:00:00Z"]}}`: "active",
		`{"asNeededBoolean":true}`:                                             "active",
		`{"text":"1 g twice a week"}`:                                          "active",
		`{"text":"1 g"}`:                                                       "completed",
		`{"timing":{"repeat":{"count":1}}}`:                                    "completed",
		`{"timing":{"event":["2026-03-01T02:00:00Z"]}}`:                        "completed",
		`{"route":{"coding":[{"display":"Intravenous route"}]}}`:               "completed",
	} {
		t.Run(dosage, func(t *testing.T) {
			s := clinictest.New()
			s.Write(0, "P", "drug_order", `{"resourceType":"MedicationRequest","status":"active","drug":"x","dosageInstruction":[%s]}`, dosage)
			s.Write(1, "P", "drug_dose", `{"drug":"x","route":"IV"}`)
			inFHIR(t, s, "MedicationRequest", "status", `["`+want+`"]`)
			line := english.Of(clinic.Describe(record.NewRecord(&s.Entries[0])))
			asNeeded := strings.Contains(dosage, "asNeeded")
			if strings.Contains(line, "Not understood") != (want == "active" && !asNeeded) || (line == "Ordered: x as needed") != asNeeded {
				t.Errorf("its line is %q", line)
			}
		})
	}
}

func TestAFHIROrderKeepsItsDoseItsStatusAndItsIntent(t *testing.T) {
	const dosage = `"dosageInstruction":[{"doseAndRate":[{"doseQuantity":{"value":5,"unit":"mg"}}],"route":{"text":"Intramuscular"}}]`
	for fields, want := range map[string]string{
		`"status":"active","intent":"order"`:    `"active","order"`,
		`"status":"active","intent":"proposal"`: `"on-hold","proposal"`,
		`"status":"unknown"`:                    `"unknown","order"`,
		`"status":"cancelled"`:                  `"cancelled","order"`,
	} {
		s := clinictest.New()
		s.Write(0, "P", "drug_order", `{"resourceType":"MedicationRequest","drug":"x",%s,%s}`, fields, dosage)
		inFHIR(t, s, "MedicationRequest", "[status,intent,dosageInstruction.0.text,dosageInstruction.0.route.text]", `[[`+want+`,"5 mg","IM"]]`)
	}
}

func TestAWithdrawnFHIRAllergyIsNotActive(t *testing.T) {
	for _, c := range []struct {
		clinical, verification, want string
		onChart                      int
	}{
		{"active", "confirmed", `"active","confirmed"`, 1},
		{"active", "unconfirmed", `"active","unconfirmed"`, 1},
		{"dormant", "", `"active"`, 1},
		{"active", "refuted", `"inactive","refuted"`, 0},
		{"resolved", "", `"resolved"`, 0},
		{"inactive", "confirmed", `"inactive","confirmed"`, 0},
		{"", "entered-in-error", `"entered-in-error"`, 0},
	} {
		s := clinictest.New()
		s.Write(0, "P", "allergy", `{"code":{"text":"penicillin"},"clinicalStatus":{"coding":[{"code":%q}]},"verificationStatus":{"coding":[{"code":%q}]}}`,
			c.clinical, c.verification)
		inFHIR(t, s, "AllergyIntolerance", "[clinicalStatus.coding.0.code,verificationStatus.coding.0.code]", `[[`+c.want+`]]`)
		if got := chartOf(t, s, "P").Allergies; len(got) != c.onChart {
			t.Errorf("%+v: the chart has %v", c, got)
		}
	}
}

func TestAFHIRPatientGoesByTheNameInUse(t *testing.T) {
	for first, want := range map[string]string{
		`"use":"old"`: "Ada Now", `"use":"maiden"`: "Ada Now", `"use":"nickname"`: "Ada Now", `"period":{"end":"2015"}`: "Ada Now",
		`"period":{"end":"2026"}`: "Ada Then", `"use":"official"`: "Ada Then",
	} {
		s := clinictest.New()
		s.Write(0, "P", "register", "%s", fmt.Sprintf(`{"name":[{%s,"text":"Ada Then"},{"given":["Ada"],"family":"Now"}]}`, first))
		if got := chartOf(t, s, "P").Name; got != want {
			t.Errorf("%s: the name is %q, want %q", first, got, want)
		}
	}
}

func TestFHIRHasTheSexAndTheDeathThatTheReportCounts(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"sex":"femme"}`)
	s.Write(1, "P", "discharge", `{"outcome":"Died"}`)
	inFHIR(t, s, "Patient", "[gender,deceasedBoolean]", `[["female",true]]`)
}

func TestFHIRHasAnAllergyInDoubtOnBothPatients(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P-1", "register", `{"name":"Al"}`)
	s.Write(1, "P-2", "register", `{"name":"Bo"}`)
	merge := s.Write(1, "P-2 P-1", "merge", `{"into":"P-1"}`)
	s.Write(1, "P-1", "allergy", `{"substance":"penicillin"}`)
	s.Write(1, "P-2 P-1", "correction", `{"target":%q}`, merge)
	inFHIR(t, s, "AllergyIntolerance", "[patient.display,code.text]", `[["P-2","penicillin"],["P-1","penicillin"]]`)
}

func TestExportsHaveEachUnitOfATransfusion(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P G-1 G-2", "transfusion", `{}`)
	both := "[" + addressOf(t, s, "BiologicallyDerivedProduct", "G-1") + "," + addressOf(t, s, "BiologicallyDerivedProduct", "G-2") + "]"
	inFHIR(t, s, "Procedure", "extension.#.valueReference.reference", "["+both+"]")
	if table := exportOf(t, s, "csv"); !strings.Contains(table, `,P,"G-1, G-2"`) {
		t.Errorf("the table is %s", table)
	}
}

func TestAFHIROrderKeepsItsStart(t *testing.T) {
	const start = `"2026-03-06T08:00:00Z"`
	for _, timing := range []string{`{"event":[` + start + `]}`, `{"repeat":{"count":1,"boundsPeriod":{"start":` + start + `}}}`} {
		s := clinictest.New()
		s.Write(0, "P", "drug_order", `{"resourceType":"MedicationRequest","status":"active","drug":"x","dosageInstruction":[{"timing":%s}]}`, timing)
		s.Write(0, "P", "drug_order", `{"drug":"y"}`)
		inFHIR(t, s, "MedicationRequest", "[dosageInstruction.0.timing.repeat.boundsPeriod.start]", `[["2026-03-06T08:00:00Z"],[]]`)
		if line := english.Of(clinic.Describe(record.NewRecord(&s.Entries[0]))); !strings.Contains(line, "from 6 Mar 2026 08:00 UTC") {
			t.Errorf("its line is %q", line)
		}
	}
}
