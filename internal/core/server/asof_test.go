package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
)

// A phone says nothing of a write that is made during an upload until that is over, and its receipts have come.
func TestAsOfDoesNotPassAWriteThatWaitsBehindAnUpload(t *testing.T) {
	s := newSite(t, server.Config{}, phone.Config{})
	s.writeLarge(s.phones[0], 1_000)
	s.run(time.Second)
	var wrote time.Time
	s.passes = func(wire.Message) bool { // a reader may come between any two messages
		if st := s.server.Status(); !wrote.IsZero() && st.Events < 102 && st.AsOf.After(wrote) {
			t.Fatalf("a write of %v is absent, as of %v", wrote, st.AsOf)
		}
		return true
	}
	for range 100 {
		s.writeLarge(s.phones[0], 2_000)
	}
	for s.server.Status().Events < 102 {
		s.now.Mono += 400 * time.Millisecond
		s.now.Wall += 400
		s.server.Tick(s.now)
		s.step()
		if wrote.IsZero() && s.fetched > 0 {
			wrote = time.UnixMilli(s.now.Wall)
			s.writeLarge(s.phones[0], 100_000)
		}
	}
}

func TestAsOfIsNotBeforeABlankServersFirstReports(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.write(30)
	s.syncAll()
	s.now.Mono = 0 // as in a process that has just started
	s.replace()
	started := time.UnixMilli(s.now.Wall)
	s.passes = func(wire.Message) bool {
		if st := s.server.Status(); st.AsOf.Before(started) {
			t.Fatalf("a server that started at %v speaks as of %v", started, st.AsOf)
		}
		return true
	}
	s.connect(s.phones...)
	s.run(3 * time.Second)
	s.expect(server.Whole, 30)
}

func TestAsOfDoesNotPassAWriteThatIsOnASlowPath(t *testing.T) {
	const delay = 700 * time.Millisecond // from the phone to the server
	s := newSite(t, server.Config{}, phone.Config{})
	p := s.phones[0]
	type crossing struct {
		due  time.Duration
		data []byte
	}
	var onTheWay []crossing
	s.restart()
	s.server.Accept(s.now, 99, nil)
	p.Connected(s.now, nil)
	var written []time.Time
	for tick := range 1500 {
		s.run(20 * time.Millisecond)
		if tick > 500 && tick%7 == 0 {
			s.write(1)
			written = append(written, time.UnixMilli(s.now.Wall))
		}
		for _, data := range p.Drain(s.now).Send {
			onTheWay = append(onTheWay, crossing{s.now.Mono + delay, data})
		}
		for ; len(onTheWay) > 0 && onTheWay[0].due <= s.now.Mono; onTheWay = onTheWay[1:] {
			s.server.Receive(s.now, 99, onTheWay[0].data)
		}
		out := s.server.Drain(s.now)
		for _, send := range append(out.Urgent, out.Durable...) {
			p.Receive(s.now, send.Data)
		}
		for _, job := range out.Jobs {
			job()()
		}
		if st := s.server.Status(); st.Events < len(written) && st.AsOf.After(written[st.Events]) {
			t.Fatalf("a write of %v is absent, as of %v", written[st.Events], st.AsOf)
		}
	}
	if st := s.server.Status(); st.Events < len(written)/2 || st.State != server.Whole || st.Stale {
		t.Fatalf("of %d writes it has %+v", len(written), st)
	}
}
