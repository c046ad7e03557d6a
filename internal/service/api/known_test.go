package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/service/rescue"
)

func TestExpiredBloodIsNotPlainlyInStock(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, `{"type":"blood_unit","key":"WBB-1-RC","kind":"blood_receive",`+
		`"body":{"group":"O-","product":"red_cells","at":"2020-01-01T00:00:00Z","expires":"2020-02-01T00:00:00Z"}}`)
	s.gives("/blood", "units.#", "1")
	bag := s.got("/blood?in_stock").Get("units.0")
	knownbug.Expect(t, "Z1", !bag.Exists() || bag.Get("alerts.0").Exists() || bag.Get("cautions.0").Exists(), "the stock has %s", bag.Raw)
}

// importFrom imports another site's export, with no leave to join patients.
func (s *site) importFrom(other *site) error {
	file := other.expect(request{path: v1 + "export"}, http.StatusOK, nil).Body.String()
	_, err := rescue.Import(s.t.Context(), s.api.host, must(rescue.SurveyOf(strings.NewReader(file))), strings.NewReader(file), time.Minute)
	return err
}

func TestAnImportDoesNotJoinTwoSitesBagsOfOneLabel(t *testing.T) {
	t.Parallel()
	const receipt = `{"type":"blood_unit","key":"WBB-1-RC","kind":"blood_receive","body":{"group":%q,"product":"red_cells"}}`
	there, here := newSite(t, 3, server.Config{}), newSite(t, 3, server.Config{})
	there.write(0, fmt.Sprintf(receipt, "O-"), line("A-1", "register", `{"admit":true,"blood_group":"O+"}`),
		`{"type":"patient","key":"A-1","kind":"transfusion","also":[{"type":"blood_unit","key":"WBB-1-RC"}],"body":{}}`)
	here.write(0, fmt.Sprintf(receipt, "A+"))
	here.gives("/blood?in_stock", "units.#", "1")
	refusal := here.importFrom(there)
	knownbug.Expect(t, "Z2", refusal != nil || here.got("/blood?in_stock").Get("units.0").Exists(), "this site's own bag has left the stock")
}

func TestAnImportRefusesAWristbandThatBothSitesListedAlike(t *testing.T) {
	t.Parallel()
	there, here := newSite(t, 3, server.Config{}), newSite(t, 3, server.Config{})
	for _, s := range []*site{there, here} {
		s.do(request{path: lists, body: "Wristband,Ward\nT-1,Triage\n"})
		s.await(v1+"charts/patient/T-1", fields{"patient.place.ward": "Triage"})
	}
	there.write(0, line("T-1", "register", `{"name":"Omar","blood_group":"A+"}`))
	here.write(0, line("T-1", "register", `{"alias":"Unknown girl"}`))
	refusal := here.importFrom(there)
	knownbug.Expect(t, "Z3", refusal != nil, "two people have one chart: %s", here.got("/charts/patient/T-1?partial").Get("patient.[name,alias,blood_group]").Raw)
}

func TestAMergedPatientIsFoundByEitherName(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{"name":"Amal Haddad","admit":true}`), line("U-1", "register", `{"name":"Amal Khoury","admit":true}`), mergeU1)
	s.gives("/patients?name=Amal", "patients.#", "1")
	finds := func(name string) bool { return s.got("/patients?name=" + name).Get("patients.0").Exists() }
	knownbug.Expect(t, "Z6", finds("Haddad") && finds("Khoury"), "one of her two names finds nobody")
}

func TestADiagnosisAtArrivalAndAtDischargeCountsOnce(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	check(s.api.do(t.Context(), func(srv *server.Server) { check(srv.Set(roster.SettingZone, "Africa/Nairobi")) }))
	s.write(0,
		line("P-1", "register", `{"at":"2026-03-02T12:00:00Z","admit":true,"sex":"male","age":"30","report_items":["5"]}`),
		line("P-1", "discharge", `{"at":"2026-03-02T15:00:00Z","outcome":"transferred","report_items":["5"]}`))
	total := s.got("/report?day=2026-03-02").Get(`rows.#(code=="5").total`).Int()
	knownbug.Expect(t, "Z8", total == 1, "one stay's diagnosis counts %d times", total)
}
