package api

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
)

func (s *site) listRows(text string) gjson.Result {
	return gjson.Parse(s.do(request{path: lists, body: text}).Body.String())
}

func TestAMendedRowIsNeverSaidToBeHereAlready(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	check(s.api.do(t.Context(), func(srv *server.Server) { check(srv.Set(roster.SettingZone, "Africa/Nairobi")) }))
	const list = "Wristband,Alias,Ward,Bed,Triage,Complaint,Admitted,Pregnant,Allergies,Notes,Village\n" +
		"T-1,Mango,North,12,green,left leg,2026-03-01 14:00,no,,no fever,Kaya\n"
	s.listRows(list)
	s.write(0, line("T-1", "move", `{"ward":"ICU","bed":"1"}`), line("T-1", "triage", `{"category":"yellow"}`))
	export := s.do(request{path: v1 + "export?format=patients"}).Body.String()
	for _, same := range []string{list, strings.Replace(list, "North,12,green", "icu,01,yellow", 1), strings.Replace(list, "Kaya", "", 1), export} {
		if row := s.listRows(same).Get("patients.0"); row.Get("state").Str != "known" {
			t.Errorf("%q gives %s", same, row.Raw)
		}
	}
	for was, now := range map[string]string{
		"Mango": "Lotus", "North": "South", ",12,": ",21,", "green": "red", "left leg": "leg", "03-01": "03-02", "14:00": "04:00",
		",no,": ",yes,", ",,": ",NKDA,", "no fever": "fever", "Kaya": "Dori",
	} {
		if row := s.listRows(strings.Replace(list, was, now, 1)).Get("patients.0"); !strings.Contains(row.Get("problem").Str, "does not have") {
			t.Errorf("with %q for %q, the row is %s", now, was, row.Raw)
		}
	}
}

func TestAListAsksAboutADeathInAnyColumnAndAboutAWordForAnAge(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	for i, c := range []struct {
		heading, cell string
		asked         bool
	}{
		{"Notes", "Died 3 March at night", true}, {"Remarques", "décédée hier", true}, {"Ward", "Morgue", true}, {"Name", "Ada (deceased)", true},
		{"Diagnosis", "GSW - DOA", true}, {"Notes", "توفي أمس", true}, {"Notes", "Помер учора", true}, {"Notes", "discharged on Monday", true},
		{"Notes", "dead tissue removed", false}, {"Notes", "to be discharged", false}, {"Name", "Mortimer Ripley", false},
		{"Name", "Doa Khalil", false}, {"Name", "Doa Khalil (died)", true}, {"Name", "DOA unknown man", true}, {"Notes", "Doa", true},
		{"Age", "abc", true}, {"Age", "adult", false}, {"Age", "Child", false}, {"Age", "unknown", false},
	} {
		read := s.listRows("Wristband," + c.heading + "\nT-1" + string(rune('A'+i)) + "," + c.cell + "\n")
		if read.Get("questions.0").Exists() != c.asked || (read.Get("patients.0.state").Str == "refused") != c.asked {
			t.Errorf("%q under %s gives %s", c.cell, c.heading, read.Raw)
		}
	}
}

func TestADiagnosisIsNotTakenForATotal(t *testing.T) {
	t.Parallel()
	read := newSite(t, 3, server.Config{}).listRows("Diagnosis,Wristband\nSub-total amputation,T-1\nTotal colectomy,T-2\nSub-total amputations,2\n")
	if refused := read.Get(`patients.#(state=="refused")#.line`).Raw; refused != "[4]" {
		t.Error(read.Raw)
	}
}

func TestARowWhoseNumberHasChangedIsStillKnown(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.listRows("No.,Wristband,Name\n1,T-1,Ada\n")
	if row := s.listRows("No.,Wristband,Name\n1,T-2,Bo\n2,T-1,Ada\n").Get("patients.1"); row.Get("state").Str != "known" {
		t.Error(row.Raw)
	}
}
