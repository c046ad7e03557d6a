package api

import (
	"sync/atomic"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/clock"
)

func TestAChartStopsSayingThatNothingIsMissingWhenThePhonesFallSilent(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "note", `{}`))
	var passed atomic.Int64
	system := clock.System()
	s.stop()
	s.cfg.Clock = func() clock.Now {
		now := system()
		now.Wall += passed.Load()
		return now
	}
	s.serve()
	s.await(v1+"charts/patient/P-1", fields{"lacks": "Nothing is missing"})
	for _, p := range s.phones {
		p.Close()
	}
	s.await(v1+"status", fields{"phones.#.online": "[false,false,false]"})
	passed.Store(11 * time.Second.Milliseconds())
	s.expect(request{path: v1 + "charts/patient/P-1"}, 200, fields{"lacks": "may hold more", "standing.stale": "true"})
}

func TestTheAPIsChartGivesNoAllClearWhileAPhoneOfItsWardIsSilent(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4, server.Config{})
	s.write(0, line("P-1", "register", `{"ward":"1"}`))
	s.await(v1+"charts/patient/P-1", fields{"lacks": "Nothing is missing"})
	s.phones[3].Close()
	s.await(v1+"charts/patient/P-1", fields{"lacks": "may hold more", "partial": "false"})
	s.startPhone(s.disks[3])
	s.await(v1+"charts/patient/P-1", fields{"lacks": "Nothing is missing"})
}
