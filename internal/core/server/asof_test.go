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
	if late := asOfOnASlowPath(t, 0); late > 0 {
		t.Errorf("as_of was %v after a write that was absent", late)
	}
}

func TestAsOfDoesNotPassAWriteOnAPathThatHasBecomeSlow(t *testing.T) {
	if late := asOfOnASlowPath(t, 5*time.Second); late > 0 {
		t.Errorf("as_of was %v after a write that was absent", late)
	}
}

// asOfOnASlowPath is how far as_of ever passes an absent write, if a phone's messages are delayed from some time after it calls.
func asOfOnASlowPath(t *testing.T, after time.Duration) (late time.Duration) {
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
	slowFrom := s.now.Mono + after
	var written []time.Time
	for tick := range 1500 {
		s.run(20 * time.Millisecond)
		if tick > 500 && tick%7 == 0 {
			s.write(1)
			written = append(written, time.UnixMilli(s.now.Wall))
		}
		var delay time.Duration
		if s.now.Mono >= slowFrom {
			delay = 700 * time.Millisecond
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
		if st := s.server.Status(); st.Events < len(written) {
			late = max(late, st.AsOf.Sub(written[st.Events]))
		}
	}
	if st := s.server.Status(); st.Events < len(written)/2 || st.State != server.Whole || st.Stale {
		t.Fatalf("of %d writes it has %+v", len(written), st)
	}
	if early := time.UnixMilli(s.now.Wall).Sub(s.server.Status().AsOf); early > 2*time.Second {
		t.Errorf("as_of is %v old", early)
	}
	return late
}

func TestAsOfIsNoOlderThanAnIdlePhonesLastPing(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.write(3)
	var oldest time.Duration
	for range 3000 {
		s.run(20 * time.Millisecond)
		oldest = max(oldest, time.UnixMilli(s.now.Wall).Sub(s.server.Status().AsOf))
	}
	if oldest > 2600*time.Millisecond {
		t.Errorf("as_of was %v old", oldest)
	}
}
