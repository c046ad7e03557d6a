package serverhost

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"lifeboat/internal/clock"
	"lifeboat/internal/event"
	"lifeboat/internal/phone"
	"lifeboat/internal/phonehost"
	"lifeboat/internal/store"
	"lifeboat/internal/wake"
)

const (
	// silence is how long a spare waits before it takes over. A needless takeover costs a term, and loses nothing.
	silence = 3 * time.Second
	// silenceJitter keeps two spares from taking over together.
	silenceJitter = 700 * time.Millisecond
)

// follow keeps a full copy of the server at leader, and hands it what it lacks, until ctx ends or it goes silent.
func (h *Host) follow(ctx context.Context, leader string) error {
	engine, err := phone.OpenMirror(h.store, h.Identity(), h.cfg.Server.Random)
	if err != nil {
		return fmt.Errorf("reading %s: %w", h.Dir(), err)
	}
	h.cfg.Log.Info("this server is a spare", "following", leader)
	var heard pulse
	heard.beat()
	disk := &watchedStore{Store: h.store}
	mirror := phonehost.Start(engine, phonehost.Config{
		Store: disk, Clock: h.cfg.Clock, Log: h.cfg.Log, Dial: heard.tap(h.cfg.Dialer.Dial),
		Addresses: []string{leader}, Skip: func(url string) bool { return url != leader },
	})
	h.setRole(role{mirror: mirror, disk: disk, following: leader})
	defer mirror.Close()
	defer h.setRole(role{})

	for patience := silence + rand.N(silenceJitter); wake.After(ctx, reviewEvery); {
		if since := time.Now().Add(-patience); !heard.since(since) && !h.ledSince(mirror, leader, since) {
			h.cfg.Log.Warn("the other server has gone silent; taking over", "peer", leader)
			return nil
		}
	}
	return nil
}

// ledSince reports whether the server at leader has said since t that it is leading, and may be believed.
func (h *Host) ledSince(mirror *phonehost.Host, leader string, t time.Time) (led bool) {
	mirror.Do(func(p *phone.Phone, _ clock.Now) {
		h.peers.Watch(p.Roster().Addresses()...)
		for _, s := range h.peers.Since(t) {
			led = led || s.Address == leader && s.Leading && !p.Roster().ServerRevoked(s.Key)
		}
	})
	return led
}

func copyOf(mirror *phonehost.Host) *Copy {
	var c Copy
	mirror.Do(func(p *phone.Phone, _ clock.Now) {
		var spans []event.Span
		for _, item := range p.Stock().Items() {
			spans = append(spans, item.Span)
		}
		status := p.Status()
		c = Copy{Connected: status.Online, Entries: event.SpansOf(spans...).Len(), Bytes: status.Bytes}
		c.Bodies = p.Stock().Holdings().Whole.Union(p.Stock().Holdings().Sliced)
	})
	return &c
}

// A watchedStore remembers how its last sync went.
type watchedStore struct {
	store.Store
	failed atomic.Pointer[error]
}

func (s *watchedStore) Sync() error {
	err := s.Store.Sync()
	s.failed.Store(&err)
	return err
}

func (s *watchedStore) failure() error {
	if err := s.failed.Load(); err != nil && *err != nil {
		return fmt.Errorf("%w: %w", ErrDiskFull, *err)
	}
	return nil
}

// A pulse notes when the leader last sent its spare anything. On a crowded channel the questions to a peer may
// time out while the copy still flows, and that is no silence.
type pulse struct{ last atomic.Pointer[time.Time] }

func (p *pulse) beat() { p.last.Store(new(time.Now())) }

func (p *pulse) since(t time.Time) bool { return p.last.Load().After(t) }

func (p *pulse) tap(dial phonehost.Dialer) phonehost.Dialer {
	return func(ctx context.Context, url string) (phonehost.Link, error) {
		conn, err := dial(ctx, url)
		if err != nil {
			return nil, err
		}
		return tappedLink{Link: conn, pulse: p}, nil
	}
}

type tappedLink struct {
	phonehost.Link
	pulse *pulse
}

func (l tappedLink) Read() ([]byte, error) {
	message, err := l.Link.Read()
	if err == nil {
		l.pulse.beat()
	}
	return message, err
}
