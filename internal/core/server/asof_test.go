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
