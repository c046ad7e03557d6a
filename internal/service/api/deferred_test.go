package api

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/storage/store"
)

// slowPages is a store whose whole runs take long to read, so that a rebuild's decoding lags.
type slowPages struct {
	store.Store
	quick *atomic.Bool
}

func (s slowPages) Get(key string) ([]byte, error) {
	const partsAt = 17 // in a run's key, after the prefix and the span
	if runstore.IsKey(key) && run.Parts(key[partsAt]).Has(run.Whole|run.Paged) && !s.quick.Load() {
		time.Sleep(200 * time.Millisecond)
	}
	return s.Store.Get(key)
}

// undecodedSite has a replacement that holds old pages, and is slow to decode them until quick is set.
func undecodedSite(t *testing.T, withDirectory bool) (s *site, quick *atomic.Bool) {
	s = newSite(t, 0, server.Config{PageSize: 4, Recent: time.Second})
	if !withDirectory {
		s.stop()
		s.cfg.Server.Care = nil
		s.serve()
	}
	for i := range 3 {
		s.enrol(fmt.Sprint("phone-", i))
	}
	s.await("/api/v1/status", fields{"state": "whole"})
	s.write(0, line("out", "register", `{}`), line("out", "note", `{"text":"walking"}`), line("out", "discharge", `{"outcome":"home"}`), line("in", "register", `{}`))
	s.write(0, slices.Repeat([]string{line("in", "note", `{"text":"resting"}`)}, 800)...)
	time.Sleep(3 * time.Second) // so that those are old
	// These fill the page that is fetched first. A server that has seen no later stamp takes old pages for recent, and decodes them.
	s.write(0, slices.Repeat([]string{line("in", "note", `{"text":"awake"}`)}, 4)...)
	s.syncAll()
	if withDirectory {
		// With one phone, the replacement opens its term at the first report, and asks for the directory before any page. With more,
		// an early phone could bring every page while it waits for the others, and it would then have no use for the directory.
		s.await(v1+"status", fields{"unsafe": "0"})
		s.swap([]int{1, 2}, nil)
		s.act("revocations", `{"phones":["phone-1","phone-2"]}`)
	}
	s.stop()
	quick = new(atomic.Bool)
	s.cfg.Workers, s.cfg.Server.Care = 2, cases.Care()
	s.cfg.WrapStore = func(st store.Store) store.Store { return slowPages{st, quick} }
	s.replace()

	s.eventually(func() (problem string) {
		check(s.api.peek(t.Context(), func(core *server.Server) {
			if status := core.Status(); !core.Deferring() || status.Missing > 0 || len(status.Unheard) > 0 {
				problem = "the server has not come to hold undecoded pages"
			}
		}))
		return problem
	})
	return s, quick
}

func TestAWholeSiteGivesWholeChartsWhileOldBodiesAreStillBeingDecoded(t *testing.T) {
	s, quick := undecodedSite(t, true)
	s.await("/api/v1/status", fields{"state": "whole", "except": report.LastCheck})
	s.expect(request{path: "/api/v1/charts/patient/out"}, http.StatusOK, fields{"partial": "false", "timeline": "walking"})
	quick.Store(true)
	s.expect(request{path: "/api/v1/charts/patient/in"}, http.StatusOK, fields{"partial": "false", "records": "805"})
	s.await("/api/v1/status", fields{"state": "whole", "except": `["phone phone-1, revoked","phone phone-2, revoked"]`})
}

// With no directory, nothing lists the pages' fingerprints, so the site is rebuilding until they are decoded.
func TestEveryChartIsGivenWhileOldBodiesAreStillBeingDecoded(t *testing.T) {
	s, quick := undecodedSite(t, false)
	s.await("/api/v1/charts/patient/in", fields{"partial": "true", "standing.state": "rebuilding", "timeline": "awake"})
	s.expect(request{path: "/api/v1/charts/patient/out"}, http.StatusOK, fields{"partial": "false", "timeline": "walking"})
	s.await("/api/v1/status", fields{"state": "rebuilding"})
	quick.Store(true)
	s.await("/api/v1/status", fields{"state": "whole"})
	s.await("/api/v1/charts/patient/in", fields{"partial": "false"})
}
