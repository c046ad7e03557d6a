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
