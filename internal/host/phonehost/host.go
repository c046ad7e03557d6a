// Package phonehost runs one phone engine: it gives it a link to a server, links to other phones, a clock and a disk.
//
// A process may run thousands. The package also builds for a browser, so it imports no network code.
package phonehost

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/phone/quiet"
	"lifeboat/internal/core/relay/mesh"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// ErrClosed is what a closed host answers.
var ErrClosed = errors.New("the phone has been stopped")

// Config is what a host needs. Only Store and Dial are required.
type Config struct {
	Store store.Store // the one that the engine was opened on
	Dial  transport.Dialer
	Clock clock.Source
	// Reserve, if set, has so many bytes of the store's storage set aside, in place of any earlier. See phone.ReserveBytes.
	Reserve func(bytes int64) error
	// Addresses are tried as well as those that the engine knows.
	Addresses []string
	// Skip, if set, leaves out the addresses for which it is true.
	Skip func(url string) bool
	// Discover, if set, looks for more addresses. It is called over and over while there is no link.
	Discover func(ctx context.Context) []string
	// DialPeer, if set, opens links to other phones, so that writes are copied while there is no server.
	DialPeer transport.Dialer
	// PeerURLs turns another phone's addresses into those that DialPeer is given. By default each gets "https://".
	PeerURLs func(addresses []string) []string
	// FindPeers, if set, searches once for other phones that listen.
	FindPeers func(ctx context.Context) []wire.Hub
	// Topics, if set, says which screens a write matters to, so that the phone takes part in the live view.
	Topics func(*event.Event) []post.Topic
	// Asleep starts the phone asleep.
	Asleep bool
	// Quiet, if set, is told over and over whether the phone may be suspended, on the same goroutine as Report.
	Quiet func(quiet.Decision)
	// Report, if set, is given each output that has notices, charts, colleagues' writes or a hang-up, once it is durable.
	// It is called in order, on one goroutine, and may call Do and Write. The engine goes on sending meanwhile.
	Report func(phone.Output)
	Log    *slog.Logger
}

// A Host runs one engine. Its methods are safe for concurrent use.
type Host struct {
	cfg     Config
	stop    context.CancelFunc
	life    context.Context //nolint:containedctx // links that other phones open end with it
	running sync.WaitGroup
	input   wake.Signal // the engine may have output
	woken   wake.Signal // the phone has woken
	seek    wake.Signal // its hub has found a server
	refused wake.Signal // the store does not sync

	unreported chan *step // from the pump to reportSteps

	endEnquiry context.CancelFunc // the pump's; nil unless the link is in doubt

	mu       sync.Mutex // guards the engine and all below
	phone    *phone.Phone
	session  *session // nil without a link
	peers    map[mesh.Link]*peer
	asleep   bool
	writes   writeNews
	flushers []chan struct{}
	settlers []chan struct{} // like flushers, but they do not wait for a disk that takes nothing
	trouble  error
	callers  []string // see Called

	putToSleep bool // by SetAwake, and not by the engine's own decision
}

// Start runs p until Close. From now on, p may be used only through the host.
func Start(p *phone.Phone, cfg Config) *Host {
	if cfg.Clock == nil {
		cfg.Clock = clock.System()
	}
	if cfg.PeerURLs == nil {
		cfg.PeerURLs = httpsURLs
	}
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	ctx, stop := context.WithCancel(context.Background())
	h := &Host{
		cfg: cfg, stop: stop, life: ctx, phone: p, asleep: cfg.Asleep, putToSleep: cfg.Asleep,
		input: wake.New(), woken: wake.New(), seek: wake.New(), refused: wake.New(), peers: map[mesh.Link]*peer{},
		unreported: make(chan *step, mostUnreported),
	}
	p.Mesh().View().Topics = cfg.Topics
	p.Mesh().SetEnabled(cfg.Clock(), cfg.DialPeer != nil && !cfg.Asleep)
	h.input.Raise()
	h.running.Go(func() { h.pump(ctx) })
	h.running.Go(h.reportSteps)
	h.running.Go(func() { h.stayLinked(ctx) })
	if cfg.Reserve != nil {
		h.running.Go(func() { h.keepReserve(ctx) })
	}
	return h
}

// Close stops the phone where it is, as a power cut would: call Flush first to keep the last writes.
// It leaves the store open, and the engine may be given to a new host.
func (h *Host) Close() {
	h.stop()
	h.running.Wait()
	h.Do(func(p *phone.Phone, now clock.Now) { p.Mesh().SetEnabled(now, false) })
}

// Do calls f with the engine to itself. What f learns may not be durable until the next Flush.
func (h *Host) Do(f func(p *phone.Phone, now clock.Now)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f(h.phone, h.cfg.Clock())
	h.input.Raise()
}

// Aside lets the engine go on while f does something long. Only a function that was given to Do may call it, and must
// then take nothing that it has learnt of the engine to be still true.
func (h *Host) Aside(f func()) {
	h.mu.Unlock()
	defer h.mu.Lock()
	f()
}

// Write takes a write, or says why it is refused. It does not wait for the disk: a notice reports it local.
func (h *Host) Write(w event.Write) (id event.ID, err error) {
	h.Do(func(p *phone.Phone, now clock.Now) { id, err = p.Write(now, w) })
	return id, err
}

// SyncNow has the phone copy recent changes without waiting for its period.
func (h *Host) SyncNow() { h.Do((*phone.Phone).Sync) }

// Status returns the engine's status.
func (h *Host) Status() phone.Status {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.phone.Status()
}

// Flush waits until all that the engine has been given is durable and reported.
func (h *Host) Flush(ctx context.Context) error { return h.await(ctx, &h.flushers) }

// await joins a list that the pump's next step takes.
func (h *Host) await(ctx context.Context, list *[]chan struct{}) error {
	done := make(chan struct{})
	h.Do(func(*phone.Phone, clock.Now) { *list = append(*list, done) })
	select {
	case <-done:
		return nil
	case <-h.life.Done():
		return ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}
