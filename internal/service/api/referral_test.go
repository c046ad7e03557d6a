package api

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/bound"
	"lifeboat/internal/service/control"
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

func TestAChartWithPartOfAReferralGivesNoAllClear(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{"name":"Omar","admit":true,"referred_record":"0a:1/arrival@7"}`))
	chart := request{path: v1 + "charts/patient/P-1"}
	s.expect(chart, http.StatusOK, fields{"partial": "true", "lacks": "only part of a referral", "patient.alerts.#.kind": `["cut_referral"]`})
	s.expect(request{path: v1 + "board"}, http.StatusOK, fields{"patients.0.alerts.#.kind": `["cut_referral"]`})
	s.write(0, line("P-1", "referral_received", `{"complete":true,"referred_record":"0a:1/arrival/7"}`))
	s.expect(chart, http.StatusOK, fields{"partial": "false", "patient.alerts.#": "0"})
}

func TestAChartRepeatsThatItsReferralWasSentIncomplete(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{"name":"Omar","admit":true}`), line("P-1", "referral_received", `{"complete":false,"lacks":["records"]}`))
	s.await(v1+"charts/patient/P-1", fields{"lacks": "the referral may be incomplete"})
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

// admission is the request that takes in a patient's referral.
func (s *site) admission(key string) request {
	var made referral.Made
	check(json.Unmarshal(s.expect(request{path: v1 + "referrals", body: `{"patient":"` + key + `"}`}, http.StatusOK, nil).Body.Bytes(), &made))
	return request{path: v1 + "admissions?dry_run", body: string(made.File), header: http.Header{"Referral-Code": {made.Code}}}
}

func TestAWristbandThatMayBeInAGapIsNotTakenForUnused(t *testing.T) {
	t.Parallel()
	from, to := newSite(t, 3, server.Config{}), newSite(t, 3, server.Config{NoCustody: true, SyncPeriod: time.Hour})
	from.write(0, line("P-1", "register", `{"alias":"Unknown man"}`))
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g"} {
		to.enrol(name)
	}
	to.await(v1+"status", fields{"state": "whole"})
	for _, p := range to.phones[3:] {
		p.SetAwake(false)
	}
	to.write(0, line("P-1", "register", `{"name":"Hassan"}`))
	to.stop()
	for _, p := range to.phones[:3] {
		p.Close()
	}
	to.replace()
	for _, p := range to.phones[3:] {
		p.SetAwake(true)
	}
	admit := from.admission("P-1")
	to.eventually(func() string {
		if answer := to.do(admit); answer.Code != http.StatusOK {
			return answer.Body.String()
		}
		return ""
	})
	to.expect(admit, http.StatusOK, fields{"patient": "P-1-R", "notice": "P-1-R"})
}

func TestAReferralIsIncompleteWhileOneOfItsRecordsAwaitsReview(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{"name":"Amal"}`), line("P-2", "register", `{"name":"Ben"}`))
	check(s.host.Do(t.Context(), func(srv *server.Server) {
		check(srv.ImportUndecided(event.Event{
			ID: event.ID{Phone: 9, Boot: 1, Counter: 1}, Time: 1, Kind: "allergy", Body: []byte(`{"substance":"penicillin"}`),
			Entities: []event.Entity{{Type: "patient", Key: "p1"}},
		}, event.Position{}))
	}))
	s.await(v1+"charts/patient/P-2", fields{"standing.state": "whole"})
	s.expect(request{path: v1 + "referrals", body: `{"patient":"P-1"}`}, http.StatusOK, fields{"complete": "false"})
	s.expect(request{path: v1 + "referrals", body: `{"patient":"P-2"}`}, http.StatusOK, fields{"complete": "true"})
}

func TestReferringALongChartWaitsForMemory(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{"name":"Amal"}`), line("P-2", "register", `{"name":"Ben"}`))
	s.write(0, slices.Repeat([]string{line("P-1", "note", `{"text":"`+strings.Repeat("a", 200<<10)+`"}`)}, 40)...)
	others := bound.Bulk.Claim()
	check(others.Raise(t.Context(), math.MaxInt64))
	defer others.Release()
	if _, err := control.Refer(t.Context(), s.host, control.ReferRequest{Patient: "P-2"}); err != nil {
		t.Errorf("a short chart: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := control.Refer(ctx, s.host, control.ReferRequest{Patient: "P-1"}); err == nil {
		t.Error("a long one was read with no room for it")
	}
}
