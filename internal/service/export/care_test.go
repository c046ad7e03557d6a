package export_test

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/clinictest"
)

func column(t *testing.T, s *clinictest.Story, name string) (cells []string) {
	t.Helper()
	rows, err := csv.NewReader(strings.NewReader(exportOf(t, s, "csv"))).ReadAll()
	at := slices.Index(rows[0], name)
	if err != nil || at < 0 {
		t.Fatalf("no column %q in %q: %v", name, rows[0], err)
	}
	for _, row := range rows[1:] {
		cells = append(cells, row[at])
	}
	return cells
}

func TestExportsSayWhenCareWasGivenAndByWhom(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{}`)
	s.Write(1, "P", "drug_dose", `{"drug":"morphine","at":"2026-02-28T23:10:00Z","by":"Nurse Li","recorder":"Clerk Omar"}`)
	s.Write(2, "P", "drug_dose", `{"drug":"morphine","by":"Nurse Ada"}`)
	s.Entries[2].Time -= 365 * 24 * 3600 * 1000
	for name, want := range map[string][]string{
		"at":       {"2026-03-01T02:00:00Z", "2026-02-28T23:10:00Z", "2026-03-01T02:02:00Z"},
		"by":       {"", "Nurse Li", "Nurse Ada"},
		"recorder": {"", "Clerk Omar", "Nurse Ada"},
	} {
		if got := column(t, s, name); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
	got := gjson.Get(exportOf(t, s, "fhir"), `..#(resourceType=="MedicationAdministration")#.effectiveDateTime`).Raw
	if got != `["2026-02-28T23:10:00Z","2026-03-01T02:02:00Z"]` {
		t.Errorf("FHIR has the doses at %s", got)
	}
}

func TestKeysStayDistinctInASpreadsheet(t *testing.T) {
	for key, want := range map[string]string{
		"417": "417", "P-00417": "P-00417", "Maria": "Maria", "00417": "'00417", "417.0": "'417.0", "4E2": "'4E2", "3-12": "'3-12",
		"MAR-12": "'MAR-12", "1234567890123456": "'1234567890123456", "٤١٧": "'٤١٧", "TRUE": "'TRUE", "'00417": "''00417",
	} {
		s := clinictest.New()
		s.Write(1, key, "note", `{}`)
		if got := column(t, s, "key")[0]; got != want {
			t.Errorf("%s: got %s, want %s", key, got, want)
		}
	}
}

func TestFHIROrdersAgreeWithTheChart(t *testing.T) {
	s := clinictest.New()
	order := s.Write(1, "P", "drug_order", `{"drug":"ketamine","dose":"20 mg"}`)
	s.Write(2, "P", "drug_dose", `{"drug":"Ketamine","dose":"20mg"}`)
	s.Write(1, "P", "drug_order", `{"status":"on-hold"}`)
	s.Write(1, "P", "drug_order", `{"status":"entered-in-error"}`)
	out := exportOf(t, s, "fhir")
	if got := gjson.Get(out, `..#(resourceType=="MedicationRequest")#.status`).Raw; got != `["completed","on-hold","entered-in-error"]` {
		t.Errorf("the orders are %s", got)
	}
	if got := gjson.Get(out, `..#(resourceType=="MedicationAdministration").request.reference`).Str; got != "MedicationRequest/"+order.String() {
		t.Errorf("the dose is of %q", got)
	}
}
