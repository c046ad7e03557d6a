package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// runCut runs the site until it is whole, or for a minute. Every link is cut whenever so many more bytes have come up.
func (s *site) runCut(bytes int) {
	s.connect(s.phones...)
	for end, cut := s.now.Mono+time.Minute, s.fetched; s.now.Mono < end && s.server.Status().State != server.Whole; s.now.Mono += 20 * time.Millisecond {
		s.server.Tick(s.serverNow())
		if s.step(); s.fetched-cut >= bytes {
			clear(s.conns) // with what is on its way, and the server is not told
			cut = s.fetched
			s.connect(s.phones...)
		}
	}
}

func (s *site) writeLarge(p *phone.Phone, bytes int) event.ID {
	scan := make([]byte, bytes)
	must(s.random.Read(scan))
	return must(p.Write(s.now, event.Write{Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Kind: "note", Body: fmt.Appendf(nil, `{"scan":"%x"}`, scan)}))
}

func TestUploadsLargerThanAnyConnectionArrive(t *testing.T) {
	const body = 300_000
	s := newSite(t, server.Config{PageSize: 128}, make([]phone.Config, 4)...)
	s.writeLarge(s.phones[0], body) // in a page
	s.writeScans(200)
	s.run(time.Second)
	s.writeLarge(s.phones[1], body) // in the tail
	s.syncAll()
	s.replace()
	s.writeLarge(s.phones[2], body) // in an outbox
	s.fetched = 0
	s.runCut(body / 6)
	s.expect(server.Whole, 203)
	if s.fetched > 3*body*3/2 {
		t.Errorf("%d bytes were fetched for three bodies of %d", s.fetched, body)
	}
}

func TestAnOutboxThatKeepsGrowingIsResumed(t *testing.T) {
	s := newSite(t, server.Config{}, phone.Config{})
	s.replace()
	id := s.writeLarge(s.phones[0], 200_000)
	s.passes = func(m wire.Message) bool {
		if _, connecting := m.(*wire.Hello); connecting {
			s.write(1)
		}
		return true
	}
	if s.runCut(40_000); s.server.Status().Events == 0 {
		t.Errorf("%s has not arrived after %d bytes", id, s.fetched)
	}
}

// With two phones no write becomes safe, so their outboxes hold all history.
func TestWritesThatNeverBecameSafeAreFetchedOnceAndGetNoSecondReceipt(t *testing.T) {
	const writes = 4096
	for name, cfg := range map[string]phone.Config{"in slices": {Scope: phone.Touched}, "only in outboxes": {MaxAge: 30 * time.Second}} {
		cfg.SyncPeriod = time.Hour
		s := newSite(t, server.Config{PageSize: 256, NoCustody: true}, slices.Repeat([]phone.Config{cfg}, 2)...)
		for range writes / 64 {
			s.writeScans(64)
			s.run(100 * time.Millisecond)
		}
		s.syncAll()
		s.run(cfg.MaxAge + 3*time.Second)
		s.syncAll()
		s.replace()
		s.fetched = 0
		deferred := false
		s.passes = func(m wire.Message) bool {
			if ask, ok := m.(*wire.AskOutbox); ok && ask.Held.Len()-s.server.Status().Events >= writes/2 {
				deferred = true
			}
			if runs, ok := m.(*wire.Runs); ok && len(runs.Receipt) > 0 {
				t.Fatalf("%s: a second receipt for %v", name, runs.Receipt)
			}
			return true
		}
		s.runCut(wire.MaxTransfer)
		s.expect(server.Whole, writes)
		if !deferred {
			t.Errorf("%s: no outbox was put off whole", name)
		}
		if s.fetched > writes*200 {
			t.Errorf("%s: %d bytes were fetched for each write", name, s.fetched/writes)
		}
	}
}

// One phone's stamped writes are only in its outbox, and are put off while the other's slices come over 1 Mbit/s.
func TestADeferredOutboxIsNotCalledAGap(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 1024, NoCustody: true},
		phone.Config{MaxAge: 30 * time.Second, SyncPeriod: time.Hour}, phone.Config{Scope: phone.Touched, SyncPeriod: time.Hour})
	for range 64 {
		for i := range 192 {
			var scan [160]byte
			must(s.random.Read(scan[:]))
			who := i % 3 / 2
			must(s.phones[who].Write(s.now, clinical("note", fmt.Sprintf(`{"scan":"%x"}`, scan), event.Entity{Type: "patient", Key: fmt.Sprint(who)})))
		}
		s.run(100 * time.Millisecond)
	}
	s.syncAll()
	s.run(40 * time.Second)
	s.syncAll()
	s.replace()
	s.passes = func(m wire.Message) bool {
		s.now.Mono += time.Duration(len(wire.Encode(m))) * 8 * time.Microsecond
		return true
	}
	s.connect(s.phones...)
	for end := s.now.Mono + 2*time.Minute; s.now.Mono < end && s.server.Status().State != server.Whole; s.now.Mono += 5 * time.Millisecond {
		s.server.Tick(s.serverNow())
		if s.step(); s.server.Status().State == server.Gaps {
			t.Fatalf("%d entries are called a gap, while their phone is sending them", s.server.Status().Missing)
		}
	}
	s.expect(server.Whole, 64*192)
}
