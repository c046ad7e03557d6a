package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
)

// compressed is how many entries of the open term are in pages.
func (s *site) compressed() int {
	return runstore.Open(s.store).Holdings().Paged.OfTerm(s.server.Term()).Len()
}

// stepUntil runs the site a step at a time, so that a test can stop in the middle of a rebuild.
func (s *site) stepUntil(done func(server.Status) bool) {
	s.t.Helper()
	for end := s.now.Mono + time.Minute; !done(s.server.Status()); s.now.Mono += 5 * time.Millisecond {
		if s.step(); s.now.Mono > end {
			s.t.Fatalf("gave up at %+v", s.server.Status().Standing)
		}
	}
}

// The backlog has one copy and the history has many, so the backlog is made safe first.
func TestTheBacklogIsSafeBeforeOldHistoryIsIn(t *testing.T) {
	const history, backlog = 8192, 512
	s := newSite(t, server.Config{PageSize: 256}, make([]phone.Config, 4)...)
	s.writeScans(history)
	s.run(time.Second)
	s.now.Wall += (5 * time.Hour).Milliseconds()
	s.write(256)
	s.syncAll()
	s.replace()
	s.write(backlog)
	s.now.Wall += time.Minute.Milliseconds()
	s.passes = func(m wire.Message) bool {
		s.now.Mono += time.Duration(len(wire.Encode(m))) * 4 * time.Microsecond // 2 Mbit/s
		return true
	}
	s.connect(s.phones...)
	s.stepUntil(func(st server.Status) bool { return st.Events > 256+backlog+history*3/4 })
	if s.expectAllSafe(); s.compressed() != backlog {
		t.Errorf("%d entries of the backlog are in pages", s.compressed())
	}
}

func TestWhileOutboxesAreComingPagesAreWrittenOutPlain(t *testing.T) {
	const inMemory = 100_000
	s := newSite(t, server.Config{PageSize: 1024}, make([]phone.Config, 8)...)
	s.replace()
	s.write(inMemory + 20_000)
	s.connect(s.phones...)
	s.stepUntil(func(st server.Status) bool { return st.Events > inMemory+10_000 })
	if plain := len(s.fileCache.List()); s.compressed() > 0 || plain == 0 {
		t.Errorf("%d entries are compressed, and %d pages are written out", s.compressed(), plain)
	}
}
