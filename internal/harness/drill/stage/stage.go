// Package stage is a drill's site while it runs: its phones, its servers and the radio between them, and all that a
// timeline can do to them. One goroutine directs it.
package stage

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/harness/drill/chatter"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/harness/drill/history"
	"lifeboat/internal/harness/drill/radio"
	"lifeboat/internal/harness/drill/rig"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/host/wake"
)

// Config is what a stage is set with.
type Config struct {
	Scenario *scenario.Scenario
	Site     *history.Site
	Clock    *drilltime.Clock
	Program  string // the lifeboat binary
	LogDir   string
	Profile  bool // each rebuild leaves a CPU profile beside its log
	Say      func(format string, args ...any)
}

// A Stage is a running site.
type Stage struct {
	Config
	Air      *radio.Network
	Channels []*Channel
	Phones   []*Phone
	Chatter  chatter.Meter

	cable      *radio.Channel // joins the servers to each other
	pages      *handset.Pages
	reader     *handset.Reader
	sides      map[string]int // of the servers, by name
	divided    bool
	partitions int // so far
	strangers  []*stranger
	writer     *writer
	lastToDie  *lastWord
	harmed     atomic.Int32  // phones lost, wiped, restored, corrupted or squeezed
	lastSkip   time.Duration // how far the latest hop went
	unaged     time.Duration // the part of that which the phones' timers have yet to see
	skipping   atomic.Bool
	hurried    atomic.Bool // see Hurry

	hops atomic.Int64 // how many times skipping has ended

	views      live.Shortcuts
	turns      turnCount
	outageFrom float64 // when a server last died

	ctx     context.Context //nolint:containedctx // the life of the goroutines below
	stop    context.CancelFunc
	chores  sync.WaitGroup
	errands atomic.Int32 // an operator's, not yet done

	mu      sync.Mutex // guards all below, which background work also uses
	servers []*Server  // every start, in order
	charts  []float64  // how long each chart read took, in seconds
	lies    []string
	notes   []string
}

// A Channel is one of the scenario's.
type Channel struct {
	*radio.Channel
	down     atomic.Int32 // how many steps hold it down
	degraded int
}

// Open starts the first server and the phones on a prepared site. Close must be called even if it fails.
func Open(ctx context.Context, cfg Config) (*Stage, error) {
	s := &Stage{Config: cfg, Air: radio.New(cfg.Scenario.Seed), sides: map[string]int{}, pages: handset.NewPages(), reader: handset.NewReader()}
	s.views = live.Shortcuts{Check: handset.SharedChecks(), Skipping: s.skipping.Load}
	s.ctx, s.stop = context.WithCancel(ctx)
	for _, c := range cfg.Scenario.Radio() {
		s.Channels = append(s.Channels, &Channel{Channel: s.Air.AddChannel(c)})
	}
	s.cable = s.Air.AddChannel(radio.Config{QueueBytes: 1 << 20})
	now := cfg.Clock.T()
	var serving []*Phone
	for n := range cfg.Scenario.Phones.Count {
		s.Phones = append(s.Phones, s.newPhone(n))
		if stay := cfg.Scenario.StayOf(n, now); stay.Has(now) {
			serving = append(serving, s.Phones[n])
		} else if stay.From < now {
			s.Phones[n].enrolled = true // it has left, and is still on the roster
		}
	}
	if err := each(serving, func(p *Phone) error { return p.boot(nil) }); err != nil {
		return s, err
	}
	first := &Server{Name: scenario.FirstServer}
	first.copies = slices.ContainsFunc(cfg.Scenario.Timeline, func(step scenario.Step) bool { return step.Disk == "usb" })
	if err := s.launch(first, false); err != nil {
		return s, err
	}
	if err := s.introduce(first, serving); err != nil {
		return s, err
	}
	return s, s.awaitReady(first)
}

// awaitReady waits for the first server to have read its disk, and to fill its USB stick if it has one.
func (s *Stage) awaitReady(first *Server) error {
	ctx, cancel := context.WithTimeoutCause(s.ctx, 10*time.Minute, errors.New("the first server never became ready"))
	defer cancel()
	for {
		s.Tend(s.Clock.T(), s.Clock.T(), false)
		role, err := first.Role(ctx)
		if err == nil && (!first.copies || role.USB != nil && role.USB.State == "current") && first.Last().State != "" {
			return nil
		}
		if err := errors.Join(s.Crashed(), drilltime.Pause(ctx, 20*time.Millisecond)); err != nil {
			return err
		}
	}
}

// Close ends every process and goroutine.
func (s *Stage) Close() error {
	s.stop()
	for _, server := range s.Live() {
		s.kill(server)
	}
	s.Air.Close()
	s.chores.Wait()
	var err error
	for _, foreign := range s.strangers {
		err = errors.Join(err, foreign.CutPower())
	}
	return errors.Join(err, each(s.Phones, func(p *Phone) error { return p.CutPower() }))
}

// Traffic is that of the scenario's channels so far, added together.
func (s *Stage) Traffic() (all radio.Counters) {
	for _, c := range s.Channels {
		all = all.Plus(c.Counters())
	}
	return all
}

// SetSkipping lifts the radio's limits while time is being skipped, or puts them back.
// The servers time no transfer meanwhile, or they would take every phone for a fast one.
func (s *Stage) SetSkipping(on bool) error {
	if !on {
		s.Air.SetInstant(false)
		s.hops.Add(1)
	}
	s.skipping.Store(on)
	err := s.adjustServers(func(_ *Server, r *rig.Settings) { r.Skipping = on })
	if on {
		s.Air.SetInstant(true)
	}
	return err
}

// Note records something that the reader of the report should know, though it breaks no promise.
func (s *Stage) Note(format string, args ...any) {
	s.Say(format, args...)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.notes = append(s.notes, fmt.Sprintf(format, args...))
}

// lie records a false claim that the stage itself has caught.
func (s *Stage) lie(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lies = append(s.lies, fmt.Sprintf(format, args...))
}

// Remarks returns the notes, the false claims, and the time that each chart read took.
func (s *Stage) Remarks() (notes, lies []string, chartReads []float64) {
	for _, visitor := range s.strangers {
		s.checkStranger(visitor)
	}
	s.noteStarvedApps()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.notes, s.lies, s.charts
}

// each calls f for every item, on all cores.
func each[T any](items []T, f func(T) error) error {
	return wake.Each(context.Background(), items, runtime.GOMAXPROCS(0), func(_ context.Context, item T) error { return f(item) })
}
