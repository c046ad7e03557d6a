package api

import (
	"encoding/json"
	"net/http"
	"testing"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/referral"
)

func TestAReferralIsMadeShownAndTakenInOnce(t *testing.T) {
	from, to := newSite(t, 3, server.Config{}), newSite(t, 2, server.Config{})
	from.write(0, `{"type":"patient","key":"P-1","kind":"register","body":{"name":"Omar","allergies":["latex"]}}`,
		`{"type":"patient","key":"P-1","kind":"drug_order","body":{"drug":"gentamicin","every_h":8}}`)
	from.expect(request{path: v1 + "referrals", body: `{"patient":"P-2"}`}, http.StatusBadRequest, fields{"error": "no patient has wristband P-2"})
	answer := from.expect(request{path: v1 + "referrals", body: `{"patient":"p1","reason":"burns"}`}, http.StatusOK, fields{"text": ": burns. Signed by"})
	var made referral.Made
	check(json.Unmarshal(answer.Body.Bytes(), &made))

	admit := func(query, code string) request {
		return request{path: v1 + "admissions" + query, body: string(made.File), header: http.Header{"Referral-Code": {code}}}
	}
	to.expect(admit("", "1234"), http.StatusBadRequest, fields{"error": "not this file's code"})
	to.expect(admit("?dry_run", made.Code), http.StatusOK, fields{"patient": "P-1", "offers.0": "gentamicin every 8 h"})
	to.expect(request{path: v1 + "charts/patient/P-1"}, http.StatusNotFound, nil)
	to.expect(admit("?ward=B", made.Code), http.StatusAccepted, fields{"new": "4", "unsafe": "5"})
	to.expect(admit("?ward=C", made.Code), http.StatusAccepted, fields{"new": "0", "unsafe": "5"})
	to.expect(request{path: v1 + "charts/patient/P-1"}, http.StatusOK,
		fields{"records": "5", "patient.place.ward": "B", "patient.allergies.#.substance": `["latex"]`, "patient.orders.#": "0"})
}

func TestARebuildingServerDoesNotDenyAPatientWhoIsToBeReferred(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{"name":"Amal"}`))
	s.stop()
	for _, p := range s.phones {
		p.Close()
	}
	s.replace()
	s.expect(request{path: v1 + "referrals", body: `{"patient":"P-1"}`}, 503, fields{"error": "still lacks records"})
}
