// Package handset is one of a drill's phones: the product's engine and host on a store of its own, with the means to
// harm it and to see what it really holds.
package handset

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/clinic/wardscope"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/phone/quiet"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/app"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store/diskstore"
	"lifeboat/internal/storage/store/memstore"
)

// MB is the megabyte of budgets and reports.
const MB = 1_000_000

// Config is what a handset is made of.
type Config struct {
	Dir       string
	Engine    phone.Config
	Shortcuts phone.Shortcuts
	Clock     *drilltime.Clock
	Book      Recorder
	Dial      transport.Dialer
	Discover  func(context.Context) []string
	Peers     Peers
	Durable   bool // its store waits for the device, because the machine itself may lose power
}

// A Recorder is told all that a phone writes, hears and holds. A logbook.Book is one.
type Recorder interface {
	Wrote(line workload.Event, id event.ID, refusal error, timed bool)
	Skip(lines int)
	Told(t float64, notices []phone.Notice)
	Saw(phone int, p event.Position)
	Indexed(p event.Position, id event.ID)
}

// EngineConfig is what a scenario says about one phone.
func EngineConfig(s *scenario.Scenario, n int) phone.Config {
	keep := s.RetentionOf(n)
	return phone.Config{
		Budget: int64(keep.MaxMB * MB), MaxAge: time.Duration(keep.MaxAgeH * float64(time.Hour)),
		Scope:      map[string]phone.Scope{"ward": wardscope.Keep, "touched": phone.Touched}[keep.Scope],
		SyncPeriod: drilltime.Seconds(s.Sync.PeriodS), SyncJitter: drilltime.Seconds(s.Sync.JitterS),
		KeepAll: keep.KeepAll,
	}
}

// A Handset is safe for concurrent use. While it is off, it takes no writes and holds nothing.
type Handset struct {
	cfg    Config
	skew   atomic.Int64 // of its calendar, in milliseconds
	notice wake.Signal
	sleep  sleepMeter
	app    atomic.Pointer[app.Guest] // see App

	mu     sync.Mutex // guards all below
	store  *folder.Store
	engine *phone.Phone
	host   *phonehost.Host // nil while it is off
	awake  bool
	device *quiet.Device // as this boot was last told of it
	peak   int64

	installed     *Installation   // nil if the phone has no app
	charts        *memstore.Store // its app's
	listens       bool
	stopListening func() error // nil for a phone that does not listen
}

// New makes a handset that is off.
func New(cfg Config) *Handset { return &Handset{cfg: cfg, notice: wake.New()} }

// Dir is the phone's data folder.
func (h *Handset) Dir() string { return h.cfg.Dir }

// Boot starts the phone on what its folder holds, or, given an invitation, as a new one that then enrols.
//
// Unless it is Durable, the store does not wait for the device: hundreds of phones that flushed one disk would be timing each other, and
// the server. A power cut still loses exactly what was not synced.
func (h *Handset) Boot(invitation *wire.Invitation) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.ownNewestSegment(); err != nil {
		return err
	}
	st, err := folder.OpenPhone(h.cfg.Dir, diskstore.Options{Budget: h.cfg.Engine.Budget, NoSync: !h.cfg.Durable, Revertible: phone.Revertible, Vital: phone.Vital, Spillable: phone.Spillable})
	if err != nil {
		return err
	}
	if invitation != nil {
		if err := errors.Join(phone.Create(st, *invitation, rand.Reader), st.Sync()); err != nil {
			return errors.Join(err, st.Close())
		}
	}
	engine, err := phone.Open(st, h.cfg.Engine)
	if err != nil {
		return errors.Join(err, st.Close())
	}
	engine.TakeShortcuts(h.cfg.Shortcuts)
	engine.Mesh().View().Shortcuts = h.cfg.Peers.Shortcuts
	h.store = st
	h.engine = engine
	h.device = nil
	return h.serve()
}

func (h *Handset) serve() error {
	h.host = phonehost.Start(h.engine, phonehost.Config{
		Store: h.store, Dial: h.cfg.Dial, Discover: h.cfg.Discover, Clock: h.now, Asleep: !h.awake, Report: h.report,
		DialPeer: h.cfg.Peers.Dial, FindPeers: h.cfg.Peers.Find, Topics: topics.Of, Quiet: h.noteDecision,
	})
	h.startApp()
	return h.listen()
}

// halt stops the host, and leaves the store open.
func (h *Handset) halt() {
	h.stopApp()
	if h.stopListening != nil {
		_ = h.stopListening() // it only closes connections
	}
	h.host.Close()
}

func (h *Handset) now() clock.Now {
	now := h.cfg.Clock.Now()
	now.Wall += h.skew.Load()
	return now
}

func (h *Handset) report(out phone.Output) {
	h.cfg.Book.Told(h.cfg.Clock.T(), out.Notices)
	if running := h.App(); running != nil {
		hollow(out.Charts)
		running.Report(out)
	}
	h.notice.Raise()
}

// CutPower turns the phone off, and loses what it had not synced.
func (h *Handset) CutPower() error { return h.stop((*folder.Store).CutPower) }

// Close turns the phone off, and keeps everything.
func (h *Handset) Close() error { return h.stop((*folder.Store).Close) }

func (h *Handset) stop(leave func(*folder.Store) error) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.host == nil {
		return nil
	}
	h.halt()
	h.host = nil
	h.engine = nil
	h.notePeak()
	return leave(h.store)
}

func (h *Handset) notePeak() {
	_, peak := h.store.Size()
	h.peak = max(h.peak, peak)
}

// use calls f with the running host, and reports whether there is one.
func (h *Handset) use(f func(*phonehost.Host)) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.host != nil {
		f(h.host)
	}
	return h.host != nil
}

// do calls f with the engine to itself, and reports whether the phone is on.
func (h *Handset) do(f func(*phone.Phone, clock.Now)) bool {
	return h.use(func(host *phonehost.Host) { host.Do(f) })
}

// Enter makes writes, each dated when it was due, and puts them in the book.
func (h *Handset) Enter(lines []workload.Event, timed bool) {
	book := h.cfg.Book
	var taken []event.ID
	on := h.do(func(p *phone.Phone, now clock.Now) {
		if held := p.RunStore().Holdings().Index; len(held) > 0 {
			book.Saw(lines[0].Phone, held[len(held)-1].Last())
		}
		for _, line := range lines {
			now.Wall = h.cfg.Clock.Epoch.Wall(line.T) + h.skew.Load()
			id, err := p.Write(now, line.Write)
			book.Wrote(line, id, err, timed)
			taken = append(taken, id)
		}
	})
	if !on {
		book.Skip(len(lines))
	} else if running := h.App(); running != nil {
		running.Wrote(taken)
	}
}

// Status is the engine's status, and whether the phone is on.
func (h *Handset) Status() (status phone.Status, on bool) {
	on = h.use(func(host *phonehost.Host) { status = host.Status() })
	return status, on
}

// Trouble says why the phone has no server, if it knows.
func (h *Handset) Trouble() (trouble error) {
	h.use(func(host *phonehost.Host) { trouble = host.Trouble() })
	return trouble
}

// Await returns once the status passes a test.
func (h *Handset) Await(ctx context.Context, test func(phone.Status) bool) error {
	for status, _ := h.Status(); !test(status); status, _ = h.Status() {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-h.notice:
		case <-time.After(20 * time.Millisecond):
		}
	}
	return nil
}

// Flush returns once all that the phone was given is durable, and in the book.
func (h *Handset) Flush(ctx context.Context) (err error) {
	h.use(func(host *phonehost.Host) { err = host.Flush(ctx) })
	return err
}

// SetAwake wakes the phone, or has it sleep once it has finished what it has begun.
func (h *Handset) SetAwake(awake bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.host != nil && h.awake != awake {
		h.host.SetAwake(awake)
	}
	h.awake = awake
}

// SyncNow has the phone copy recent changes without waiting for its period.
func (h *Handset) SyncNow() { h.use((*phonehost.Host).SyncNow) }

// PostponeSync has the phone wait a whole period before it syncs.
func (h *Handset) PostponeSync() { h.do((*phone.Phone).PostponeSync) }

// SetClock makes the phone's calendar wrong by so many seconds.
func (h *Handset) SetClock(offset float64) { h.skew.Store(int64(offset * 1000)) }

// SetBudget changes how many bytes the phone may keep.
func (h *Handset) SetBudget(bytes int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.cfg.Engine.Budget = bytes
	if h.host != nil {
		h.store.SetBudget(bytes)
		h.host.Do(func(p *phone.Phone, _ clock.Now) { p.SetBudget(bytes) })
	}
}

// PeakBytes is the most that the phone's folder has held.
func (h *Handset) PeakBytes() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.host != nil {
		h.notePeak()
	}
	return h.peak
}
