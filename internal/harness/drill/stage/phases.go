package stage

import (
	"context"
	"time"

	"lifeboat/internal/harness/drill/chatter"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/machine"
	"lifeboat/internal/harness/drill/phases"
	"lifeboat/internal/host/transport"
)

// newPhases follows the phones that reach a server which is about to start.
func (s *Stage) newPhases(server *Server) *phases.Log {
	var phones []phases.Phone
	for _, p := range s.Phones {
		if p.Reaches(server) {
			phones = append(phones, phases.Phone{N: p.N, Slow: s.Scenario.SlowMbitS(p.state().channel, p.N) > 0, Hub: p.isHub()})
		}
	}
	return phases.New(s.sample(machine.Usage{}), len(s.Channels), phones)
}

// followPhases samples the site until time is first skipped.
func (s *Stage) followPhases(ctx context.Context, server *Server) {
	for drilltime.Pause(ctx, lookEvery) == nil {
		sample := s.sample(server.Usage())
		if s.skipping.Load() || s.Clock.RealUntil(server.startS) < sample.T || sample.T > server.startS+longestVigilS {
			return
		}
		server.phases.Sample(sample)
	}
}

func (s *Stage) sample(server machine.Usage) phases.Sample {
	sample := phases.Sample{T: s.Clock.T(), Server: server, Air: s.Traffic()}
	for _, p := range s.Phones {
		sample.Phones = append(sample.Phones, phases.PhoneTotals{Air: p.station.Counters(), AppS: time.Duration(p.inTurns.Load()).Seconds()})
	}
	return sample
}

// tapForPhases tells a server's log of all that crosses a link to it.
func (p *Phone) tapForPhases(conn transport.Link, server *Server) transport.Link {
	said := func(m chatter.Message) {
		if _, done := server.Gauge.Progress(); !done {
			server.phases.Said(p.N, p.stage.Clock.T(), m)
		}
	}
	heard := func(m chatter.Message) { server.phases.Heard(p.N, p.stage.Clock.T(), m) }
	return chatter.Tap(conn, said, heard)
}

func (server *Server) phasesResult() phases.Result {
	for phone, t := range server.Gauge.BacklogsSafeAt() {
		server.phases.BacklogSafe(phone, t)
	}
	return server.phases.Result()
}
