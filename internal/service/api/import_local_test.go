package api

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/rescue"
)

func (s *site) exportedText() string {
	return s.expect(request{path: v1 + "export"}, http.StatusOK, nil).Body.String()
}

// refusalOf imports another site's export, with no leave to join patients. It gives why that was refused, if it was.
func (s *site) refusalOf(file string) string {
	if _, err := rescue.Import(s.t.Context(), s.api.host, must(rescue.SurveyOf(strings.NewReader(file))), strings.NewReader(file), time.Minute); err != nil {
		return err.Error()
	}
	return ""
}

func TestAnImportDoesNotJoinTwoSitesBagsOfOneLabel(t *testing.T) {
	t.Parallel()
	const receipt = `{"type":"blood_unit","key":%q,"kind":"blood_receive","body":{"group":%q,"product":"red_cells"}}`
	const sentOver = "G123498654321-E0336V00"
	there, here := newSite(t, 3, server.Config{}), newSite(t, 3, server.Config{})
	there.write(0, fmt.Sprintf(receipt, "WBB-1-RC", "O-"), fmt.Sprintf(receipt, sentOver, "B+"), line("A-1", "register", `{"admit":true,"blood_group":"O+"}`),
		`{"type":"patient","key":"A-1","kind":"transfusion","also":[{"type":"blood_unit","key":"WBB-1-RC"}],"body":{}}`)
	here.write(0, fmt.Sprintf(receipt, "wbb1-rc", "A+"), fmt.Sprintf(receipt, sentOver, "B+"))
	file := there.exportedText()
	if why := here.refusalOf(file); !strings.Contains(why, `"WBB-1-RC"`) || strings.Contains(why, sentOver) {
		t.Fatalf("the refusal is %q", why)
	}
	for range 2 {
		if why := here.refusalOf(strings.ReplaceAll(file, "WBB-1-RC", "A-WBB-1-RC")); why != "" {
			t.Fatal(why)
		}
	}
	here.gives("/blood?in_stock", "units.#.key", `["`+sentOver+`","wbb1-rc"]`)
}

func TestAnImportKeepsApartAWristbandThatBothSitesListedAlike(t *testing.T) {
	t.Parallel()
	there, here := newSite(t, 3, server.Config{}), newSite(t, 3, server.Config{})
	for _, s := range []*site{there, here} {
		s.expect(request{path: lists, body: "Wristband,Ward,Triage\nT-1,Gate,red\n"}, 200, nil)
		s.await(v1+"charts/patient/T-1", fields{"patient.triage.category": "red"})
	}
	there.expect(request{path: lists, body: "Wristband,Ward\nT-2,Gate\n"}, 200, nil)
	there.await(v1+"charts/patient/T-2", fields{"patient.place.ward": "Gate"})
	there.write(0, line("T-1", "register", `{"name":"Omar","blood_group":"A+"}`))
	here.write(0, line("T-1", "register", `{"alias":"Unknown girl"}`))
	file := there.exportedText()
	if why := here.refusalOf(file); !strings.Contains(why, `"T-1"`) {
		t.Fatalf("the refusal is %q", why)
	}

	file = strings.ReplaceAll(file, `"T-1"`, `"A-T-1"`)
	ids := regexp.MustCompile(`"[^"]+"`).FindAllString(here.refusalOf(file), -1)
	if len(ids) != 2 {
		t.Fatalf("the row's two records would be passed over, and the refusal names %v", ids)
	}
	for _, id := range ids {
		last := len(id) - len(`0"`)
		file = strings.ReplaceAll(file, id, id[:last]+string(id[last]^1)+`"`)
	}
	for range 2 {
		if why := here.refusalOf(file); why != "" {
			t.Fatal(why)
		}
	}
	here.await(v1+"charts/patient/A-T-1", fields{"patient.name": "Omar", "patient.place.ward": "Gate", "patient.triage.category": "red"})
	here.await(v1+"charts/patient/T-1", fields{"patient.name": "", "patient.alias": "Unknown girl"})
}
