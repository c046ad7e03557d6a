package app

import (
	"bytes"
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link/pipe"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// A testSite is a real server with apps around it, in memory. It must be made inside a synctest bubble.
type testSite struct {
	t         *testing.T
	clock     clock.Source
	root      trust.Secret
	budget    int64 // of the phones that are enrolled from now on
	cfg       server.Config
	store     *memstore.Store
	fileCache *memstore.FileCache
	hubs      testHubs
	queue     int // how many messages a link holds

	mu     sync.Mutex
	server *server.Server // nil while it is down
	links  map[server.Conn]pipe.End
	cut    bool // the server runs, and nothing can reach it
	last   server.Conn
	writes int
	sent   map[string]int // bytes, by the type of message
	// delays, if set, picks the messages of the server's that wait in delayed.
	delays  func(wire.Message) bool
	delayed []server.Send
}

// The codec's shared zipper makes its channels when it is first used, which must not be inside a bubble.
func TestMain(m *testing.M) {
	large := []*event.Entry{{Event: event.Event{Body: bytes.Repeat([]byte("x"), 1<<17)}}}
	if err := codec.DecodeBodies(codec.EncodeBodies(large, codec.Best), large, 1<<20); err != nil {
		panic(err)
	}
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newTestSite(t *testing.T, pageSize int) *testSite {
	root := must(trust.NewSecret(rand.Reader))
	identity := must(trust.NewServer(root, "test", 0, rand.Reader))
	s := &testSite{t: t, root: root, clock: clock.System(), store: memstore.New(), fileCache: memstore.NewFileCache(), sent: map[string]int{}, queue: 1 << 14}
	s.cfg = server.Config{
		Identity: identity, New: true, Addresses: []string{"https://site.test"}, PageSize: pageSize, Essential: record.EssentialKinds,
		Care: clinic.Care{}, Topics: topics.Of, HandoverKeys: []*ecdh.PrivateKey{must(ecdh.X25519().GenerateKey(rand.Reader))},
	}
	s.start()
	s.cfg.New = false
	t.Cleanup(func() { s.stop(); time.Sleep(time.Second) })
	return s
}

func (s *testSite) start() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.server = must(server.Open(s.store, s.fileCache, s.cfg, s.clock()))
	s.links = map[server.Conn]pipe.End{}
	go func(started *server.Server) {
		for running := true; running; {
			time.Sleep(50 * time.Millisecond)
			running = false
			s.do(func(srv *server.Server) {
				running = srv == started
				srv.Tick(s.clock())
			})
		}
	}(s.server)
}

func (s *testSite) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, link := range s.links {
		link.Close()
	}
	s.server = nil
}

// setCable joins the server to the network, or parts them.
func (s *testSite) setCable(whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cut = !whole; s.cut {
		for _, link := range s.links {
			link.Close()
		}
	}
}

// replace destroys the server, and starts a blank one.
func (s *testSite) replace() {
	s.stop()
	s.store = memstore.New()
	s.fileCache = memstore.NewFileCache()
	s.cfg.Identity = must(trust.NewServer(s.root, "test", 0, rand.Reader))
	s.start()
}

// do calls f with the server, if there is one, and then acts on the server's output.
func (s *testSite) do(f func(*server.Server)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.server == nil {
		return
	}
	f(s.server)
	for busy := true; busy; {
		out := s.server.Drain(s.clock())
		for _, send := range append(out.Urgent, out.Durable...) {
			s.pass(send)
		}
		for _, job := range out.Jobs {
			job()()
		}
		busy = len(out.Jobs) > 0
	}
}

func (s *testSite) pass(send server.Send) {
	link, ok := s.links[send.Conn]
	if ok && send.Data != nil {
		m := must(wire.Decode(send.Data))
		if chunk, ok := m.(*wire.Chunk); ok {
			m, _ = new(wire.Assembly).Add(chunk) // nil unless the chunk is a whole message
		}
		if s.delays != nil && s.delays(m) {
			s.delayed = append(s.delayed, send)
			return
		}
		s.sent[fmt.Sprintf("%T", m)] += len(send.Data)
		_ = link.Write(send.Data) // the phone may have gone
	}
	if ok && send.Close {
		link.Close()
	}
}

// delay holds back some of the server's messages, and passes on those that it had held back.
func (s *testSite) delay(which func(wire.Message) bool) {
	s.do(func(*server.Server) {
		waiting := s.delayed
		s.delays, s.delayed = which, nil
		for _, send := range waiting {
			s.pass(send)
		}
	})
}

func (s *testSite) forgetSent() { s.do(func(*server.Server) { clear(s.sent) }) }

func (s *testSite) bytesSent(like wire.Message) (bytes int) {
	s.do(func(*server.Server) { bytes = s.sent[fmt.Sprintf("%T", like)] })
	return bytes
}

func (s *testSite) dial(context.Context, string) (transport.Link, error) {
	near, far := pipe.New(s.t.Context(), s.queue)
	var conn server.Conn
	s.do(func(srv *server.Server) {
		if s.cut {
			return
		}
		s.last++
		conn = s.last
		s.links[conn] = far
		srv.Accept(s.clock(), conn, nil)
	})
	if conn == 0 {
		return nil, errors.New("the server is down")
	}
	go func() {
		for message, err := far.Read(); err == nil; message, err = far.Read() {
			s.do(func(srv *server.Server) { srv.Receive(s.clock(), conn, message) })
		}
		s.do(func(srv *server.Server) { srv.Closed(s.clock(), conn) })
	}()
	return near, nil
}

// enrol gives the app of a new phone, once it has synced.
func (s *testSite) enrol(name, ward string) offline {
	records := memstore.New()
	s.do(func(srv *server.Server) {
		if err := phone.Create(records, must(srv.Invite(name, ward, true)), rand.Reader); err != nil {
			s.t.Fatal(err)
		}
	})
	a := s.open(Config{Store: records, Cache: memstore.New(), Budget: s.budget})
	a.use(5*time.Second, onScreen)
	return a
}

func (s *testSite) open(cfg Config) offline {
	cfg.Dial = s.dial
	cfg.DialHub = s.hubs.dial
	cfg.Origin = "https://site.test"
	a := must(Open(cfg))
	s.t.Cleanup(a.Close)
	return offline{a, s.t, cfg.Store.(*memstore.Store), cfg.Cache.(*memstore.Store)}
}

// write records care that none of the test's phones gave.
func (s *testSite) write(entity event.Entity, kind, body string, also ...event.Entity) (id event.ID) {
	s.do(func(srv *server.Server) {
		s.writes++
		w := event.Write{Entities: append([]event.Entity{entity}, also...), Kind: kind, Body: []byte(body)}
		id = must(srv.Submit(fmt.Sprint(s.writes), w))
	})
	return id
}

// writeAll is write for a backlog, which comes at once.
func (s *testSite) writeAll(count int, nth func(int) event.Write) {
	s.do(func(srv *server.Server) {
		for n := range count {
			s.writes++
			must(srv.Submit(fmt.Sprint(s.writes), nth(n)))
		}
	})
}

// truth folds the server's own history.
func (s *testSite) truth() clinic.Site {
	var names *server.Snapshot
	s.do(func(srv *server.Server) { names = srv.Snapshot() })
	author := func(id event.ID) string { return strings.TrimPrefix(names.Author(id), server.OutsideAuthor) }
	var index clinic.Index
	s.do(func(srv *server.Server) {
		for entity, err := range srv.Snapshot().Entities() {
			index.Add(must(entity, err))
		}
	})
	read := func(entity event.Entity) (entries []event.Entry, err error) {
		s.do(func(srv *server.Server) { entries, err = srv.Charts()(entity, nil) })
		return entries, err
	}
	return clinic.Site{
		Read: read, Author: author, Kin: index.Kin, Staffed: stays.Among(names.Wards()), Zone: time.Local, Ward: names.Ward, Holdings: names.Holdings(),
	}
}

const onScreen = `{"visible":true}`

// use is keepWorking for a test that then looks inside the app, so it waits for any timer that fired at the last moment.
func (a offline) use(d time.Duration, occasion string) {
	a.keepWorking(d, occasion)
	synctest.Wait()
}

// keepWorking keeps the app working for a while, as its page does.
func (a offline) keepWorking(d time.Duration, occasion string) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		if ask[Status](a, "work", occasion).Busy {
			time.Sleep(time.Millisecond)
		} else {
			time.Sleep(250 * time.Millisecond)
		}
	}
}

// lockedChart opens a chart without the trip through JSON. It takes the lock, since the server's answer may come at once.
func (a offline) lockedChart(q Query) Chart {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.chart(q)
}

func (a *App) outbox() (writes []phone.Pending) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { writes = p.Outbox() })
	return writes
}
