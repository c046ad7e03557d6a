package budget

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/drill/chatter"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/harness/drill/history"
	"lifeboat/internal/harness/drill/radio"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/service/app"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// prepare plays a scenario's history, up to t = 0.
func prepare(t *testing.T, s *scenario.Scenario) *history.Site {
	past, err := history.Prepare(t.Context(), t.TempDir(), history.Plan{
		Scenario: s, Source: workload.Generate(s.Workload()), From: -s.HistoryHours * 3600, Say: func(string, ...any) {},
		Writes: s.Events + int(s.WritesPerS*workload.LeadInS),
	})
	check(t, err)
	return past
}

// quietStart is given to the phones' first syncs and the choice of hubs, and again to the apps' first lists. A real site has
// those behind it long before its busy hour.
const quietStart = 30 * time.Second

// A site is at work, in a synctest bubble.
type site struct {
	*history.Site
	scenario *scenario.Scenario
	clock    *drilltime.Clock
	channel  *radio.Channel
	meter    chatter.Meter
	cable    *radio.Station // the server's
	phones   []*handset.Handset
	chores   sync.WaitGroup

	server     *serverhost.Host
	stopServer func()
}

func open(t *testing.T, sc *scenario.Scenario, past *history.Site) *site {
	air := radio.New(sc.Seed)
	s := &site{Site: past, scenario: sc, clock: drilltime.New(past.Epoch, 0), channel: air.AddChannel(sc.Radio()[0])}
	s.clock.Run()
	ctx, stop := context.WithCancel(t.Context())
	t.Cleanup(func() {
		stop()
		air.Close()
		s.chores.Wait()
		for _, p := range s.phones {
			check(t, p.CutPower())
		}
		time.Sleep(time.Minute) // for goroutines that wait on a timer
	})
	s.startServer(ctx, t, scenario.FirstServer, nil)
	s.startPhones(t)
	time.Sleep(quietStart)
	s.openApps(ctx)
	time.Sleep(quietStart)
	s.chores.Go(func() { s.write(ctx, s.clock.T()) })
	return s
}

type tcpListener struct{ net.Listener }

func (tcpListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 7443} }

// startServer makes a replacement if it is given the kit.
func (s *site) startServer(ctx context.Context, t *testing.T, name string, k *kit.Kit) {
	s.cable = s.channel.AddStation(0)
	s.cable.Wire()
	host, err := serverhost.Open(serverhost.Config{
		Dir: s.ServerDir(name), Kit: k, URLs: []string{history.URL(0)}, Clock: s.clock.Now, Disk: diskstore.Options{NoSync: true},
		TakePort: func(string, string) (net.Listener, error) {
			return tcpListener{s.cable.Listen(history.Address(0))}, nil
		},
		Server: server.Config{
			Essential: record.EssentialKinds, Care: cases.Care(), Topics: topics.Of, SyncPeriod: drilltime.Seconds(s.scenario.Sync.PeriodS),
			PageSize: s.scenario.Server.PageSize,
		},
	})
	check(t, err)
	s.server = host
	ctx, s.stopServer = context.WithCancel(ctx)
	s.chores.Go(func() { _ = host.Run(ctx) })
}

// killServer leaves its connections hanging.
func (s *site) killServer() {
	s.cable.SetBlackholed(true)
	s.stopServer()
}

func (s *site) startPhones(t *testing.T) {
	pages, views := handset.NewPages(), live.Shortcuts{Check: handset.SharedChecks()}
	for n := range s.scenario.Phones.Count {
		station := s.channel.AddStation(s.scenario.SlowMbitS(0, n))
		peers := handset.Peers{Dial: s.metered(link.Dialer{Connect: station.DialStation, Once: true}, chatter.ToPhone, chatter.FromPhone), Shortcuts: views, Powered: s.scenario.Phones.Powered.Has(n)}
		if s.scenario.Phones.Native.Has(n) {
			peers.Listen = func() (net.Listener, error) { return station.Listen(fmt.Sprint(station.IP(), ":7444")), nil }
		}
		p := handset.New(handset.Config{
			Dir: s.PhoneDir(n), Engine: handset.EngineConfig(s.scenario, n), Shortcuts: phone.Shortcuts{Unfold: pages.Unfold}, Clock: s.clock, Book: s.Book,
			Dial: s.metered(link.Dialer{Connect: station.DialStation}, chatter.ToServer, chatter.FromServer), Peers: peers,
		})
		p.SetAwake(true)
		check(t, p.Boot(nil))
		s.phones = append(s.phones, p)
		check(t, p.StartListening())
	}
}

func (s *site) openApps(ctx context.Context) {
	reader := handset.NewReader()
	for n, p := range s.phones {
		p.Install(handset.Installation{Charts: s.Charts[workload.WardName(s.scenario.Ward(n))], Reader: reader, Decode: reader.Decode})
		s.chores.Go(func() { giveTurns(ctx, p, 4*time.Second*time.Duration(n)/time.Duration(s.scenario.Phones.Count)) })
	}
}

func (s *site) metered(dialer link.Dialer, out, in chatter.Way) transport.Dialer {
	return func(ctx context.Context, url string) (transport.Link, error) {
		ctx, bill := radio.WithBill(ctx)
		conn, err := dialer.Dial(ctx, url)
		if err != nil {
			return nil, err
		}
		return s.meter.Watch(conn, out, in, bill), nil
	}
}

// giveTurns stands in for the page of an app that staff are at.
func giveTurns(ctx context.Context, p *handset.Handset, rest time.Duration) {
	for ; wake.After(ctx, rest); rest = 250 * time.Millisecond {
		handset.Exhaust(func() app.Status {
			status, _ := p.App().Work(app.Occasion{Visible: true})
			return status
		})
	}
}

func (s *site) write(ctx context.Context, from float64) {
	for line, err := range workload.Generate(s.scenario.Workload()) {
		if err != nil {
			panic(err)
		} else if line.T < 0 {
			continue
		}
		if line.T += from; !wake.After(ctx, drilltime.Seconds(line.T-s.clock.T())) {
			return
		}
		p := s.phones[line.Phone]
		if line.Write.Kind == record.KindDose {
			s.chores.Go(func() { p.Confirm(line) })
		}
		p.Enter([]workload.Event{line}, false)
	}
}
