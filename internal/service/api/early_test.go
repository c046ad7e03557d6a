package api

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/server"
)

// syncAll returns once every phone has synced, and has the directory. That is made after a sync, and arrives before the end of the next.
func (s *site) syncAll() {
	s.syncEach()
	s.eventually(func() (waiting string) {
		check(s.host.Do(s.t.Context(), func(core *server.Server) {
			if core.Publishing() {
				waiting = "the directory is being made"
			}
		}))
		return waiting
	})
	s.syncEach()
}

func (s *site) syncEach() {
	for _, p := range s.phones {
		before := p.Status().AsOf
		s.eventually(func() string {
			if st := p.Status(); st.AsOf > before && !st.Syncing {
				return ""
			}
			p.SyncNow()
			return "a phone has not synced"
		})
	}
}

func TestAChartInUseIsGivenWithoutItsOldRecordsAndSaysSo(t *testing.T) {
	s := newSite(t, 0, server.Config{PageSize: 4, NoCustody: true, Care: clinic.Care{}, Recent: time.Second})
	s.maxAge = time.Second
	for i := range 3 {
		s.enrol(fmt.Sprint("phone-", i))
	}
	s.write(0, line("in", "register", `{"name":"Amal"}`), line("in", "allergy", `{"substance":"penicillin"}`),
		line("in", "drug_order", `{"drug":"morphine","every_h":8}`), line("in", "drug_dose", `{"drug":"morphine"}`),
		line("out", "register", `{}`), line("out", "note", `{}`), line("out", "discharge", `{}`))
	s.write(0, slices.Repeat([]string{line("in", "note", `{"text":"resting"}`)}, 160)...)
	time.Sleep(3 * time.Second) // so that the phones keep only the index of all that, and a snapshot
	s.syncAll()
	s.phones[0].Close() // its outbox has everything
	s.write(1, line("in", "note", `{"text":"awake"}`), line("in", "drug_order", `{"drug":"morphine"}`))
	lent, count := "early.from_snapshot", "5"
	if !s.inOneTerm() { // the last old note may then be held, and not lent
		lent, count = `timeline.#(kind!="note")#.kind`, `["register","allergy","drug_order","drug_dose","drug_order"`
	}
	s.stop()
	s.replace()
	s.awaitHeard(fields{"state": "gaps"}, "phone-0")

	s.await("/api/v1/charts/patient/in", fields{
		"partial": "true", "standing.state": "gaps", lent: count, "patient.allergies": "penicillin", "timeline": "awake",
		"patient.orders.0.doses_unknown": "true", "patient.orders.1.doses_unknown": "true", "lacks": "Earlier doses",
	})
	s.await("/api/v1/board?partial", fields{"patients.0.name": "Amal", "patients.0.allergies": "penicillin", "patients.0.standing.state": "gaps"})
	s.expect(request{path: "/api/v1/charts/patient/in?complete"}, http.StatusServiceUnavailable, nil)
	s.expect(request{path: "/api/v1/charts/patient/out"}, http.StatusServiceUnavailable, nil)

	s.write(1, line("in", "discharge", `{"outcome":"died"}`))
	s.await("/api/v1/charts/patient/in", fields{"partial": "true", lent: count, "timeline": "died"})
}
