package api

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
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

func TestEveryChartIsGivenWhileOldBodiesAreStillBeingDecoded(t *testing.T) {
	s := newSite(t, 3, server.Config{PageSize: 4, Recent: time.Second})
	s.write(0, line("out", "register", `{}`), line("out", "note", `{"text":"walking"}`), line("out", "discharge", `{"outcome":"home"}`), line("in", "register", `{}`))
	s.write(0, slices.Repeat([]string{line("in", "note", `{"text":"resting"}`)}, 800)...)
	time.Sleep(3 * time.Second) // so that those are old
	s.write(0, line("in", "note", `{"text":"awake"}`))
	s.syncAll()
	s.stop()
	var quick atomic.Bool
	s.cfg.Workers = 2
	s.cfg.WrapStore = func(st store.Store) store.Store { return slowPages{st, &quick} }
	s.replace()

	s.eventually(func() (problem string) {
		check(s.api.peek(t.Context(), func(core *server.Server) {
			if status := core.Status(); !core.Deferring() || status.Missing > 0 || len(status.Unheard) > 0 {
				problem = "the server has not come to hold undecoded pages"
			}
		}))
		return problem
	})
	s.await("/api/v1/charts/patient/in", fields{"partial": "true", "standing.state": "rebuilding", "timeline": "awake"})
	s.expect(request{path: "/api/v1/charts/patient/out"}, http.StatusOK, fields{"partial": "false", "timeline": "walking"})
	s.await("/api/v1/status", fields{"state": "rebuilding"})
	quick.Store(true)
	s.await("/api/v1/status", fields{"state": "whole"})
	s.await("/api/v1/charts/patient/in", fields{"partial": "false"})
}
