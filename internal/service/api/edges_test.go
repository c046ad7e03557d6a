package api

import (
	"strings"
	"testing"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestEdgesOutliveARestartARebuildAndAMoveToAnotherSite(t *testing.T) {
	t.Parallel()
	const page, writes = 4, 10
	s := newSite(t, 3, server.Config{PageSize: page})
	var ids []event.ID
	var want []string
	for i := range writes {
		w := must(event.ParseWrite([]byte(line("P-1", "triage", `{"category":"red"}`))))
		if i >= 2 {
			w.Replaces, w.Shown = ids[i-1:], ids[:1]
			want = append(want, `"replaces":["`+ids[i-1].String()+`"],"shown":["`+ids[0].String()+`"]`)
		}
		ids = append(ids, must(s.phones[i%3].Write(w)))
	}
	exportOf := func(s *site) string {
		t.Helper()
		s.await(v1+"status", fields{"events": "10", "unsafe": "0", "state": "whole"})
		export := s.do(request{path: v1 + "export"}).Body.String()
		for _, edges := range want {
			if !strings.Contains(export, edges) {
				t.Fatalf("the export lacks %s:\n%s", edges, export)
			}
		}
		return export
	}
	exportOf(s)
	s.stop()
	s.serve()
	exportOf(s)
	s.stop()
	s.replace()
	moved := newSite(t, 3, server.Config{})
	moved.importLines(exportOf(s))
	exportOf(moved)
}

// withAnUnsentWriteNamed has a phone write an allergy while it is away, and another name that in an order.
func withAnUnsentWriteNamed(t *testing.T) (_ *site, allergy event.Event) {
	s := newSite(t, 4, server.Config{PageSize: 4})
	own := must(s.phones[3].Write(must(event.ParseWrite([]byte(line("P-2", "register", `{"ward":"1"}`))))))
	s.await(v1+"status", fields{"events": "1", "unsafe": "0"})
	s.phones[3].Leave()
	s.phones[3].Close()
	s.phones = s.phones[:3]
	order := must(event.ParseWrite([]byte(line("P-1", "note", `{}`))))
	own.Counter++
	allergy = event.Event{ID: own, Kind: "allergy", Entities: order.Entities, Body: []byte(`{"substance":"latex"}`)}
	order.Shown = []event.ID{allergy.ID}
	must(s.phones[0].Write(order))
	s.write(0, line("P-2", "note", `{}`), line("P-2", "note", `{}`), line("P-2", "note", `{}`))
	s.await(v1+"status", fields{"events": "5", "unsafe": "0", "missing": "0", "except": "1 records that others name"})
	s.expect(request{path: v1 + "charts/patient/P-1"}, 200, fields{"": "may belong to this chart"})
	s.expect(request{path: v1 + "charts/patient/P-2"}, 200, fields{"": "Nothing is missing"})
	return s, allergy
}

func TestAWriteThatAnEdgeNamesIsNoGapOnceItArrives(t *testing.T) {
	t.Parallel()
	s, allergy := withAnUnsentWriteNamed(t)
	check(s.api.do(t.Context(), func(srv *server.Server) { must(srv.Import(allergy, 0)) }))
	s.await(v1+"status", fields{"events": "6", "except": "[]"})
	s.expect(request{path: v1 + "charts/patient/P-1"}, 200, fields{"": "Nothing is missing"})
	s.expect(request{path: v1 + "missing"}, 200, fields{"named": "[]"})
}

func TestALostPhonesWriteThatAnEdgeNamesIsAGapUntilItIsWrittenOff(t *testing.T) {
	t.Parallel()
	s, allergy := withAnUnsentWriteNamed(t)
	s.act("write-offs", `{"phone":"phone-3"}`)
	for _, start := range []func(){s.serve, s.replace} {
		s.awaitHeard(fields{"state": "gaps", "missing": "1"})
		s.stop()
		start()
	}
	s.awaitHeard(fields{"state": "gaps", "missing": "1"})
	s.expect(request{path: v1 + "missing"}, 200, fields{"named.0.id": allergy.ID.String(), "named.0.key": "P-1", "named.0.author": "phone-3"})
	s.act("write-offs", `{"gaps":true}`)
	s.stop()
	s.replace()
	s.await(v1+"status", fields{"state": "whole", "missing": "1", "except": "1 missing entries, written off"})
	s.expect(request{path: v1 + "missing"}, 200, fields{"named.0.written_off": "true"})
	s.act("write-offs", `{"gaps":true,"undo":true}`)
	s.await(v1+"status", fields{"state": "gaps"})
}
