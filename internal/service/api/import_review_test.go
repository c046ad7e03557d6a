package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
)

// withHeldTriages has imported, for review, a red triage and the green one that replaced it. The later has the lower id.
func withHeldTriages(t *testing.T) *site {
	s := newSite(t, 3, server.Config{})
	s.importLines(
		formerLine(9, 1, 1, "register", `{"name":"Amal"}`, ""),
		formerLine(8, 1, 2, "triage", `{"category":"red"}`, `,"for_review":true`),
		strings.Replace(formerLine(7, 1, 3, "triage", `{"category":"green"}`, `,"for_review":true`),
			`"seen":{}`, `"seen":{"all":[["1.c66939bd:1","1.c66939bd:2"]]}`, 1),
	)
	return s
}

func (s *site) expectOnlyGreen() {
	s.t.Helper()
	s.await(v1+"status", fields{"events": "3", "state": "whole"})
	s.expect(request{path: v1 + "charts/patient/P-1"}, 200, settledGreen)
	s.expect(request{path: v1 + "export"}, 200, fields{"": `"seen":{"all":[["1.c66939bd:1","1.c66939bd:2"]]},"stamped"`}) // as it was written
}

func TestImportedRecordsThatAreAcceptedHaveStillSeenEachOther(t *testing.T) {
	t.Parallel()
	s := withHeldTriages(t)
	s.act("acceptances", `{"ids":["00000007-000000000001-3","00000008-000000000001-2"]}`)
	s.expectOnlyGreen()
}

func TestHeldRecordsCanBeAcceptedInBatchesAsTheyAreListed(t *testing.T) {
	t.Parallel()
	s := withHeldTriages(t)
	// The read that follows a confirmed acceptance must show it, with no wait.
	listed := func(held int) string {
		return s.expect(request{path: v1 + "reviews"}, 200, fields{"events.#": fmt.Sprint(held)}).Body.String()
	}
	for held := 2; held > 0; held-- {
		s.act("acceptances", fmt.Sprintf(`{"ids":[%q]}`, gjson.Get(listed(held), "events.0.id").Str))
	}
	listed(0)
	s.expectOnlyGreen()
}
