package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
)

const lists = v1 + "patient-lists"

func TestAListChangesNoChartThatHasARecord(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "triage", `{"category":"black"}`), line("p2", "note", `{}`),
		line("P-3", "register", `{"name":"Cy"}`), line("P-3", "discharge", `{"outcome":"home"}`),
		line(`="04"`, "register", `{"name":"Di"}`))
	const list = "ID,Name,Triage\nP-1,Al,red\nP-2,Bo,red\nP-3,Cy,red\nP-3,Cy,red\n=\"04\",Di,\nP-5,Ed,red\n"
	s.expect(request{path: lists, body: list}, http.StatusOK, fields{
		"patients.#.state":   `["refused","refused","refused","refused","known","imported"]`,
		"patients.0.problem": "has records already", "patients.2.problem": "has left (home)", "patients.3.problem": "has left (home)",
	})
	s.expect(request{path: v1 + "status"}, http.StatusOK, fields{"events": "7"})

	// The same row may be of a return, which only staff can tell.
	s.write(0, line("P-5", "discharge", `{"outcome":"home"}`))
	s.expect(request{path: lists, body: list}, http.StatusOK, fields{"patients.5.problem": "has left (home)"})
}

func TestAListWritesNothingForAChartThatTheServerCannotVouchFor(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{NoCustody: true, SyncPeriod: time.Hour})
	s.write(0, line("P-1", "discharge", `{"outcome":"died"}`))
	s.write(1, line("P-2", "note", `{}`))
	s.stopWithIndexOnSecondPhone()
	s.phones[0].Close()
	s.replace()
	s.awaitHeard(fields{"state": "gaps"}, "phone-0")
	s.expect(request{path: lists, body: "ID,Name\nP-1,Al\n"}, http.StatusOK, fields{"patients.0.problem": "records are missing"})
	s.expect(request{path: v1 + "charts/patient/P-1?partial"}, http.StatusOK, fields{"records": "1"})
}

func TestAListThatAServersDeathCutIsFinishedByRunningItAgain(t *testing.T) {
	t.Parallel()
	// No phone is sent copies, so most of the list's records are left only as the names that went with the next receipt.
	s := newSite(t, 3, server.Config{NoCustody: true, SyncPeriod: time.Hour})
	s.api.waits.safe = 0
	list := "ID,Notes,Triage\n"
	for i := range 100 {
		list += fmt.Sprintf("P-%d,%s,red\n", i, strings.Repeat("x", 1000))
	}
	s.expect(request{path: lists, body: list}, http.StatusAccepted, nil)
	s.write(0, line("X", "note", `{}`))
	s.stop()
	s.replace()
	s.awaitHeard(fields{"state": "gaps"})
	s.api.waits.safe = 0
	s.expect(request{path: lists + "?dry_run", body: list}, http.StatusOK, fields{"patients.0.state": "new"})
	s.expect(request{path: lists, body: list}, http.StatusAccepted, fields{"patients.0.state": "imported", `patients.#(state=="refused")#|#`: "0"})
	s.await(v1+"status", fields{"state": "whole", "events": "201"})
}
