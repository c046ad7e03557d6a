package api

import (
	"sync/atomic"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/clock"
)

func TestHealthAndMetricsDoNotSayWholeWhileThatIsStale(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	var passed atomic.Int64
	system := clock.System()
	s.write(0, line("P-1", "note", `{}`))
	s.stop()
	s.cfg.Clock = func() clock.Now {
		now := system()
		now.Wall += passed.Load()
		return now
	}
	s.serve()
	s.await(v1+"health", fields{"state": "whole"})
	for _, p := range s.phones {
		p.Close()
	}
	s.await(v1+"status", fields{"phones.#.online": "[false,false,false]"})
	passed.Store(11 * time.Second.Milliseconds())
	s.expect(request{path: v1 + "health"}, 200, fields{"state": "caught-up"})
	s.expect(request{path: "/metrics"}, 200, fields{"": `lifeboat_state{state="whole"} 0`})
}
