package api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
)

// previewed says how a list's first row would be taken.
func (s *site) previewed(text, query string) (row, question gjson.Result) {
	read := gjson.Parse(s.do(request{path: lists + "?dry_run" + query, body: text}).Body.String())
	return read.Get("patients.0"), read.Get("questions.0")
}

func TestAListAsksAboutARowThatMayBeAPatientWhoIsHere(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	const headings = "Wristband,Name,Age,Born,Ward,Bed\n"
	s.listRows(headings + "001001,Maya Gurung,21,,A,1\n7,Sita Rai,,1990-03-14,A,\nP-03,Hari Thapa,58,,B,\n")
	s.write(0, line("7", "note", `{}`), line("P-03", "discharge", `{"outcome":"home"}`))
	for rows, asked := range map[string]bool{
		"1001,Maya Gurung,21,,A,1": true, "1001,,,,C,": true, "007,Sita Rai,,,C,": true, "P-3,Hari Thapa,,,B,": true,
		"001010,Maya Gurnug,21,,A,01": true, "001010,Gurung Maya,21 years,,A,": true, "8,Sita Rai,,1990-03-14,C,": true,
		"1001,Omar Said,40,,A,2": false, "9,Omar Said,21,,A,1": false, "9,Maya Gurung,60,,A,2": false, "9,Hari Thapa,58,,B,": false,
		"1001,Maya Gurung,21,,A,2\n001001,Maya Gurung,21,,A,1": false,
	} {
		row, question := s.previewed(headings+rows, "")
		if question.Exists() != asked || (row.Get("state").Str == "new") == asked {
			t.Errorf("%q gives %s, and the question %s", rows, row.Raw, question.Raw)
		}
		for answer, want := range map[string]string{"same-patient": "refused", "another-patient": "new"} {
			if row, _ := s.previewed(headings+rows, "&answer="+question.Get("id").Str+"%3D"+answer); asked && row.Get("state").Str != want {
				t.Errorf("%q as %s gives %s", rows, answer, row.Raw)
			}
		}
	}
}

func TestARowThatDropsAnAllergyOrMendsAnAccentIsNotHereAlready(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	const list = "Wristband,Name,Age,Allergies\nT-1,Zoe Pérez,40,penicillin; latex\n"
	s.listRows(list)
	s.write(0, line("T-1", "allergy", `{"substance":"egg"}`))
	for change, want := range map[[2]string]string{
		{"penicillin; ", ""}: "refused", {"penicillin; latex", ""}: "refused", {"Zoe", "Zoé"}: "refused", {"Pérez", "Perez"}: "refused",
		{"Zoe Pérez", "ZOE PE\u0301REZ"}: "known", {"penicillin; latex", "Latex; penicillin"}: "known", {"40", "40 years"}: "known",
		{",Allergies\nT-1,Zoe Pérez,40,penicillin; latex", "\nT-1,Zoe Pérez,40"}: "known",
	} {
		if row, _ := s.previewed(strings.Replace(list, change[0], change[1], 1), ""); row.Get("state").Str != want {
			t.Errorf("with %q for %q, the row is %s", change[1], change[0], row.Raw)
		}
	}
}

func TestATableOfDrugsDropsMaximumsOnlyIfThatIsMeant(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	set := func(query, table string) (code int, said string) {
		answer := s.do(request{path: v1 + "drugs" + query, body: `{"table":"` + table + `"}`})
		return answer.Code, answer.Body.String()
	}
	for _, table := range []string{`morphine | 10 mg | 60 mg/day\nketamine | 200 mg`, `morphine | 15 mg | 60 mg/day\nketamine | 100 mg`} {
		if code, said := set("", table); code/100 != 2 {
			t.Fatalf("%s gets %d %s", table, code, said)
		}
	}
	if code, said := set("", "morphine | 15 mg"); code != http.StatusPreconditionRequired || !strings.Contains(said, "drops 2 of") {
		t.Errorf("it gets %d %s", code, said)
	}
	s.expect(request{path: v1 + "drugs"}, http.StatusOK, fields{"table": "ketamine"})
	if code, said := set("?drop_maximums", "morphine | 15 mg"); code/100 != 2 {
		t.Errorf("when it is meant, it gets %d %s", code, said)
	}
}
