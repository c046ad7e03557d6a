package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
)

func TestAPatientWhomTheServerRefersIsListedUntilDischarged(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	const arrival = `{"admit":true,"age":50,"sex":"male","ward":"A"}`
	s.write(0, line("P-1", "register", arrival), line("P-2", "register", arrival), line("P-2", "referral", `{"to":"City"}`))
	s.eventually(func() string {
		answer := s.do(request{path: v1 + "referrals", body: `{"patient":"P-1"}`})
		report := s.do(request{path: v1 + "report"}).Body.String()
		listed := gjson.Get(report, `uncounted.#(label%"Referred*").patients.#.key`).Raw
		if answer.Code != http.StatusOK || !strings.Contains(listed, "P-1") || !strings.Contains(listed, "P-2") {
			return fmt.Sprintf("the referral gives %d, and of P-1 and P-2 the report lists %s", answer.Code, listed)
		}
		return ""
	})
	s.expect(request{path: v1 + "referrals", body: `{"patient":"P-1"}`}, http.StatusOK, nil)
	s.await(v1+"charts/patient/P-1", fields{`timeline.#(kind=="referral")#|#`: "1"})
}
