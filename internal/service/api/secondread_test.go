package api

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestAChartIsJudgedByTheReadThatGaveItsRecords(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{}`))
	patient := event.Entity{Type: "patient", Key: "P-1"}
	for _, abridged := range []bool{false, true} {
		c := chart{Entity: patient, room: s.api.lanes.newChartRoom(), again: map[event.Entity]func(event.Thinner) error{}}
		read := reading{}
		chain := s.api.chainReader(t.Context(), &c, read, abridged)
		keepAll := func(entries []event.Entry) []event.Entry { return entries }
		shown := must(chain(patient, keepAll))
		first := read[patient]
		s.write(0, line("P-1", "allergy", `{"substance":"latex"}`))
		again := must(chain(patient, keepAll)) // as a fold may
		if last := read[patient]; len(again) != len(shown) || last.Fingerprint != first.Fingerprint || !last.Standing.AsOf.Equal(first.Standing.AsOf) {
			t.Errorf("it shows %d records as of %v, and is judged by %d as of %v", len(shown), first.Standing.AsOf, len(again), last.Standing.AsOf)
		}
		c.room.release()
	}
}

func TestAChartOfSeveralChainsSpeaksAsOfItsEarliestRead(t *testing.T) {
	own, other := event.Entity{Type: "Patient", Key: "P-1"}, event.Entity{Type: "patient", Key: "P-1"}
	early := server.Standing{State: server.CaughtUp, AsOf: time.Unix(10, 0), Unheard: []string{"amal"}, Except: []string{"bea"}, Stale: true}
	read := reading{other: {Standing: early}, own: {Standing: server.Standing{State: server.Whole, AsOf: time.Unix(11, 0)}}}
	if st, _ := read.standing(own); fmt.Sprint(st) != fmt.Sprint(early) {
		t.Errorf("got %+v", st)
	}
}

func TestALongChartThatSharesAUnitIsStillCountedAndSummedUp(t *testing.T) {
	t.Parallel()
	s := siteOfSmallRooms(t)
	for _, key := range []string{"P-1", "P-2"} {
		s.write(0, slices.Repeat([]string{line(key, "note", photo(5_000))}, 300)...)
		s.write(0, slices.Repeat([]string{line(key, "drug_dose", photo(12_000))}, 10)...)
		s.write(0, fmt.Sprintf(`{"type":"patient","key":%q,"also":[{"type":"blood_unit","key":"U-1"}],"kind":"transfusion","body":{}}`, key))
	}
	s.await(v1+"status", fields{"state": "whole"})
	for _, chart := range []string{"P-1", "P-1?last=5", "P-2", "P-2?last=5"} {
		s.expect(request{path: v1 + "charts/patient/" + chart}, http.StatusOK, fields{"records": "311", "partial": "false", "patient.alerts": "more than one patient"})
	}
}
