package api

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/store/memstore"
)

func TestARowsStandingIsThatOfTheRecordsThatItWasFoldedFrom(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{NoCustody: true, SyncPeriod: time.Hour})
	s.write(0, line("P-1", "allergy", `{"substance":"latex"}`))
	s.write(1, line("P-1", "register", `{"name":"Amina"}`))
	s.stopWithIndexOnSecondPhone()
	s.phones[0].SetAwake(false)
	s.replace()
	s.awaitHeard(fields{"state": "gaps"}, "phone-0")

	allergyComes := sync.OnceFunc(func() {
		s.phones[0].SetAwake(true)
		s.await(v1+"status", fields{"state": "whole"})
	})
	looks := 0
	s.api.cases = indexOn(backendFunc(func(ctx context.Context, f func(*server.Server)) error {
		if looks++; looks > 1 { // the first only finds that the board cannot be early
			defer allergyComes()
		}
		return s.api.host.Do(ctx, f)
	}), memstore.NewFileCache())
	board := request{path: v1 + "board?partial"}
	first := s.expect(board, 200, fields{"patients.0.allergies.#": "0", "patients.0.standing.missing": "1"})
	// A site with gaps says "rebuilding" again for the moment that it takes to look at a phone's report.
	if state := gjson.Get(first.Body.String(), "patients.0.standing.state").Str; state != "gaps" && state != "rebuilding" {
		t.Errorf("without its allergy, the row is %s", state)
	}
	s.expect(board, 200, fields{"patients.0.allergies.#": "1", "patients.0.standing.state": "whole", "patients.0.standing.missing": "0"})
}

func TestAChartHasASpellingThatCameWhileItWasBeingRead(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-104", "register", `{"name":"Omar"}`))

	s.readAround(func() { s.write(0, line("p104", "allergy", `{"substance":"latex"}`)) },
		request{path: v1 + "charts/patient/P-104"}, fields{"lacks": "Nothing is missing", "patient.allergies.#": "1"})
}

func TestAChartNamesAPhoneThatJoinedWhileItWasBeingRead(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-104", "register", `{"name":"Omar"}`))
	s.readAround(func() {
		s.enrol("late")
		s.write(3, line("P-104", "allergy", `{"substance":"latex"}`))
	}, request{path: v1 + "charts/patient/P-104"}, fields{"timeline.1.author": "late"})
}

// A pausingBackend calls a function after each peek.
type pausingBackend struct {
	control.Backend
	then func()
}

func (b pausingBackend) Peek(ctx context.Context, f func(*server.Server)) error {
	defer b.then()
	return b.Backend.Peek(ctx, f)
}

// readAround holds a read between its look at the site and its reading of the chart.
func (s *site) readAround(meanwhile func(), in request, want fields) {
	held := false
	s.api.backend = pausingBackend{s.api.host, func() {
		if !held {
			held = true
			meanwhile()
		}
	}}
	s.expect(in, 200, want)
}
