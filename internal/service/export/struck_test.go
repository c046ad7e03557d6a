package export_test

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

func exportOf(t *testing.T, s *clinictest.Story, format string) string {
	t.Helper()
	var out strings.Builder
	if err := write(t, &out, format, s); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestExportsStrikeWhatTheChartStrikes(t *testing.T) {
	correct := func(s *clinictest.Story, keys string, target event.ID) event.ID {
		return s.Write(1, keys, "correction", `{"target":%q}`, target)
	}
	merge := func(s *clinictest.Story) event.ID { return s.Write(1, "Q P", "merge", `{"into":"P"}`) }
	for name, c := range map[string]struct {
		then   func(*clinictest.Story, event.ID)
		struck bool
	}{
		"on both":            {func(s *clinictest.Story, id event.ID) { correct(s, "P G1", id) }, true},
		"on the patient":     {func(s *clinictest.Story, id event.ID) { correct(s, "P", id) }, true},
		"on the unit":        {func(s *clinictest.Story, id event.ID) { correct(s, "G1", id) }, true},
		"on another patient": {func(s *clinictest.Story, id event.ID) { correct(s, "Q", id) }, false},
		"on a duplicate":     {func(s *clinictest.Story, id event.ID) { correct(s, "Q", id); merge(s) }, true},
		"on a former one":    {func(s *clinictest.Story, id event.ID) { correct(s, "Q", id); correct(s, "Q", merge(s)) }, false},
		"undone":             {func(s *clinictest.Story, id event.ID) { correct(s, "P", correct(s, "P", id)) }, false},
		"undone elsewhere":   {func(s *clinictest.Story, id event.ID) { correct(s, "Q", correct(s, "P", id)) }, true},
	} {
		s := clinictest.New()
		c.then(s, s.Write(1, "G1 P", "transfusion", `{}`))
		chart, _ := clinic.Site{Read: s.Read}.Patient("P")
		rows, _ := csv.NewReader(strings.NewReader(exportOf(t, s, "csv"))).ReadAll()
		status := gjson.Get(exportOf(t, s, "fhir"), `..#(resourceType=="Procedure").status`).Str
		if got := []bool{chart.Timeline[0].Struck, rows[1][9] == "true", status == "entered-in-error"}; slices.Contains(got, !c.struck) {
			t.Errorf("%s: struck on the chart, in CSV and in FHIR: %v, want %v", name, got, c.struck)
		}
	}
}

func TestARecordOfNoPatientIsStruckAsOnItsOwnChart(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "G1", "correction", `{"target":%q}`, s.Write(1, "G1", "blood_receive", `{}`))
	s.Write(1, "G1", "correction", `{"target":%q}`, s.Write(1, "G2", "blood_receive", `{}`))
	s.Write(1, "F", "correction", `{"target":%q}`, s.Write(1, "F", "reading", `{}`))
	s.Entries[4].Entities[0].Type, s.Entries[5].Entities[0].Type = "fridge", "fridge"
	const want = `["entered-in-error","current","current","current","entered-in-error","current"]`
	if got := gjson.Get(exportOf(t, s, "fhir"), `..#(resourceType=="DocumentReference")#.status`).Raw; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestOnlyItsOwnChartEndsAnOrder(t *testing.T) {
	s := clinictest.New()
	for _, key := range []string{"Other", "Duplicate"} {
		s.Write(1, key, "drug_order", `{"stop":%q}`, s.Write(1, "P", "drug_order", `{}`))
		s.Write(1, key, "drug_dose", `{"order":%q}`, s.Write(1, "P", "drug_order", `{}`))
	}
	s.Write(1, "Duplicate P", "merge", `{"into":"P"}`)
	const want = `["active","active","stopped","completed"]`
	if got := gjson.Get(exportOf(t, s, "fhir"), `..#(resourceType=="MedicationRequest")#.status`).Raw; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAnOrderWithAnUnreadIntervalOutlastsItsFirstDose(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "drug_dose", `{"order":%q}`, s.Write(1, "P", "drug_order", `{"every_h":"q6h"}`))
	const want = `["active","q6h"]`
	if got := gjson.Get(exportOf(t, s, "fhir"), `..#(resourceType=="MedicationRequest").[status,dosageInstruction.0.timing.code.text]`).Raw; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
