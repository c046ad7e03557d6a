package api

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
)

func unitLine(key, kind, body string) string {
	return fmt.Sprintf(`{"type":"blood_unit","key":%q,"kind":%q,"body":%s}`, key, kind, body)
}

func TestTheStockHasOnlyBloodThatCanBeGiven(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	ago := func(hours int) int64 { return time.Now().Add(-time.Duration(hours) * time.Hour).UnixMilli() }
	at := func(hours int) string { return fmt.Sprintf(`{"at":%d}`, ago(hours)) }
	for key, expired := range map[string]int{"U1": -99, "U2": 2, "U3": -99, "U4": -99, "U5": -99} {
		s.write(0, unitLine(key, "blood_receive", fmt.Sprintf(`{"group":"O-","product":"red_cells","at":%d,"expires":%d}`, ago(50), ago(expired))))
	}
	s.write(0, unitLine("U3", "blood_handover", at(8)), unitLine("U3", "blood_return", at(1)),
		unitLine("U4", "blood_handover", at(5)), unitLine("U5", "blood_handover", at(1)))
	s.gives("/blood", "units.#", "5")
	s.gives("/blood?in_stock", "units.#.key", `["U1","U5"]`)
	s.gives("/blood?in_stock&donation=U2", "units.#", "0")
}

func TestASitesOwnNumberFindsEveryoneWhoWasGivenItsBags(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	for i, label := range []string{"WBB-015-RC", "WBB-015-PL", "wbb 015", "WBB-0150-RC", "WBB-016-RC"} {
		s.write(0, fmt.Sprintf(`{"type":"patient","key":"P-%d","kind":"transfusion","also":[{"type":"blood_unit","key":%q}],"body":{}}`, i, label))
	}
	for _, asked := range []string{"WBB-015", "wbb015", "WBB-015-PL"} {
		s.gives("/records?donation="+asked, "records.#.patient", `["P-0","P-1","P-2"]`)
		s.gives("/blood?donation="+asked, "units.#", "3")
	}
}

func TestAMergedPatientIsFoundByEitherName(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{"name":"Amal Haddad","admit":true}`), line("U-1", "register", `{"name":"Amal Khoury","admit":true}`), mergeU1)
	for _, name := range []string{"Amal", "Haddad", "Khoury"} {
		s.gives("/patients?name="+name, "patients.#.key", `["P-1"]`)
	}
}

func TestADoseThatIsDatedAheadIsFoundAtTheChartsTime(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "drug_dose", fmt.Sprintf(`{"drug":"morphine","at":%d}`, time.Now().Add(24*time.Hour).UnixMilli())))
	charted := s.got("/charts/patient/P-1").Get("patient.doses.#.at").Raw
	s.gives("/records?drug=morphine&to="+time.Now().Add(time.Hour).UTC().Format(time.RFC3339), "records.#.at", charted)
}

func TestADiagnosisCountsOnceForAStayAndAProcedureOnceForAnOperation(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	check(s.api.do(t.Context(), func(srv *server.Server) { check(srv.Set(roster.SettingZone, "UTC")) }))
	const ticks = `"report_items":["5","31"]}`
	s.write(0,
		line("P-1", "register", `{"at":"2026-03-02T01:00:00Z","admit":true,"sex":"male","age":"30",`+ticks),
		line("P-1", "surgery", `{"at":"2026-03-02T02:00:00Z",`+ticks), line("P-1", "surgery", `{"at":"2026-03-02T05:00:00Z",`+ticks),
		line("P-1", "discharge", `{"at":"2026-03-02T09:00:00Z","outcome":"transferred",`+ticks),
		line("P-1", "register", `{"at":"2026-03-02T20:00:00Z","admit":true,"stay":"new","report_items":["5"]}`),
		line("P-1", "discharge", `{"at":"2026-03-03T09:00:00Z","outcome":"home","report_items":["5"]}`))
	s.gives("/report?day=2026-03-02", `[rows.#(code=="5").total,rows.#(code=="31").total]`, "[2,2]")
	s.gives("/report?day=2026-03-03", `rows.#(code=="5").total`, "0")
}
