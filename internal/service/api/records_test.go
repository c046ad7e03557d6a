package api

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
)

func TestAQuestionAboutADrugWantsEachOfItsWords(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "drug_dose", `{"drug":"Magnesium sulphate"}`), line("P-2", "drug_dose", `{"drug":"Magnesium hydroxide"}`),
		line("P-3", "drug_dose", `{"drug":"Morphine"}`), line("P-4", "drug_dose", `{"drug":"ceftriaxone"}`))
	for drug, want := range map[string]string{"magnesium sulfate": `["P-1"]`, "magnesium": `["P-1","P-2"]`, "morp": `["P-3"]`, "xone": `["P-4"]`} {
		s.gives("/records?drug="+url.QueryEscape(drug), "records.#.patient", want)
	}
}

func TestAQuestionAboutACarerHasTheirBloodRecords(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	onUnit := func(key, kind, body string) string {
		return fmt.Sprintf(`{"type":"blood_unit","key":%q,"kind":%q,"body":%s}`, key, kind, body)
	}
	const unit = "G123498654321-E0336V00"
	s.write(0, onUnit(unit, "blood_receive", `{"by":"Amina","at":"2026-03-01"}`), onUnit(unit, "blood_return", `{"by":"Li","at":"2026-03-02"}`),
		`{"type":"blood_unit","key":"`+unit+`","also":[{"type":"patient","key":"P-1"}],"kind":"transfusion","body":{"by":"Amina"}}`)
	s.gives("/records?carer=amina", "records.#.kind", `["blood_receive","transfusion"]`)
	s.write(0, onUnit("G123498654321", "blood_handover", `{"by":"Amina","at":"2026-03-03"}`))
	s.gives("/records?carer=amina", "records.#.kind", `["blood_receive","blood_handover","transfusion"]`)
	s.gives("/records?from=2026-03-02&to=2026-03-02", "records.#.unit", `["`+unit+`"]`)
}

func TestAMergeBetweenTheFirstPartOfAnAnswerAndTheNextLosesNothing(t *testing.T) {
	t.Parallel()
	const patients, doses = 70, 90
	s := newSite(t, 3, server.Config{})
	var lines []string
	for i := range patients * doses {
		lines = append(lines, line(fmt.Sprintf("P-%02d", i%patients), "drug_dose", `{"drug":"morphine"}`))
	}
	s.write(0, lines...)
	s.await(prefix+"/records?drug=none", nil)
	found := int64(0)
	for next, parts := "", 0; parts == 0 || next != ""; parts++ {
		part := s.expect(request{path: prefix + "/records?drug=morphine&after=" + url.QueryEscape(next)}, http.StatusOK, nil).Body.String()
		found += gjson.Get(part, "records.#").Int()
		next = gjson.Get(part, "next").Str
		if parts == 0 {
			s.write(0, `{"type":"patient","key":"P-69","also":[{"type":"patient","key":"P-00"}],"kind":"merge","body":{"into":"P-00"}}`)
			s.await(prefix+"/records?drug=none", nil) // so that the next part has a new reading
		}
	}
	if found != patients*doses {
		t.Errorf("the parts had %d records, of %d", found, patients*doses)
	}
}

func TestAQuestionAboutADayHasTheOperationsThatBeganOnIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "surgery", `{"procedure":"Laparotomy","start":"2026-02-02T21:00:00Z","end":"2026-02-02T23:30:00Z"}`))
	s.gives("/records?from=2026-02-02&to=2026-02-02", "records.#.[patient,at]", `[["P-1",1770066000000]]`)
	s.gives("/records?from=2026-02-03", "records.#.patient", `[]`)
}
