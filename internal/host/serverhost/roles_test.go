package serverhost

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/memstore"
)

// A cable carries a server's own connections to others, and can be pulled.
type cable struct {
	mu     sync.Mutex
	pulled bool
	conns  []net.Conn
	sent   atomic.Int64 // bytes, by whichever end dialled
}

type meteredConn struct {
	net.Conn
	sent *atomic.Int64
}

func (c meteredConn) Write(b []byte) (int, error) {
	c.sent.Add(int64(len(b)))
	return c.Conn.Write(b)
}

func (c *cable) connect(ctx context.Context, network, address string) (net.Conn, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pulled {
		return nil, errors.New("no route")
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	c.conns = append(c.conns, conn)
	return meteredConn{conn, &c.sent}, nil
}

func (c *cable) pull(pulled bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pulled = pulled
	for _, conn := range c.conns {
		conn.Close()
	}
}

func (s testServer) stamping() (stamping bool) {
	_ = s.Peek(s.t.Context(), func(core *server.Server) { stamping = core.Term() != 0 }) // a spare is not
	return stamping
}

// join starts a phone with a slip from a server, which may name another address. It dials only where it may.
func (s testServer) join(url string, may func(url string) bool) *phonehost.Host {
	var invitation wire.Invitation
	check(s.Do(s.t.Context(), func(core *server.Server) { invitation = must(core.Invite(rand.Text(), "", false)) }))
	invitation.URL = url
	st := memstore.New()
	check(phone.Create(st, invitation, rand.Reader))
	host := phonehost.Start(must(phone.Open(st, phone.Config{})), phonehost.Config{
		Store: st, Dial: func(ctx context.Context, url string) (transport.Link, error) {
			if !may(url) {
				return nil, errors.New("no route")
			}
			return link.Dialer{}.Dial(ctx, url)
		},
	})
	s.t.Cleanup(host.Close)
	eventually(s.t, "the phone has joined", func() bool { return host.Status().Enrolled })
	return host
}

func awaitStamp(t *testing.T, p *phonehost.Host) {
	t.Helper()
	must(p.Write(dose))
	eventually(t, "the write is stamped", func() bool { return p.Status().Local == 0 })
}

// fieldAndHeadquarters starts two servers whose link to each other can be cut.
func fieldAndHeadquarters(t *testing.T, mirror bool) (field, headquarters testServer, line *cable) {
	line = new(cable)
	dir, k := t.TempDir(), must(kit.New("Test", nil, time.Now(), rand.Reader))
	check(folder.Init(dir, k))
	field = run(t, Config{Dir: dir, Dialer: link.Dialer{Connect: line.connect}})
	eventually(t, "the field server stamps", field.stamping)
	headquarters = run(t, Config{Dir: t.TempDir(), Kit: k, Peers: []string{field.URL()}, Mirror: mirror, Dialer: link.Dialer{Connect: line.connect}})
	eventually(t, "the other has its roster", func() bool {
		current, _ := headquarters.currentRole()
		return current.mirror != nil && current.mirror.Status().Term != 0
	})
	return field, headquarters, line
}

func TestTheServerThatHasThePhonesLeads(t *testing.T) {
	t.Parallel()
	field, headquarters, line := fieldAndHeadquarters(t, false)
	p := field.join(field.URL(), func(url string) bool { return url == field.URL() })
	line.pull(true)
	eventually(t, "the spare takes over", headquarters.stamping)
	line.pull(false)
	eventually(t, "one of them yields", func() bool { return field.Role().Spare || headquarters.Role().Spare })
	if field.Role().Spare {
		t.Fatal("the server that has the phones yielded")
	}
	awaitStamp(t, p)
}

func TestASpareTakesOverForPhonesThatCannotReachTheLeader(t *testing.T) {
	t.Parallel()
	first, second, _ := fieldAndHeadquarters(t, false)
	var reachable atomic.Value
	reachable.Store(first.URL())
	p := first.join(first.URL(), func(url string) bool { return url == reachable.Load() })
	eventually(t, "the phone knows the spare", func() (known bool) {
		p.Do(func(engine *phone.Phone, _ clock.Now) { known = slices.Contains(engine.Addresses(), second.URL()) })
		return known
	})
	reachable.Store(second.URL())
	p.SetAwake(false)
	eventually(t, "the phone has left", func() bool { return !p.Status().Online })
	p.SetAwake(true)
	awaitStamp(t, p)
	eventually(t, "the first server yields", func() bool { return first.Role().Spare })
}

func TestASpareSendsAPhoneOnToTheLeader(t *testing.T) {
	t.Parallel()
	leader, spare, _ := fieldAndHeadquarters(t, false)
	awaitStamp(t, leader.join(spare.URL(), func(string) bool { return true }))
	if leader.events() != 1 || !spare.Role().Spare {
		t.Fatalf("the leader has %d events, and the other's role is %+v", leader.events(), spare.Role())
	}
}

func TestAMirrorCopiesAndNeverTakesOver(t *testing.T) {
	t.Parallel()
	field, mirror, line := fieldAndHeadquarters(t, true)
	p := field.join(field.URL(), func(string) bool { return true })
	line.pull(true)
	awaitStamp(t, p)
	time.Sleep(2 * (silence + silenceJitter))
	if !mirror.Role().Spare {
		t.Fatal("the mirror took over")
	}
	line.pull(false)
	eventually(t, "the mirror has the write", func() bool { return mirror.Role().Copy.Entries == 1 })
	p.Do(func(engine *phone.Phone, _ clock.Now) {
		if slices.Contains(engine.Addresses(), mirror.URL()) {
			t.Error("phones were told of the mirror")
		}
	})
}

func TestAServerThatStartsBeforeItsNetworkTakesUpItsAddress(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	check(folder.Init(dir, must(kit.New("Test", nil, time.Now(), rand.Reader))))
	var up atomic.Bool
	h := must(Open(Config{Dir: dir, Listen: ":0", Interfaces: func() ([]net.Addr, error) {
		if !up.Load() {
			return nil, nil
		}
		return []net.Addr{&net.IPNet{IP: net.IPv4(192, 0, 2, 7)}}, nil
	}}))
	var running sync.WaitGroup
	running.Go(func() { check(h.Run(t.Context())) })
	t.Cleanup(running.Wait)
	up.Store(true)
	want := urlOf(net.IPv4(192, 0, 2, 7), h.web.listening.Port)
	eventually(t, "slips and the roster have the new address", func() (known bool) {
		check(h.Do(t.Context(), func(core *server.Server) {
			known = core.Roster().Addresses()[0] == want && must(core.Invite(rand.Text(), "", false)).URL == want
		}))
		return known
	})
}

func TestAPauseIsNoticedOnce(t *testing.T) {
	var w pauseWatch
	now := time.Now()
	for _, step := range []struct {
		gap    time.Duration
		paused bool
	}{{0, false}, {time.Second, false}, {3 * time.Second, true}, {tickEvery, false}} {
		now = now.Add(step.gap)
		if got := w.paused(now); got != step.paused {
			t.Errorf("after %s: %v", step.gap, got)
		}
	}
}

func TestASpareCountsOnlyTheSilenceThatItListenedTo(t *testing.T) {
	var never time.Time
	heard := time.Now()
	now, watch := heard, silenceWatch{looked: heard}
	looksUntilSilent := func(gap time.Duration) (looks int) {
		for silent := time.Duration(0); silent <= silence; looks++ {
			now = now.Add(gap)
			silent = watch.look(now, never, heard)
		}
		return looks
	}
	if looks := looksUntilSilent(reviewEvery); looks != 31 {
		t.Errorf("a spare that runs would take over at look %d", looks)
	}
	heard, now = now, now.Add(time.Minute)
	watch.look(heard, never, heard)
	if silent := watch.look(now, never, heard); silence-silent < lookAgain {
		t.Errorf("a spare that has just woken counts %v, which leaves it no time to ask who leads", silent)
	}
	if silent := watch.look(now, now, heard); silent != 0 {
		t.Errorf("after an answer it counts %v", silent)
	}
	if looks := looksUntilSilent(time.Minute); looks != 7 {
		t.Errorf("a spare that keeps pausing would take over at look %d", looks)
	}
}

// A spare asks its leader twice a second, pings it, and syncs every three seconds, so it is never silent for this long.
func TestAnIdleMirrorFallsSilentAndStillGetsEachWrite(t *testing.T) {
	t.Parallel()
	field, mirror, line := fieldAndHeadquarters(t, true)
	p := field.join(field.URL(), func(string) bool { return true })
	var sent int64
	lastSent := time.Now()
	eventually(t, "neither server has asked the other anything for four seconds", func() bool {
		if now := line.sent.Load(); now != sent {
			sent, lastSent = now, time.Now()
		}
		return time.Since(lastSent) > 4*time.Second
	})
	awaitStamp(t, p)
	eventually(t, "the mirror has the write", func() bool { return mirror.Role().Copy.Entries == 1 })
}
