package stage

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/gauge"
	"lifeboat/internal/harness/drill/history"
	"lifeboat/internal/harness/drill/judge"
	"lifeboat/internal/harness/drill/machine"
	"lifeboat/internal/harness/drill/phases"
	"lifeboat/internal/harness/drill/radio"
	"lifeboat/internal/harness/drill/rig"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/model/event"
)

// A Server is one life of one server process.
type Server struct {
	*machine.Machine
	Name  string
	Gauge *gauge.Gauge // nil for the first server, which rebuilds nothing

	vigil        *vigil      // nil if it has no Gauge
	phases       *phases.Log // likewise
	outageFrom   float64     // when the outage that it ends began; its own start, if another server was running
	startS, endS float64
	copies       bool // it has the USB stick
	address      int
	full         int     // how many steps have filled its disk
	skew         float64 // of its calendar, in seconds
	side         atomic.Int32
	fetched      atomic.Int64 // bytes that phones have sent it on request
	host         *radio.Host
	station      *radio.Station // its place on the cable
	mark         judge.Mark
	word         lastWord
	stopWatch    context.CancelFunc
	dead         bool // guarded by the stage's lock

	polling    sync.Mutex // held for each reading, so that they are in order
	mu         sync.Mutex // guards all below
	last       gauge.Reading
	checkpoint *judge.CheckpointClaim // at the last reading that had one
	stamped    []event.Term           // the terms that were stamped on its disk
}

// LogFile is the name of the file that has the logs of every start of a server.
func LogFile(server string) string { return "server-" + server + ".log" }

// Servers is every start so far, in order.
func (s *Stage) Servers() []*Server {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.servers)
}

// Live is the servers that are running, oldest first.
func (s *Stage) Live() []*Server {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.servers), func(server *Server) bool { return server.dead })
}

// Named is the latest start of a server, alive or not, or nil.
func (s *Stage) Named(name string) *Server {
	for _, server := range slices.Backward(s.Servers()) {
		if server.Name == name {
			return server
		}
	}
	return nil
}

// launch starts a server's process on the folder of that name, and puts it on the air.
func (s *Stage) launch(server *Server, withKit bool) error {
	ctx, stopWatch := context.WithCancel(s.ctx)
	server.stopWatch = stopWatch
	server.host = s.Air.Host(history.Address(server.address))
	server.station = s.cable.AddStation(0)
	s.place(server)
	cfg, err := s.machineConfig(ctx, server)
	if withKit {
		cfg.Kit = s.Site.Kit()
	}
	server.mark = s.Site.Book.Judge.Mark()
	cfg.Claimed = func(claim rig.Claim) { s.Site.Book.Judge.Claimed(server.mark, judge.Status(claim)) }
	server.startS = s.Clock.T()
	if server.Gauge != nil {
		server.Gauge.Begin(gauge.Reading{T: server.startS, Air: s.Traffic(), Skipped: s.Clock.Skipped()})
	}
	if err == nil {
		server.Machine, err = machine.Start(ctx, cfg)
	}
	if err != nil {
		stopWatch()
		return fmt.Errorf("starting server %s: %w", server.Name, err)
	}
	server.host.Start(server.Address)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.servers = append(s.servers, server)
	s.chores.Go(func() { s.watch(ctx, server) })
	if server.Gauge != nil {
		s.chores.Go(func() { s.readChartsInUse(ctx, server) })
		s.chores.Go(func() { s.keepVigil(ctx, server) })
		s.chores.Go(func() { s.followPhases(ctx, server) })
	}
	return nil
}

func (s *Stage) machineConfig(ctx context.Context, server *Server) (machine.Config, error) {
	settings := s.Scenario.Server
	routes, err := s.relay(ctx, server)
	cfg := machine.Config{
		Program: s.Program, Dir: s.Site.ServerDir(server.Name), URL: history.URL(server.address), Cores: settings.Cores,
		Slowdown: settings.CPUSlowdown, Log: filepath.Join(s.LogDir, LogFile(server.Name)),
		Rig: rig.Settings{
			SyncDelay: drilltime.Seconds(settings.FsyncMs / 1000), SyncPeriod: drilltime.Seconds(s.Scenario.Sync.PeriodS),
			DiskMBS: settings.DiskMBS, NoCustody: !s.Scenario.Custody, PageSize: settings.PageSize, Routes: routes,
			ClockOffset: s.Clock.Offset() + drilltime.Seconds(server.skew),
		},
	}
	if s.Profile && server.Gauge != nil {
		cfg.Rig.Profile = filepath.Join(s.LogDir, "server-"+server.Name+".pprof")
	}
	cfg.Peers = s.liveURLs()
	if server.copies {
		cfg.Copy = filepath.Join(s.Site.Dir, "usb")
		err = errors.Join(err, os.MkdirAll(cfg.Copy, 0o700))
	}
	return cfg, err
}

// relay gives a server a way, along the cable, to every other address that the timeline may come to use.
func (s *Stage) relay(ctx context.Context, server *Server) (map[string]string, error) {
	routes := map[string]string{}
	addresses := 2 // the first, and one for a server that the drill adds
	for _, step := range s.Scenario.Timeline {
		if step.Do == scenario.ServerStarts {
			addresses++
		}
	}
	for n := range addresses {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { listener.Close() })
		go server.station.Relay(listener, history.Address(n)) //nolint:errcheck // it ends only when the listener closes
		routes[history.Address(n)] = listener.Addr().String()
	}
	return routes, nil
}

// place puts a server on its side of the partition.
func (s *Stage) place(server *Server) {
	side := s.sides[server.Name]
	server.side.Store(int32(side))
	server.host.SetSide(side)
	server.station.SetSide(side)
}

// kill cuts a server's power. Its connections hang.
func (s *Stage) kill(server *Server) {
	server.host.Die()
	server.station.SetBlackholed(true)
	s.mu.Lock()
	server.endS = s.Clock.T()
	server.dead = true
	s.mu.Unlock()
	server.stopWatch()
	server.Kill()
}

// Crashed fails if a server has stopped by itself.
func (s *Stage) Crashed() (err error) {
	for _, server := range s.Live() {
		if crash := server.Crashed(); crash != nil {
			err = errors.Join(err, fmt.Errorf("server %s: %w", server.Name, crash))
		}
	}
	return err
}

// StopAt moves every calendar on to t, and stops it there. With no server to answer them, the phones' timeouts
// will see that time pass too: some of it in AwaitCopies, and the rest at Run.
//
// The servers' calendars stop first, and start last. One that got ahead of the drill's would date a sync after writes
// that were yet to be made, and so seem to promise them.
func (s *Stage) StopAt(t float64) error {
	if err := s.stopServerClocks(max(t, s.Clock.T())); err != nil {
		return err
	}
	s.lastSkip = s.Clock.StopAt(t)
	s.Air.Skip(s.lastSkip)
	if len(s.Live()) == 0 {
		s.unaged += s.lastSkip
	}
	return s.stopServerClocks(s.Clock.T())
}

// Run has every calendar go on.
func (s *Stage) Run() error {
	s.age(s.unaged)
	s.Clock.Run()
	return s.adjustServers(func(server *Server, r *rig.Settings) {
		r.ClockOffset = s.Clock.Offset() + drilltime.Seconds(server.skew)
		r.ClockStop = 0
	})
}

// stopServerClocks sets the servers' calendars by the drill's, and lets none pass t.
func (s *Stage) stopServerClocks(t float64) error {
	return s.adjustServers(func(server *Server, r *rig.Settings) {
		r.ClockOffset = s.Clock.Offset() + drilltime.Seconds(server.skew)
		r.ClockStop = s.Clock.Epoch.Wall(t + server.skew)
	})
}

func (s *Stage) adjustServers(change func(*Server, *rig.Settings)) error {
	for _, server := range s.Live() {
		if err := server.Adjust(s.ctx, func(r *rig.Settings) { change(server, r) }); err != nil {
			return fmt.Errorf("server %s: %w", server.Name, err)
		}
	}
	return nil
}
