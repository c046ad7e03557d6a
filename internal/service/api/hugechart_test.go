package api

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// siteOfSmallRooms reads no chart of over 1 MiB whole.
func siteOfSmallRooms(t *testing.T) *site {
	s := newSite(t, 1, server.Config{})
	s.api.lanes.abridgedWeight = 200_000
	s.api.lanes.largestChart = 1 << 20
	return s
}

func TestTheEndOfAnyChartCanBeRead(t *testing.T) {
	t.Parallel()
	s := siteOfSmallRooms(t)
	s.write(0, line("P", "allergy", `{"substance":"latex"}`))
	for range 20 {
		s.write(0, line("P", "drug_dose", photo(100_000)))
	}
	s.await(v1+"status", fields{"state": "whole"})
	s.expect(request{path: v1 + "charts/patient/P?last=10"}, http.StatusOK, fields{
		"records": "21", "partial": "true", "patient.allergies.0.substance": "latex", "patient.alerts.#.kind": `["too_large"]`,
	})
}

// expectSameWhenHuge reads some patients' charts whole, and again once the server has no room for that.
func (s *site) expectSameWhenHuge(want fields, keys ...string) {
	s.t.Helper()
	s.await(v1+"status", fields{"state": "whole"})
	s.expectSameWhenHugeAs(want, keys...)
}

// expectSameWhenHugeAs is the same for a site in whatever state it is in.
func (s *site) expectSameWhenHugeAs(want fields, keys ...string) {
	s.t.Helper()
	read := func(key string, want fields) gjson.Result {
		return gjson.Parse(s.expect(request{path: v1 + "charts/patient/" + key}, http.StatusOK, want).Body.String())
	}
	var whole []gjson.Result
	for _, key := range keys {
		whole = append(whole, read(key, nil))
	}
	s.api.lanes.abridgedWeight = 200_000
	s.api.lanes.largestChart = 1 << 20
	for i, key := range keys {
		huge := read(key, want)
		for _, field := range []string{"records", "timeline.#.id", "timeline.#.struck", "timeline"} {
			if got, want := huge.Get(field).Raw, whole[i].Get(field).Raw; got != want {
				s.t.Errorf("%s's %s is %.600s, and was %.600s", key, field, got, want)
			}
		}
	}
}

func TestAHugeMergedChartCanBeReadWhole(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, server.Config{PageSize: 8})
	for range 10 {
		s.write(0, line("P-1", "note", photo(100_000)), line("P-2", "note", photo(100_000)), line("P-3", "note", photo(100_000)))
	}
	s.write(0, `{"type":"patient","key":"P-1","also":[{"type":"patient","key":"P-3"}],"kind":"note","body":{"text":"twins"}}`)
	for _, key := range []string{"P-1", "P-3"} {
		s.write(0, `{"type":"patient","key":"`+key+`","also":[{"type":"patient","key":"P-2"}],"kind":"merge","body":{"into":"P-2"}}`)
	}
	s.await(v1+"charts/patient/P-2", fields{"records": "33"})
	old := gjson.Get(s.do(request{path: v1 + "charts/patient/P-2"}).Body.String(), "timeline.4.id").Raw
	s.write(0, line("P-1", "correction", `{"target":`+old+`}`))
	s.await(v1+"charts/patient/P-2", fields{"records": "34"})
	s.expectSameWhenHuge(fields{"partial": "false", "timeline.4.struck": "true"}, "P-1", "P-2")
}

// joinLongWristbands merges so many into P-0, and has each take more than the server reads of a chain at once.
func (s *site) joinLongWristbands(n, notes, bytes int) {
	s.api.lanes.chainPage = int64(notes * bytes)
	var lines []string
	for i := range n * notes {
		lines = append(lines, line(fmt.Sprint("P-", i%n), "note", photo(bytes)))
	}
	for i := 1; i < n; i++ {
		lines = append(lines, fmt.Sprintf(`{"type":"patient","key":"P-%d","also":[{"type":"patient","key":"P-0"}],"kind":"merge","body":{"into":"P-0"}}`, i))
	}
	s.write(0, lines...)
	s.await(v1+"charts/patient/P-0?last=1", fields{"records": fmt.Sprint(len(lines))})
}

func TestAChartOfManyLongWristbandsCanBeReadWhole(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, server.Config{PageSize: 8})
	s.joinLongWristbands(30, 6, 30_000)
	s.expectSameWhenHuge(nil, "P-0")
}

func TestAChartOfAnyNumberOfLongWristbandsCanBeReadWhole(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, server.Config{})
	s.joinLongWristbands(80, 6, 10_000)
	s.expectSameWhenHuge(nil, "P-0")
}

func TestAHugeChartCanBeReadWholeWhileARebuildHoldsSomeOfItBack(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{SyncPeriod: time.Hour})
	// The first of these is of a boot whose link is missing, so it may have been written after the second.
	for _, id := range []event.ID{{Phone: 99, Boot: 2, Counter: 2}, {Phone: 99, Boot: 1, Counter: 1}} {
		note := event.Event{ID: id, Entities: []event.Entity{{Type: "patient", Key: "P"}}, Kind: "note", Body: []byte(`{}`)}
		check(s.api.peek(t.Context(), func(core *server.Server) { must(core.Import(note, 0)) }))
	}
	for range 20 {
		s.write(0, line("P", "note", photo(100_000)))
	}
	s.await(v1+"status", fields{"events": "22"})
	s.stop()
	for _, p := range s.phones[1:] { // so that the roll call stays open
		p.SetAwake(false)
	}
	s.serve()

	const path = v1 + "charts/patient/P?partial"
	heldBack := fields{"standing.state": "rebuilding", "standing.except": "held back", "records": "21"}
	s.await(path, heldBack)
	whole := gjson.Get(s.expect(request{path: path}, http.StatusOK, heldBack).Body.String(), "timeline")
	s.api.lanes.abridgedWeight = 200_000
	s.api.lanes.largestChart = 1 << 20
	s.expect(request{path: path + "&last=1"}, http.StatusOK, fields{"timeline.0.id": whole.Get("20.id").Str})
	answer := s.do(request{path: path})
	if gjson.Get(answer.Body.String(), "timeline").Raw != whole.Raw {
		t.Fatalf("status %d, and not the timeline that was read whole: %.600s", answer.Code, answer.Body)
	}

	for _, p := range s.phones[1:] {
		p.SetAwake(true)
	}
	s.await(v1+"charts/patient/P", fields{"records": "22", "timeline.#": "22"})
}

func TestAHugeChartThatWasSplitHasOnlyItsOwnRecords(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, server.Config{PageSize: 8})
	for range 10 {
		s.write(0, line("P-1", "note", photo(100_000)), line("P-2", "note", photo(100_000)))
	}
	s.await(v1+"charts/patient/P-1", fields{"records": "10"})
	ids := gjson.Get(s.do(request{path: v1 + "charts/patient/P-1"}).Body.String(), "timeline.#.id").Array()
	s.write(0, fmt.Sprintf(`{"type":"patient","key":"P-1","also":[{"type":"patient","key":"P-2"}],"kind":"split","body":{"into":"P-2","records":[%s,%s,%s]}}`,
		ids[1].Raw, ids[2].Raw, ids[5].Raw))
	s.await(v1+"charts/patient/P-2", fields{"records": "14"})
	s.expectSameWhenHuge(nil, "P-1", "P-2")
}

func TestAChartThatIsTooHeavyToSumUpStillHasItsWholeTimeline(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, server.Config{})
	for range 20 {
		s.write(0, line("P", "drug_dose", photo(100_000)))
	}
	s.await(v1+"charts/patient/P", fields{"records": "20"})
	s.expectSameWhenHuge(fields{"partial": "true", "patient.alerts.#.kind": `["too_large"]`}, "P")
}
