package serverhost

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server/reading/auditing"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/peer"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

const (
	// silence is how long a spare waits before it takes over. A needless takeover costs a term, and loses nothing.
	silence = 3 * time.Second
	// silenceJitter keeps two spares from taking over together.
	silenceJitter = 700 * time.Millisecond
	// tripsToRedial is how many round trips pass between the loss of a link and the leader's next word. A spare waits that much longer.
	tripsToRedial = 4
	// longestTrip bounds that wait, since a leader that is cut off must know by when its spare has taken over.
	longestTrip = 5 * time.Second
	// longestLook is the most silence that a spare counts from one look to the next.
	longestLook = 500 * time.Millisecond
)

// follow keeps a full copy of the server at leader, and hands it what it lacks, until ctx ends or it is time to take
// over: the leader has gone silent, is revoked or has a far slower disk, or more phones are stranded here than it has.
func (h *Host) follow(ctx context.Context, leader string) (stranded bool, err error) {
	onCable := silence + rand.N(silenceJitter)
	patience := onCable
	watch := silenceWatch{looked: time.Now()}
	err = h.mirrorUntil(ctx, leader, func(r role, heard *pulse) bool {
		now := time.Now()
		sighting, led := h.ledSince(r.mirror, leader, now.Add(-patience))
		if led {
			patience = onCable + tripsToRedial*min(sighting.Trip, longestTrip)
		}
		standing := sighting.Standing
		if h.peers.DisownedAt(leader) {
			h.cfg.Log.Warn("the other server has been revoked; taking over", "peer", leader)
			return true
		}
		if watch.look(now, sighting.At, *heard.last.Load()) > patience {
			h.cfg.Log.Warn("the other server has gone silent; taking over", "peer", leader)
			return true
		}
		if led && h.Fault() == nil && h.relief.begin(standing, &h.store.syncs, time.Now()) {
			h.cfg.Log.Warn("the other server's disk is very slow; taking over", "peer", leader, "sync_ms", standing.CrawlMS)
			stranded = true // its phones need as long to come here
			return true
		}
		stranded = led && r.callers.stranded(time.Now()) > standing.Phones
		if stranded {
			h.cfg.Log.Warn("phones cannot reach the other server; taking over", "peer", leader)
		}
		return stranded
	})
	return stranded, err
}

// A silenceWatch counts only the silence that its spare was listening to. One that has itself stood still, or whose whole
// machine has, could have heard nothing meanwhile.
type silenceWatch struct {
	looked time.Time
	silent time.Duration
}

// look gives the length of the silence, from the times at which the leader was last heard in each way.
func (w *silenceWatch) look(now time.Time, heard ...time.Time) time.Duration {
	w.silent += min(now.Sub(w.looked), longestLook)
	w.looked = now
	for _, at := range heard {
		w.silent = min(w.silent, now.Sub(at))
	}
	return w.silent
}

// copyOnly follows whichever server leads, and returns when another does. While none does, it waits.
func (h *Host) copyOnly(ctx context.Context, known *roster.Roster) error {
	addresses := slices.DeleteFunc(slices.Concat(h.cfg.Peers, known.Addresses()), func(url string) bool { return url == h.URL() })
	following := append(addresses, anyCaller)[0]
	if leader, ok := h.outrankedBy(peer.Standing{}); ok {
		following = leader.Address
	}
	rest := h.restWhileLinked()
	defer h.resting.Store(false)
	return h.mirrorUntil(ctx, following, func(r role, heard *pulse) (moved bool) {
		rest(r.mirror)
		if r.mirror.Status().Online {
			h.noteContact(*heard.last.Load())
		} else { // a blank mirror has no roster, and knows of the leader only from a spare that has sent it on
			r.mirror.Do(func(p *phone.Phone, _ clock.Now) { h.peers.Watch(p.Addresses()...) })
		}
		if _, led := h.ledSince(r.mirror, following, time.Now().Add(-silence)); !led && !h.callsIn.wasCalled() {
			_, moved = h.outrankedBy(peer.Standing{})
		}
		return moved
	})
}

// mirrorUntil runs the mirror engine against the server at leader, until ctx ends or done says so.
func (h *Host) mirrorUntil(ctx context.Context, leader string, done func(role, *pulse) bool) error {
	engine, err := phone.OpenMirror(h.store, h.Identity(), h.cfg.Server.Random)
	if err != nil {
		return fmt.Errorf("reading %s: %w", h.Dir(), err)
	}
	auditing.StandDown(h.store, func(e access.Entry) { engine.LogAtMirror(e, false) })
	dial := transport.Dialer(h.cfg.Dialer.Dial)
	if h.cfg.Mirror {
		engine.SaveData()
		dial = h.callsIn.or(dial)
	}
	h.cfg.Log.Info("this server is a spare", "following", leader)
	var heard pulse
	heard.beat()
	mirror := phonehost.Start(engine, phonehost.Config{
		Store: h.store, Clock: h.cfg.Clock, Log: h.cfg.Log, Dial: heard.tap(dial),
		Addresses: []string{leader}, Skip: func(url string) bool { return url != leader },
	})
	spare := role{mirror: mirror, following: leader, callers: &callers{}}
	h.setRole(spare)
	defer mirror.Close()
	defer h.setRole(role{})

	for finished := false; !finished && wake.After(ctx, reviewEvery); {
		h.spareTurns.run(func() { finished = done(spare, &heard) })
	}
	return nil
}

// ledSince reports whether the server at leader has said since t that it is leading, and may be believed.
func (h *Host) ledSince(mirror *phonehost.Host, leader string, t time.Time) (sighting peer.Sighting, led bool) {
	mirror.Do(func(p *phone.Phone, _ clock.Now) {
		h.watchAll(p.Roster())
		h.heed(p.Roster())
	})
	for _, s := range h.peers.Since(t) {
		if s.Address == leader && s.Leading {
			return s, true
		}
	}
	return sighting, false
}

func copyOf(mirror *phonehost.Host) *Copy {
	var c Copy
	mirror.Do(func(p *phone.Phone, _ clock.Now) {
		var spans []event.Span
		for _, item := range p.RunStore().Items() {
			spans = append(spans, item.Span)
		}
		status := p.Status()
		c = Copy{Connected: status.Online, Entries: event.SpansOf(spans...).Len(), Bytes: status.Bytes}
		c.Bodies = p.RunStore().Holdings().Whole.Union(p.RunStore().Holdings().Sliced)
	})
	return &c
}

// A pulse notes when the leader last sent its spare anything. On a crowded channel the questions to a peer may
// time out while the copy still flows, and that is no silence.
type pulse struct{ last atomic.Pointer[time.Time] }

func (p *pulse) beat() { p.last.Store(new(time.Now())) }

func (p *pulse) tap(dial transport.Dialer) transport.Dialer {
	return func(ctx context.Context, url string) (transport.Link, error) {
		conn, err := dial(ctx, url)
		if err != nil {
			return nil, err
		}
		return tappedLink{Link: conn, pulse: p}, nil
	}
}

type tappedLink struct {
	transport.Link
	pulse *pulse
}

func (l tappedLink) Read() ([]byte, error) {
	message, err := l.Link.Read()
	if err == nil {
		l.pulse.beat()
	}
	return message, err
}
