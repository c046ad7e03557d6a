package server_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// A site is one server and its phones on a perfect network. Faults are the simulator's business.
type site struct {
	t         testing.TB
	random    *rand.ChaCha8
	root      trust.Secret
	cfg       server.Config
	now       clock.Now
	skew      time.Duration // of the server's clock
	server    *server.Server
	store     *memstore.Store
	fileCache *memstore.FileCache
	phones    []*phone.Phone
	stores    []*memstore.Store // of the phones that enrol made
	conns     map[server.Conn]*phone.Phone
	last      server.Conn
	told      map[event.ID]event.State
	bytes     int
	// fetched is the bytes of history and outboxes that phones have sent.
	fetched int
	// passes, if set, sees every message, and says whether it arrives.
	passes func(wire.Message) bool
	alter  func(wire.Message) // if it is set, it may change what a phone sends
	// slow, if set, is a phone that takes long to receive whatever is paced.
	slow *phone.Phone
	// afterJob sees the server between a job and the next Drain, as a host's reader may.
	afterJob func()
	// jobsInATick, if set, makes the server's workers slow.
	savesScraps           bool // the operator does, while a phone is awaited
	jobsInATick, jobsDone int
	jobs                  []server.Job
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newSite(t testing.TB, cfg server.Config, phones ...phone.Config) *site {
	s := &site{t: t, random: rand.NewChaCha8([32]byte{1}), told: map[event.ID]event.State{}, now: clock.Now{Wall: 1.8e12, Mono: time.Second}}
	s.root = must(trust.NewSecret(s.random))
	cfg.Random, cfg.Addresses, cfg.Essential, cfg.New = s.random, []string{"https://site.test"}, []string{"allergy"}, true
	s.cfg = cfg
	s.replace()
	s.cfg.New = false
	for _, pc := range phones {
		s.enrol(pc)
	}
	s.run(time.Second)
	return s
}

func (s *site) enrol(pc phone.Config) {
	st, n := memstore.New(), len(s.phones)
	if err := phone.Create(st, must(s.server.Invite(fmt.Sprint("phone-", n), fmt.Sprint(n%2), false)), s.random); err != nil {
		s.t.Fatal(err)
	}
	pc.Random = s.random
	s.stores = append(s.stores, st)
	s.phones = append(s.phones, must(phone.Open(st, pc)))
	s.connect(s.phones[n])
}

func (s *site) serverNow() clock.Now {
	return clock.Now{Wall: s.now.Wall + s.skew.Milliseconds(), Mono: s.now.Mono}
}

// replace starts a blank server.
func (s *site) replace() {
	s.cfg.Identity, s.store, s.fileCache = must(trust.NewServer(s.root, "test", 0, s.random)), memstore.New(), memstore.NewFileCache()
	s.restart()
}

func (s *site) restart() {
	s.server, s.conns = must(server.Open(s.store, s.fileCache, s.cfg, s.serverNow())), map[server.Conn]*phone.Phone{}
	for _, p := range s.phones {
		p.Disconnected(s.now)
	}
}

func (s *site) connect(phones ...*phone.Phone) {
	for _, p := range phones {
		s.last++
		s.conns[s.last] = p
		s.server.Accept(s.serverNow(), s.last, nil)
		p.Connected(s.now, nil)
	}
}

func (s *site) run(d time.Duration) {
	for end := s.now.Mono + d; s.now.Mono < end; s.now.Mono, s.now.Wall = s.now.Mono+20*time.Millisecond, s.now.Wall+20 {
		s.server.Tick(s.serverNow())
		s.jobsDone = 0
		for _, p := range s.phones {
			p.Tick(s.now)
		}
		for s.step() {
		}
	}
}

func (s *site) step() (busy bool) {
	for conn := range s.last + 1 {
		p := s.conns[conn]
		if p == nil {
			continue
		}
		out := p.Drain(s.now)
		if errors.Is(out.Hangup, phone.ErrOtherWrites) {
			s.unplug(p)
			s.connect(p)
			continue
		} else if out.Hangup != nil {
			s.t.Fatalf("%s hung up: %v", p.Status().Self.Name, out.Hangup)
		}
		for _, n := range out.Notices {
			s.told[n.ID] = n.State
		}
		for _, data := range out.Send {
			if got, ok := must(wire.Decode(data)).(*wire.Got); ok && p == s.slow {
				const crossing = 200 * time.Millisecond
				s.now.Mono += crossing
				got.Spread = crossing.Microseconds()
				data = wire.Encode(got)
			}
			if s.alter != nil {
				m := must(wire.Decode(data))
				s.alter(m)
				data = wire.Encode(m)
			}
			if s.passes == nil || s.passes(must(wire.Decode(data))) {
				s.server.Receive(s.serverNow(), conn, data)
			}
			busy, s.bytes = true, s.bytes+len(data)
			if chunk, ok := must(wire.Decode(data)).(*wire.Chunk); ok {
				s.fetched += len(chunk.Data)
			}
		}
	}
	out := s.server.Drain(s.serverNow())
	for _, send := range append(out.Urgent, out.Durable...) {
		if p := s.conns[send.Conn]; p != nil && send.Data != nil && (s.passes == nil || s.passes(must(wire.Decode(send.Data)))) {
			p.Receive(s.now, send.Data)
		}
		if send.Close {
			delete(s.conns, send.Conn)
		}
		busy, s.bytes = true, s.bytes+len(send.Data)
	}
	s.jobs = append(s.jobs, out.Jobs...)
	for ; len(s.jobs) > 0 && (s.jobsInATick == 0 || s.jobsDone < s.jobsInATick); s.jobsDone++ {
		job := s.jobs[0]
		s.jobs[0], s.jobs = nil, s.jobs[1:]
		job()()
		if busy = true; s.afterJob != nil {
			s.afterJob()
		}
	}
	return busy
}

// write has the phones take turns to write about ten patients.
func (s *site) write(n int) {
	for i := range n {
		w := event.Write{Entities: []event.Entity{{Type: "patient", Key: fmt.Sprint("P-", s.random.Uint64()%10)}}, Kind: "note"}
		if w.Body = fmt.Appendf(nil, `{"n":%d}`, s.random.Uint64()); i%5 == 0 {
			w.Kind = "allergy"
		}
		must(s.phones[i%len(s.phones)].Write(s.now, w))
	}
}

func (s *site) syncAll() {
	s.run(time.Second)
	for _, p := range s.phones {
		p.Sync(s.now)
	}
	s.run(time.Second)
}

func (s *site) history() (lines []string) {
	err := s.server.Snapshot().History(func(e *event.Entry) error {
		lines = append(lines, fmt.Sprint(e.ID, e.Position, string(e.Body)))
		return nil
	})
	if err != nil {
		s.t.Fatal(err)
	}
	return lines
}

func (s *site) expect(state server.State, events int) server.Status {
	s.t.Helper()
	st := s.server.Status()
	if st.State != state || st.Events != events {
		s.t.Fatalf("want %s with %d events, got %+v", state, events, st)
	}
	return st
}

func (s *site) expectAllSafe() {
	s.t.Helper()
	for id, state := range s.told {
		if state != event.Safe {
			s.t.Fatalf("%s is only %s", id, state)
		}
	}
}
