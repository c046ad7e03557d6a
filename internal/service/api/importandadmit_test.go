package api

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/referral"
)

// An evacuation pack is a referral for each patient.
func TestAPatientWhoComesInAnExportAndInAReferralHasOneChart(t *testing.T) {
	t.Parallel()
	from, to := newSite(t, 3, server.Config{}), newSite(t, 3, server.Config{})
	from.write(0, line("P-1", "register", `{"name":"Amal","ward":"A","age":"30"}`))
	var made referral.Made
	check(json.Unmarshal(from.expect(request{path: v1 + "referrals", body: `{"patient":"P-1"}`}, http.StatusOK, nil).Body.Bytes(), &made))
	to.importLines(from.exportedText())
	to.await(v1+"board", fields{"patients.#": "1"})
	to.eventually(func() string {
		answer := to.do(request{path: v1 + "admissions?ward=B", body: string(made.File), header: http.Header{"Referral-Code": {made.Code}}})
		if answer.Code != http.StatusOK && answer.Code != http.StatusAccepted {
			return answer.Body.String()
		}
		return ""
	})
	board := to.expect(request{path: v1 + "board"}, http.StatusOK, nil).Body.String()
	charts, alerts := gjson.Get(board, "patients.#").Int(), gjson.Get(board, "patients.#.alerts|@flatten|#").Int()
	if charts != 1 || alerts != 0 {
		t.Errorf("she has %d charts, with %d alerts", charts, alerts)
	}
}
