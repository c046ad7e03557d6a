package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/phone"
	"lifeboat/internal/server"
	"lifeboat/internal/stock"
)

// compressed is how many entries of the open term are in pages.
func (s *site) compressed() int {
	return stock.Open(s.store).Holdings().Paged.OfTerm(s.server.Term()).Len()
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

// With several channels the decoders are idle only for moments, and compressing in those would take CPU from them.
func TestASiteOfSeveralChannelsCompressesItsBacklogOnlyAfterTheRebuild(t *testing.T) {
	const history, backlog = 4096, 512
	for phones, early := range map[int]bool{4: true, 250: false} {
		s := newSite(t, server.Config{PageSize: 256}, make([]phone.Config, 4)...)
		writers := s.phones
		s.writeScans(history)
		s.syncAll()
		for len(s.phones) < phones {
			s.enrol(phone.Config{SyncPeriod: time.Hour})
		}
		s.run(time.Second)
		all := s.phones
		s.replace()
		s.phones = writers
		s.write(backlog)
		s.phones = all
		s.connect(all...)
		s.stepUntil(func(st server.Status) bool { return st.Events > backlog+history*3/4 })
		if got := s.compressed(); got > 0 != early {
			t.Errorf("%d phones: %d entries were compressed during the rebuild", phones, got)
		}
		s.run(time.Second)
		if s.expect(server.Whole, history+backlog); s.compressed() != backlog {
			t.Errorf("%d phones: %d entries are compressed after it", phones, s.compressed())
		}
	}
}

func TestWhileOutboxesAreComingPagesAreWrittenOutPlain(t *testing.T) {
	const inMemory = 100_000
	s := newSite(t, server.Config{PageSize: 1024}, make([]phone.Config, 8)...)
	s.replace()
	s.write(inMemory + 20_000)
	s.connect(s.phones...)
	s.stepUntil(func(st server.Status) bool { return st.Events > inMemory+10_000 })
	if plain := len(s.shelf.List()); s.compressed() > 0 || plain == 0 {
		t.Errorf("%d entries are compressed, and %d pages are written out", s.compressed(), plain)
	}
}
