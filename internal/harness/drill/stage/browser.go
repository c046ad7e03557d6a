package stage

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/transport"
)

const (
	// browserDialTimeout is the app's own.
	browserDialTimeout = 8 * time.Second
	// After this many failures in a row, Chromium holds each new socket back for 1 to 5 s. Each failure fewer halves that.
	browserFailures = 16
	// screenHeldS is how long a screen stays on after the drill last saw a rebuild hold it.
	screenHeldS = 1
)

// dialAsBrowser makes one attempt to connect, which only TCP repeats. The product's own dialer knocks every 400 ms.
func (p *Phone) dialAsBrowser(ctx context.Context, url string) (transport.Link, error) {
	ctx, cancel := context.WithTimeout(ctx, browserDialTimeout)
	defer cancel()
	if err := drilltime.Pause(ctx, p.browserDelay()); err != nil {
		return nil, err
	}
	socket, err := p.station.Dial(ctx, "tcp", strings.TrimPrefix(url, "https://"))
	if err != nil {
		return nil, err
	}
	p.change(func() { p.unansweredSince = math.Inf(1) })
	conn, err := link.Dialer{Connect: func(context.Context, string, string) (net.Conn, error) { return socket, nil }}.Dial(ctx, url)
	if err != nil {
		socket.Close()
	}
	return conn, err
}

// browserDelay is how long the browser holds back a dial that is made now. It counts failures by the scenario's
// time, since few dials are really made while that is skipped.
func (p *Phone) browserDelay() time.Duration {
	now := p.stage.Clock.T()
	p.change(func() { p.unansweredSince = min(p.unansweredSince, now) })
	if p.stage.skipping.Load() && len(p.stage.Live()) > 0 {
		return 0
	}
	failures := min((now-p.state().unansweredSince)/browserDialTimeout.Seconds(), browserFailures)
	return drilltime.Seconds((1 + 4*rand.Float64()) * math.Exp2(failures-browserFailures))
}

// heldOpen reports whether a rebuild keeps the screen on, if the app is open.
func (p *Phone) heldOpen() bool {
	return !p.stage.Scenario.Sync.Background && slices.ContainsFunc(p.stage.Live(), func(live *Server) bool {
		state := server.State(live.Last().State)
		return live.Gauge != nil && (state == "" || state == server.Rebuilding) && p.linkable(live)
	})
}
