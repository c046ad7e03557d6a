package history

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

// stuckAfter is how long one step of the history may take before the product is taken to have hung.
const stuckAfter = 2 * time.Minute

// perGrownWrite is added to that for each write that was grown, since the phones' first sync brings their shares of them all.
const perGrownWrite = 30 * time.Microsecond

// A Plan says what past a site is to have.
type Plan struct {
	Scenario *scenario.Scenario
	Source   workload.Source
	Input    string          // tells one file of events from another; empty for the generator
	Writes   int             // about how many come before Until
	From     float64         // no write is due before this
	Until    float64         // writes due before this are history
	Steps    []scenario.Step // those that fall before Until, in order
	Say      func(format string, args ...any)
}

// epoch is the generator's own date, and today's for a file of events.
func (p Plan) epoch() drilltime.Epoch {
	if p.Input == "" {
		return drilltime.Epoch(workload.Zero.UnixMilli())
	}
	return drilltime.Epoch(time.Now().Unix() * 1000)
}

// A past is a site whose history is being played.
type past struct {
	Plan
	site     *Site
	clock    *drilltime.Clock
	server   *serverhost.Host
	phones   []*handset.Handset // nil for one that joins later, or has left
	founders int                // how many phones the site began with
	grown    int                // writes
	pages    *handset.Pages
	traffic  atomic.Int64
}

// Prepare makes a new site in dir, enrols its phones and plays its history.
func Prepare(ctx context.Context, dir string, plan Plan) (*Site, error) {
	site := &Site{Dir: dir, Charts: map[string]handset.Charts{}, Book: logbook.New(plan.Scenario.Phones.Count), Epoch: plan.epoch()}
	p := &past{Plan: plan, site: site, pages: handset.NewPages(), clock: drilltime.New(site.Epoch, plan.From-1)}
	if err := p.found(ctx); err != nil {
		return nil, err
	}
	if err := p.openServer(); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancelCause(ctx)
	served := make(chan error, 1)
	go func() {
		err := p.server.Run(ctx)
		stop(err)
		served <- err
	}()
	err := p.enrol(ctx)
	if err == nil && p.grown > 0 {
		p.Say("history: the phones' first sync, and the directory")
		err = p.awaitDirectory(ctx)
	}
	if err == nil {
		err = p.play(ctx)
	}
	if err == nil {
		err = p.fetchCharts(ctx)
	}
	err = errors.Join(err, p.closePhones())
	stop(nil)
	site.AirBytes = p.traffic.Load()
	return site, errors.Join(err, <-served)
}

// found makes the kit and the first server's folder.
func (p *past) found(ctx context.Context) error {
	if p.Scenario.PlayedHours > 0 {
		return p.growStart(ctx)
	}
	dir := p.site.ServerDir(scenario.FirstServer)
	k, err := kit.New("Drill", nil, time.UnixMilli(p.clock.Now().Wall), rand.Reader)
	if err != nil {
		return err
	}
	return errors.Join(folder.Init(dir, k), k.Save(p.site.Kit()))
}

func (p *past) openServer() (err error) {
	s := p.Scenario
	dir := p.site.ServerDir(scenario.FirstServer)
	p.server, err = serverhost.Open(serverhost.Config{
		Dir: dir, Listen: "127.0.0.1:0", URLs: []string{URL(0)}, Clock: p.clock.Now, Disk: diskstore.Options{NoSync: true},
		Opened: func(s *server.Server) { s.SetHasty(p.hasty()) },
		Server: server.Config{
			Essential: record.EssentialKinds, Care: clinic.Care{}, NoCustody: !s.Custody, PageSize: s.Server.PageSize,
			SyncPeriod: drilltime.Seconds(s.Sync.PeriodS),
		},
	})
	return err
}

// enrol joins the site's first phones one by one, so that there are some to hold the roster, and the rest together.
func (p *past) enrol(ctx context.Context) error {
	const first = 4
	if err := p.awaitServer(ctx); err != nil {
		return err
	}
	p.phones = make([]*handset.Handset, p.Scenario.Phones.Count)
	var founders []int
	for n := range p.phones {
		if _, late := p.Scenario.JoinsAt(n); !late {
			founders = append(founders, n)
		}
	}
	p.founders = len(founders)
	if err := wake.Each(ctx, founders[:min(first, len(founders))], 1, p.join); err != nil {
		return err
	}
	if err := wake.Each(ctx, founders[min(first, len(founders)):], 64, p.join); err != nil {
		return err
	}
	// A real site's founding is over once its phones have run together for a while, which a fast-forwarded one's do not.
	var refusal error
	err := p.server.Do(ctx, func(s *server.Server) { refusal = s.ConfirmRoster() })
	return errors.Join(err, refusal)
}

func (p *past) join(ctx context.Context, n int) error {
	engine := handset.EngineConfig(p.Scenario, n)
	engine.SyncPeriod = 100 * 365 * 24 * time.Hour // play says when
	shortcuts := phone.Shortcuts{Unfold: p.pages.Unfold, Hasty: p.hasty()}
	if engine.MaxAge > 0 {
		shortcuts.AgedBefore = p.site.Epoch.Wall(p.Until-engine.MaxAge.Seconds()) / 1000
	}
	h := handset.New(handset.Config{Dir: p.site.PhoneDir(n), Engine: engine, Shortcuts: shortcuts, Clock: p.clock, Book: p.site.Book, Dial: p.dial})
	p.phones[n] = h
	var invitation wire.Invitation
	var refusal error
	err := p.server.Do(ctx, func(s *server.Server) {
		invitation, refusal = s.Invite(scenario.PhoneName(n), workload.WardName(p.Scenario.Ward(n)), false)
	})
	if err := errors.Join(err, refusal); err != nil {
		return fmt.Errorf("inviting %s: %w", scenario.PhoneName(n), err)
	}
	h.SetAwake(true)
	if err := h.Boot(&invitation); err != nil {
		return err
	}
	return p.await(ctx, n, "enrol", func(s phone.Status) bool { return s.Enrolled })
}

func (p *past) await(ctx context.Context, n int, what string, test func(phone.Status) bool) error {
	ctx, cancel := context.WithTimeout(ctx, stuckAfter+time.Duration(p.grown)*perGrownWrite)
	defer cancel()
	if err := p.phones[n].Await(ctx, test); err != nil {
		status, _ := p.phones[n].Status()
		return fmt.Errorf("waiting for %s to %s, at %+v: %w", scenario.PhoneName(n), what, status, err)
	}
	return nil
}

func (p *past) closePhones() error {
	var mu sync.Mutex
	return wake.Each(context.Background(), p.phones, runtime.GOMAXPROCS(0), func(_ context.Context, h *handset.Handset) error {
		if h == nil {
			return nil
		}
		err := h.Close()
		mu.Lock()
		defer mu.Unlock()
		p.site.PeakBytes = max(p.site.PeakBytes, h.PeakBytes())
		return err
	})
}
