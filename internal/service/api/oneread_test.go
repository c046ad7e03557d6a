package api

import (
	"bytes"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestARowsStandingIsThatOfTheRecordsThatItWasFoldedFrom(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{NoCustody: true, SyncPeriod: time.Hour})
	s.write(0, line("P-1", "allergy", `{"substance":"latex"}`))
	s.write(1, line("P-1", "register", `{"name":"Amina"}`))
	s.stop()
	s.phones[0].SetAwake(false)
	s.replace()
	s.await(v1+"status", fields{"state": "gaps"})

	allergyComes := sync.OnceFunc(func() {
		s.phones[0].SetAwake(true)
		s.await(v1+"status", fields{"state": "whole"})
	})
	s.api.patients.fold = func(site clinic.Site, read event.ChartReader, key string) ([]*row, []event.Entity, error) {
		defer allergyComes()
		return foldFamily(site, read, key)
	}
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

// It is not parallel, since only one read at a time can be told from the stacks.
func TestAChartNamesAPhoneThatJoinedWhileItWasBeingRead(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-104", "register", `{"name":"Omar"}`))
	s.readAround(func() {
		s.enrol("late")
		s.write(3, line("P-104", "allergy", `{"substance":"latex"}`))
	}, request{path: v1 + "charts/patient/P-104"}, fields{"timeline.1.author": "late"})
}

// readAround holds a read between its look at the site and its reading of the chart.
func (s *site) readAround(meanwhile func(), in request, want fields) {
	s.api.kin.mu.Lock()
	var reading sync.WaitGroup
	reading.Go(func() { heldRead(s, in, want) })
	s.eventually(func() string {
		stacks := make([]byte, 8<<20)
		for stack := range bytes.SplitSeq(stacks[:runtime.Stack(stacks, true)], []byte("\n\n")) {
			if bytes.Contains(stack, []byte("api.heldRead")) && bytes.Contains(stack, []byte("(*kin).update")) {
				return ""
			}
		}
		return "the read has not looked at the keys"
	})
	meanwhile()
	s.api.kin.mu.Unlock()
	reading.Wait()
}

// heldRead has a name by which its goroutine can be found.
func heldRead(s *site, in request, want fields) { s.expect(in, 200, want) }
