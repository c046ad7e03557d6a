package export_test

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/clinic/clinictest"
)

func TestThePatientListHasEachPatientOnceAndIsSafeInASpreadsheet(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "00417", "register", `{"name":"=1+1","ward":"1","bed":"1-2","born":"1990-04-03","allergies":["latex"]}`)
	s.Write(1, "417", "register", `{"name":"Wrong"}`)
	s.Write(1, "417", "register", `{"name":"Li, Wei"}`)
	s.Write(1, "417", "discharge", `{"outcome":"transferred","to":"@town"}`)
	s.Write(1, "U-9", "register", `{"alias":"Blue Heron"}`)
	s.Write(1, "u9", "allergy", `{"substance":"morphine"}`)
	s.Write(1, "U-9 00417", "merge", `{"into":"00417"}`)
	slip := s.Write(1, "P-5", "register", `{"name":"Nobody"}`)
	s.Write(1, "P-5", "correction", `{"target":%q}`, slip)
	s.Write(1, "P-6", "vitals", `{"pulse":80}`)
	s.Write(1, "G1", "blood_receive", `{"group":"O-"}`)

	rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(exportOf(t, s, "patients"), "\ufeff"))).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	for column, want := range map[string][]string{
		"wristband":        {"'00417", "417", "P-6"},
		"other_wristbands": {"U-9; u9", "", ""},
		"name":             {"'=1+1", "Li, Wei", ""},
		"born":             {"1990-04-03", "", ""},
		"bed":              {"'1-2", "", ""},
		"allergies":        {"latex; morphine", "", ""},
		"arrived":          {"2026-03-01T02:00:00Z", "2026-03-01T02:01:00Z", "2026-03-01T02:09:00Z"},
		"discharged":       {"", "2026-03-01T02:03:00Z", ""},
		"outcome":          {"", "transferred", ""},
		"discharged_to":    {"", "'@town", ""},
	} {
		var got []string
		for _, row := range rows[1:] {
			got = append(got, row[slices.Index(rows[0], column)])
		}
		if !slices.Equal(got, want) {
			t.Errorf("column %s is %q, want %q", column, got, want)
		}
	}
}
