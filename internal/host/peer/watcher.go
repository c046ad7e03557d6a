package peer

import (
	"context"
	"crypto/rand"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/host/link"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/trust"
)

const (
	askEvery = 500 * time.Millisecond
	// askRarely is how often a mirror is asked, and asks while it is at rest.
	askRarely  = 15 * time.Minute
	maxWatched = 64
)

// Config is what a Watcher needs.
type Config struct {
	Identity trust.Server
	URL      func() string // this server's
	Machine  string
	// Standing says whether this server takes phones, and in which term it is stamping. It is given the caller's
	// introduction, which may be an old one played again.
	Standing func(ctx context.Context, caller Claim) Standing
	// Standby, if set, says whether this server is to introduce itself as one.
	Standby func() bool
	// Mirror has this server introduce itself as one. AtRest must then say whether it has no need of news.
	Mirror bool
	AtRest func() bool
	Dialer link.Dialer
	Log    *slog.Logger
}

// A Sighting is a claim that came straight from its server.
type Sighting struct {
	Claim
	Address string    // where it was asked
	At      time.Time // when it answered
	// Trip is how long its answers take. The next one comes that much later than it would over a cable.
	Trip time.Duration
}

// A Watcher keeps asking each server that it knows of, and answers those that ask.
type Watcher struct {
	cfg       Config
	process   string
	transport *http.Transport
	ctx       context.Context
	stop      context.CancelFunc

	mu        sync.Mutex
	asked     map[string]chan struct{} // closed once the first question is answered or has failed
	trying    map[string]bool
	sightings map[string]Sighting
	disowned  map[trust.Key]bool
	mirrors   map[string]bool // the addresses whose servers last introduced themselves as mirrors
}

// NewWatcher returns a watcher that knows of no server.
func NewWatcher(cfg Config) *Watcher {
	ctx, stop := context.WithCancel(context.Background())
	w := &Watcher{
		cfg: cfg, process: rand.Text(), ctx: ctx, stop: stop,
		asked: map[string]chan struct{}{}, sightings: map[string]Sighting{}, disowned: map[trust.Key]bool{}, mirrors: map[string]bool{},
		trying: map[string]bool{},
	}
	w.transport = &http.Transport{DialTLSContext: w.dial, DisableCompression: true}
	return w
}

// dial ends with the watcher, since a transport lets a dial outlive its request.
func (w *Watcher) dial(_ context.Context, network, address string) (net.Conn, error) {
	return w.cfg.Dialer.DialTLS(w.ctx, network, address)
}

// Close ends the asking.
func (w *Watcher) Close() {
	w.stop()
	w.transport.CloseIdleConnections()
}

// Watch adds addresses to ask at. This server's own, and those already watched, are ignored.
func (w *Watcher) Watch(urls ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, url := range urls {
		if url != w.cfg.URL() && w.asked[url] == nil && len(w.asked) < maxWatched {
			asked := make(chan struct{})
			w.asked[url] = asked
			go w.watch(url, sync.OnceFunc(func() { close(asked) }))
		}
	}
}

// Try asks once at each of some addresses that nobody has vouched for, and watches those at which a server of the site
// answers. It does not wait. So no number of false hints can take the place of a true one.
func (w *Watcher) Try(urls ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, url := range urls {
		if url != w.cfg.URL() && w.asked[url] == nil && !w.trying[url] {
			w.trying[url] = true
			go w.try(url)
		}
	}
}

func (w *Watcher) try(url string) {
	if _, err := w.ask(w.ctx, url, &path{}); err == nil {
		w.Watch(url)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.trying, url)
}

// Addresses is all that are watched, in order.
func (w *Watcher) Addresses() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Sorted(maps.Keys(w.asked))
}

func (w *Watcher) watch(url string, asked func()) {
	defer asked()
	var way path
	for first, answering := true, false; ; first = false {
		claim, err := w.ask(w.ctx, url, &way)
		switch {
		case claim.Process == w.process || w.ctx.Err() != nil:
			return
		case err == nil:
			w.saw(Sighting{Claim: claim, Address: url, At: time.Now(), Trip: way.trip()})
			if !answering {
				w.cfg.Log.Info("another server answers", "peer", url, "leading", claim.Leading)
			}
		case first || answering:
			w.cfg.Log.Info("another server does not answer", "peer", url, "reason", err)
		}
		answering = err == nil
		asked()
		w.pause(url)
	}
}

// pause waits until an address is next to be asked.
func (w *Watcher) pause(url string) {
	for began := time.Now(); wake.After(w.ctx, askEvery) && time.Since(began) < askRarely; {
		w.mu.Lock()
		rests := w.mirrors[url] || w.cfg.Mirror && w.cfg.AtRest()
		w.mu.Unlock()
		if !rests {
			return
		}
	}
}

// meet watches a server that has introduced itself. A mirror that is started again as a leader is asked at once.
func (w *Watcher) meet(url string, mirror bool) {
	w.Watch(url)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.asked[url] != nil {
		w.mirrors[url] = mirror
	}
}

func (w *Watcher) saw(s Sighting) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := w.sightings[s.Address]; last.Key == s.Key && !s.Leading && s.Verdict == "" {
		s.Verdict = last.Verdict // a server that is stopping gives none, and has not changed its mind
	}
	w.sightings[s.Address] = s
}

// AwaitFirstRound returns once every address has been asked, or ctx has ended.
func (w *Watcher) AwaitFirstRound(ctx context.Context) {
	w.mu.Lock()
	rounds := slices.Collect(maps.Values(w.asked))
	w.mu.Unlock()
	for _, asked := range rounds {
		select {
		case <-asked:
		case <-ctx.Done():
		}
	}
}

// Disown has a server's answers count for nothing, for good. Its address is still asked, since another may come there.
func (w *Watcher) Disown(key trust.Key) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.disowned[key] = true
}

// DisownedAt reports whether the server that last answered at an address is disowned.
func (w *Watcher) DisownedAt(address string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	s, seen := w.sightings[address]
	return seen && w.isDisowned(s)
}

// isDisowned is true too of every server of an earlier kit than this one's. It needs the lock.
func (w *Watcher) isDisowned(s Sighting) bool {
	return w.disowned[s.Key] || !s.Kit.Extends(w.cfg.Identity.Cert.Lineage)
}

// Since returns the last sighting at each address that has answered since t, but for those of disowned servers.
// It allows each server its Trip, so that one that is far off does not seem silent between two answers.
func (w *Watcher) Since(t time.Time) []Sighting {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(w.sightings)), func(s Sighting) bool { return s.At.Add(s.Trip).Before(t) || w.isDisowned(s) })
}
