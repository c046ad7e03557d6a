package stage

import (
	"context"
	"net"
	"slices"
	"time"

	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/gauge"
	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/model/event"
)

const (
	spreadRest = time.Second
	// A phone that has taken so many links from others is a hub. A phone that is only tried for one takes fewer.
	hubLinks = event.SafeCopies
)

// followSpread finds when the outage's writes would outlive the server and every hub, if any one ward's phones survived.
func (s *Stage) followSpread(ctx context.Context, server *Server) {
	var backlog *gauge.Backlog
	for rest := lookEvery; drilltime.Pause(ctx, rest) == nil; {
		began := time.Now()
		if backlog == nil {
			backlog = server.Gauge.OutageBacklog(server.outageFrom)
		}
		if backlog != nil && s.hasSpread(backlog, server) {
			v := server.vigil
			v.mu.Lock()
			defer v.mu.Unlock()
			v.spreadAt = s.Clock.T()
			s.Say("t=%.1f  the outage's writes are in every ward", v.spreadAt)
			return
		}
		if backlog != nil {
			rest = max(spreadRest, 4*time.Since(began))
		}
	}
}

// hasSpread reads the disks of each ward that has a phone in the server's reach. Nothing can spread to the others.
func (s *Stage) hasSpread(backlog *gauge.Backlog, server *Server) bool {
	wards := map[string][]*Phone{}
	for _, p := range s.Phones {
		if p.state().present && !p.isHub() {
			wards[p.ward] = append(wards[p.ward], p)
		}
	}
	judged := false
	for _, phones := range wards {
		if !slices.ContainsFunc(phones, func(p *Phone) bool { return p.Reaches(server) }) {
			continue
		}
		var held []pool.Holding
		for _, p := range phones {
			held = append(held, p.HoldingEntire())
		}
		if judged = true; !backlog.HeldBy(held) {
			return false
		}
	}
	return judged
}

// isHub goes by the scenario and by the radio, and not by the phone's own word.
func (p *Phone) isHub() bool {
	return p.stage.Scenario.Phones.Powered.Has(p.N) || p.linksTaken.Load() >= hubLinks
}

// A countingListener counts the links that a phone takes from others.
type countingListener struct {
	net.Listener
	phone *Phone
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.phone.linksTaken.Add(1)
	}
	return conn, err
}
