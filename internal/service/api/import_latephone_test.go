package api

import (
	"strings"
	"testing"

	"lifeboat/internal/core/server"
)

// After every kit is lost, the first rescue lacks the old site's second record, and a phone that turns up later has it.
func TestALatePhonesRecordsKeepTheirOrderInANewSite(t *testing.T) {
	t.Parallel()
	triage := func(phone, seq int, category, seen string) string {
		return strings.Replace(formerLine(phone, 1, seq, "triage", `{"category":"`+category+`"}`, ""), `"seen":{}`, `"seen":{`+seen+`}`, 1)
	}
	first := formerLine(7, 1, 1, "register", `{"ward":"A"}`, "")
	late := triage(8, 2, "red", `"all":[["1.c66939bd:1","1.c66939bd:1"]]`)
	last := triage(9, 3, "green", `"all":[["1.c66939bd:1","1.c66939bd:2"]]`)
	s := newSite(t, 3, server.Config{})
	s.importLines(first, last)
	s.importLines(first, late, last)
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "3"})
	if chart := s.do(request{path: v1 + "charts/patient/P-1"}).Body.String(); !strings.Contains(chart, `"triage":{"category":"green"`) &&
		!strings.Contains(chart, "Triages disagree") {
		t.Fatalf("the earlier triage is current, with no alert: %s", chart)
	}
	export := s.do(request{path: v1 + "export"}).Body.String()
	if strings.Index(export, "red") >= strings.Index(export, "green") {
		t.Error("the earlier triage is listed last")
	}
}

func TestANewSiteKnowsWhatItsImportLacked(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.importLines(formerLine(7, 1, 1, "register", `{"ward":"A"}`, ""), formerLine(7, 1, 3, "note", `{}`, ""))
	s.await(v1+"status", fields{"events": "2", "unsafe": "0"})
	chart := s.do(request{path: v1 + "charts/patient/P-1?partial"}).Body.String()
	if strings.Contains(chart, "Nothing is missing") {
		t.Error("the old site's second record is absent, and the chart says that nothing is")
	}
}

func TestADoseIsNotKnownToBeDueWhileAnImportsGapCouldHideIt(t *testing.T) {
	t.Parallel()
	order := func(seq int, drug string) string {
		return formerLine(7, 1, seq, "drug_order", `{"drug":"`+drug+`","dose":"1 g","every_h":8}`, "")
	}
	lines := []string{formerLine(7, 1, 1, "register", `{"ward":"A"}`, ""), order(2, "cefazolin"), order(4, "paracetamol")}
	s := newSite(t, 3, server.Config{})
	s.importLines(lines...)
	due := func(drug string) string { return `patient.orders.#(drug=="` + drug + `").due_state` }
	s.expect(request{path: v1 + "charts/patient/P-1"}, 200, fields{due("cefazolin"): "unknown", due("paracetamol"): "yes"})
	s.importLines(lines[0], formerLine(8, 1, 3, "note", `{}`, ""))
	s.expect(request{path: v1 + "charts/patient/P-1"}, 200, fields{due("cefazolin"): "yes", "": "Nothing is missing"})
}
