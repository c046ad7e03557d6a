package app

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestAnAppNamesByIDTheTriageAndTheMoveThatItReplaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		s.write(patient("P-1"), "register", `{"ward":"A"}`)
		red := s.write(patient("P-1"), "triage", `{"category":"red"}`)
		firstBed := s.write(patient("P-1"), "move", `{"ward":"A","bed":"1"}`)
		a := s.enrol("amal", "A")
		a.chartOf("P-1")
		a.use(time.Minute, onScreen)
		a.chartOf("P-1")
		yellow := a.write("P-1", "triage", `"body":{"category":"yellow"}`)
		green := a.write("P-1", "triage", `"body":{"category":"green"}`)
		secondBed := a.write("P-1", "move", `"body":{"ward":"A","bed":"2"}`)
		note := a.write("P-1", "note", `"body":{"text":"resting"}`)
		a.use(time.Minute, onScreen)

		var chart []event.Entry
		s.do(func(srv *server.Server) { chart = must(srv.Charts()(patient("P-1"), nil)) })
		for id, want := range map[event.ID][]event.ID{yellow: {red}, green: {yellow}, secondBed: {firstBed}, note: nil} {
			i := slices.IndexFunc(chart, func(e event.Entry) bool { return e.ID == id })
			if i < 0 {
				t.Fatalf("%v is not on the server's chart", id)
			}
			if got := chart[i].Fields.Replaces(); !slices.Equal(got, want) {
				t.Errorf("%s replaces %v, and not %v", chart[i].Body, got, want)
			}
		}
	})
}
