package serverhost

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/peer"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/trust"
)

// This file is a mirror's side of the calls that callout.go makes.

// anyCaller stands for the leader's address at a mirror that has been given none, and has not yet been called.
const anyCaller = "the site, when it calls"

// incomingCalls hands a mirror's engine the newest call from a leader, in place of whatever link it has.
type incomingCalls struct {
	mu      sync.Mutex
	waiting chan transport.Link // it has room for one
	inUse   transport.Link      // the engine's last link, however it came
	called  bool                // that came by a call, or is about to be replaced by one
}

func (c *incomingCalls) offer(conn transport.Link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	select {
	case stale := <-c.waiting:
		stale.Close()
	default:
	}
	if c.inUse != nil {
		c.inUse.Close() // the leader calls again only when it has given that up
	}
	c.inUse, c.called = nil, true
	c.waiting <- conn
}

// wasCalled reports whether the last link came by a call.
func (c *incomingCalls) wasCalled() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.called
}

// or gives a dialer that takes a call if one comes before dial has opened a link.
func (c *incomingCalls) or(dial transport.Dialer) transport.Dialer {
	return func(ctx context.Context, url string) (transport.Link, error) {
		dialling, stop := context.WithCancel(ctx)
		defer stop()
		dialled, failed := make(chan transport.Link), make(chan error, 1)
		if url != anyCaller && len(c.waiting) == 0 {
			go dialInto(dialling, dial, url, dialled, failed)
		}
		select {
		case conn := <-c.waiting:
			return c.use(conn, true), nil
		case conn := <-dialled:
			return c.use(conn, false), nil
		case err := <-failed:
			return nil, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func dialInto(ctx context.Context, dial transport.Dialer, url string, dialled chan<- transport.Link, failed chan<- error) {
	conn, err := dial(ctx, url)
	if err != nil {
		failed <- err
		return
	}
	select {
	case dialled <- conn:
	case <-ctx.Done():
		conn.Close()
	}
}

func (c *incomingCalls) use(conn transport.Link, called bool) transport.Link {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.inUse, c.called = conn, called
	return conn
}

func (h *Host) acceptCall(w http.ResponseWriter, r *http.Request) {
	conn, err := link.Accept(w, r)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), introduceWithin)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	switch err := h.answerLeader(ctx, conn); {
	case errors.As(err, new(refusedCall)):
		_ = conn.Write(wire.Encode(&wire.Refusal{Reason: err.Error()})) // the link is closed either way
	case err == nil && keep():
		h.callsIn.offer(conn)
	}
}

// answerLeader checks a caller's claim before anything else, so that no stranger can take the place of the true link.
func (h *Host) answerLeader(ctx context.Context, conn transport.Link) error {
	message, err := conn.Read()
	if err != nil {
		return err
	}
	leader, err := peer.ReadIntroduction(message, h.Identity().Site, conn.Binding())
	switch {
	case err != nil:
		return refusedCall{err}
	case !h.cfg.Mirror:
		return refusedCall{errors.New("this server is not running as a mirror")}
	case !leader.Leading:
		return ErrUnavailable
	case h.Locked():
		if err := h.takeKeyFrom(conn, leader.URL); err != nil {
			return err
		}
	}
	if h.refuses(ctx, leader.Cert) {
		return refusedCall{errors.New("the calling server has been revoked, or is of an earlier kit")}
	}
	h.peers.Met(leader, leader.URL)
	claim, err := h.peers.Introduce(h.followersStanding(), conn.Binding())
	if err != nil {
		return err
	}
	return conn.Write(claim)
}

// refuses reports whether the roster is known to shut a server out. The protocol's own handshake checks that again.
func (h *Host) refuses(ctx context.Context, other trust.Cert) (refused bool) {
	_ = h.WithRoster(ctx, func(known *roster.Roster, _ time.Time) { refused = known.Refuses(other) })
	return refused
}
