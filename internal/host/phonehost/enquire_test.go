package phonehost

import (
	"context"
	"crypto/rand"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// A machine runs a real server, which can be frozen, or restarted without closing its links.
type machine struct {
	cfg   server.Config
	store *memstore.Store
	clock clock.Source

	mu     sync.Mutex // guards all below
	server *server.Server
	links  map[server.Conn]*pipe
	dials  server.Conn
	frozen bool
}

type pipe struct {
	*muteLink
	machine *machine
	conn    server.Conn
	inbox   chan []byte
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (m *machine) with(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if f(); m.frozen {
		return
	}
	out := m.server.Drain(m.clock())
	for _, send := range append(out.Urgent, out.Durable...) {
		if link := m.links[send.Conn]; link != nil && send.Data != nil {
			link.inbox <- send.Data
		}
	}
	for _, job := range out.Jobs {
		job()()
	}
}

func (m *machine) boot() {
	m.with(func() {
		m.server, m.links = must(server.Open(m.store, memstore.NewFileCache(), m.cfg, m.clock())), map[server.Conn]*pipe{}
		m.cfg.New = false
	})
}

func (m *machine) dial(context.Context, string) (transport.Link, error) {
	link := &pipe{muteLink: &muteLink{}, machine: m, inbox: make(chan []byte, 64)}
	link.open, link.close = context.WithCancel(context.Background())
	m.with(func() {
		m.dials++
		link.conn, m.links[m.dials] = m.dials, link
		m.server.Accept(m.clock(), link.conn, nil)
	})
	return link, nil
}

func (p *pipe) Write(messages ...[]byte) error {
	for _, message := range messages {
		p.machine.with(func() { p.machine.server.Receive(p.machine.clock(), p.conn, message) })
	}
	return nil
}

func (p *pipe) Read() ([]byte, error) {
	select {
	case message := <-p.inbox:
		return message, nil
	case <-p.open.Done():
		return nil, io.EOF
	}
}

// newMachine starts a site of one phone.
func newMachine(t *testing.T) (*machine, *Host) {
	identity := must(trust.NewServer(must(trust.NewSecret(rand.Reader)), "test", 0, rand.Reader))
	m := &machine{store: memstore.New(), clock: clock.System(), cfg: server.Config{Identity: identity, New: true, Addresses: []string{"https://home"}}}
	m.boot()
	disk := memstore.New()
	if err := phone.Create(disk, must(m.server.Invite("phone", "ward", false)), rand.Reader); err != nil {
		t.Fatal(err)
	}
	go func() {
		for wake.After(t.Context(), 10*time.Millisecond) {
			m.with(func() { m.server.Tick(m.clock()) })
		}
	}()
	h := Start(must(phone.Open(disk, phone.Config{})), Config{Store: disk, Dial: m.dial, Clock: m.clock})
	t.Cleanup(h.Close)
	time.Sleep(time.Minute)
	return m, h
}

func (m *machine) heard() (heard bool) {
	m.with(func() { heard = m.server.Status().State == server.Whole })
	return heard
}

func TestAPhoneSoonLearnsThatItsServerHasRestarted(t *testing.T) {
	for phase := time.Duration(0); phase < 3*time.Second; phase += 330 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			m, h := newMachine(t)
			time.Sleep(phase)
			m.boot()
			if time.Sleep(3050 * time.Millisecond); !m.heard() {
				t.Errorf("phase %v: an idle phone is not back", phase)
			}
			time.Sleep(phase)
			m.boot()
			must(h.Write(dose))
			if time.Sleep(time.Second); h.Status().Local > 0 {
				t.Errorf("phase %v: a write is not stamped", phase)
			}
		})
	}
}

func TestAServerThatIsOnlyLateKeepsItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, h := newMachine(t)
		m.with(func() { m.frozen = true })
		must(h.Write(dose))
		time.Sleep(2 * time.Second)
		m.with(func() { m.frozen = false })
		time.Sleep(time.Minute)
		m.with(func() {
			if first := m.links[1]; first.open.Err() != nil || m.dials != 2 {
				t.Errorf("after %d dials, of which one should be an enquiry, the first link is %v", m.dials, first.open.Err())
			}
		})
	})
}

func TestAPhoneThatLosesAGoodLinkDialsAgainAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, h := newMachine(t)
		m.with(func() { m.links[m.dials].close() })
		must(h.Write(dose))
		if time.Sleep(100 * time.Millisecond); h.Status().Local > 0 {
			t.Error("the write is not stamped")
		}
	})
}

func TestALinkThatHangsIsReplacedOnceAnotherAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, h := newMachine(t)
		m.with(func() { delete(m.links, m.dials) }) // the server's replies go nowhere
		must(h.Write(dose))
		if time.Sleep(1500 * time.Millisecond); h.Status().Local > 0 {
			t.Error("the write is not stamped")
		}
	})
}
