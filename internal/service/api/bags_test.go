package api

import (
	"net/http"
	"slices"
	"testing"

	"lifeboat/internal/core/server"
)

func TestAChartSaysThatItsBloodCouldNotBeChecked(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4, server.Config{PageSize: 4, NoCustody: true})
	s.write(0, `{"type":"blood_unit","key":"WBB-1-RC","kind":"blood_receive","body":{"group":"A+","product":"red_cells"}}`)
	s.write(0, slices.Repeat([]string{line("old", "note", `{}`)}, 3)...)
	first := s.endPage()
	s.syncAll()
	s.write(1, line("P-1", "register", `{"admit":true,"blood_group":"O+"}`), line("P-2", "register", `{"admit":true}`),
		`{"type":"patient","key":"P-1","kind":"transfusion","also":[{"type":"blood_unit","key":"WBB-1-RC"}],"body":{}}`)
	s.syncAll()
	s.await(v1+"status", fields{"events": "7", "unsafe": "0"})
	s.await(v1+"charts/patient/P-1", fields{"partial": "false", "patient.alerts": "mismatch"})

	s.replaceWithout(first)
	s.awaitHeard(fields{"state": "gaps", "missing": "4"})
	s.await(v1+"charts/patient/P-1", fields{"partial": "true", "lacks": "wrong or unfit blood may not show"})
	s.expect(request{path: v1 + "charts/patient/P-1?complete"}, http.StatusServiceUnavailable, nil)
	s.await(v1+"charts/patient/P-2", fields{"partial": "false", "lacks": "Nothing is missing"})
	s.await(v1+"board?partial", fields{"patients.0.standing.may_lack": "true", "patients.1.standing.may_lack": "false"})
}
