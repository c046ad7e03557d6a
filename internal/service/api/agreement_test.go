package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
)

func (s *site) got(path string) gjson.Result {
	s.t.Helper()
	s.await(prefix+path, nil)
	return gjson.Parse(s.do(request{path: prefix + path}).Body.String())
}

// allRecords joins the parts of an answer. A busy server divides even a short one, to keep its caller from waiting.
func (s *site) allRecords(question string) gjson.Result {
	var records []string
	for next, more := "", true; more; more = next != "" {
		part := s.got("/records?" + question + "&after=" + next)
		for _, r := range part.Get("records").Array() {
			records = append(records, r.Raw)
		}
		next = part.Get("next").Str
	}
	return gjson.Parse("[" + strings.Join(records, ",") + "]")
}

// The lists are read between the writes, so that what they remember must follow each change.
func TestTheBoardAndRecordsAgreeWithEachFullChart(t *testing.T) {
	s := newSite(t, 3, server.Config{Care: cases.Care()})
	var wards []*clinictest.Ward
	for seed := range uint64(30) {
		wards = append(wards, clinictest.NewWard(seed))
	}
	write := func(keys, kind, body string) event.ID {
		w := event.Write{Kind: kind, Body: json.RawMessage(body)}
		for key := range strings.FieldsSeq(keys) {
			w.Entities = append(w.Entities, clinictest.Entity(key))
		}
		return must(s.phones[0].Write(w))
	}
	for round := 0; round < 4 && !t.Failed(); round++ {
		for _, ward := range wards {
			for range 7 {
				ward.Step(time.Now(), write)
			}
		}
		s.write(0)
		board, records := s.got("/board").Get("patients"), s.allRecords("drug=morphine")
		listed := map[string]bool{}
		for _, r := range s.allRecords("from=2000-01-01").Array() {
			line := r.Get("id").Str + " of " + r.Get("patient").Str
			if listed[line] {
				t.Errorf("round %d: records has %s twice", round, line)
			}
			listed[line] = true
		}
		for _, ward := range wards {
			for _, key := range ward.Keys {
				s.agreeWithChart(fmt.Sprint("round ", round, ", ", key), key, board, records)
			}
		}
	}
}

func (s *site) agreeWithChart(what, key string, board, records gjson.Result) {
	chart := gjson.Parse(s.do(request{path: prefix + "/charts/patient/" + key}).Body.String())
	p := chart.Get("patient")
	if merged := p.Get("merged_into"); merged.Exists() {
		s.agreeWithChart(what, merged.Str, board, records)
		return
	}
	row := board.Get(fmt.Sprintf(`#(key==%q)`, key))
	shared := p.Get(`alerts.#(kind=="identity")`).Exists()
	if present := p.Get("records").Int() > 0 && !p.Get("withdrawn").Bool() && (shared || p.Get("to_sort").Exists() || !p.Get("discharged").Exists()); row.Exists() != present {
		s.t.Errorf("%s: the board has %s, and the chart %s", what, row, p)
	}
	for _, field := range []string{"name", "complaint", "blood_group", "triage", "place", "stays", "to_sort", "allergies", "due", `alerts.#(kind!="unit")#.id`} {
		if row.Exists() && row.Get(field).Raw != p.Get(field).Raw {
			s.t.Errorf("%s: %s is %s on the board, and %s on the chart", what, field, row.Get(field), p.Get(field))
		}
	}
	found := records.Get(fmt.Sprintf(`#(patient==%q)#.id`, key)).Array()
	for _, r := range chart.Get("timeline").Array() {
		drug := r.Get("body.drug").Str
		listed := slices.ContainsFunc(found, func(id gjson.Result) bool { return id.Str == r.Get("id").Str })
		if drug != "" && listed != (drug != "amoxicillin" && !r.Get("struck").Bool()) {
			s.t.Errorf("%s: records lists it: %v, and the chart has %s", what, listed, r)
		}
	}
}

func TestTheSitesOwnDrugClassesRaiseAllergiesOnTheBoard(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "allergy", `{"substance":"quinine"}`), line("U-1", "drug_order", `{"drug":"chloroquine"}`), mergeU1)
	s.gives("/board", "patients.0.alerts.#.kind", `[]`)
	check(s.api.do(t.Context(), func(srv *server.Server) {
		check(srv.Set(roster.SettingDrugClasses, "antimalarials: quinine, chloroquine"))
	}))
	s.expect(request{path: prefix + "/board"}, http.StatusOK, fields{"patients.0.alerts.0.kind": "allergy"})
}
