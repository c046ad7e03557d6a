package server_test

import (
	"errors"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
)

func TestExcludedRunsInAPhonesFileReachReview(t *testing.T) {
	s, night, _, _ := shifts(t, func(s *site) { s.writeOn(s.phones[:1], 5) })
	excluded := 0
	for _, it := range night[0].RunStore().Items() {
		if _, err := s.server.ReceiveRun(must(night[0].RunStore().Read(it))); errors.Is(err, server.ErrExcluded) {
			excluded++
		}
	}
	s.run(time.Second)
	s.expectReview(5)
	s.expectException("5 entries that a revoked server stamped")
	if excluded == 0 {
		t.Error("no run was said to be excluded")
	}
}

func TestExcludedSharesInPhonesFilesReachReview(t *testing.T) {
	s := codedBehindARevocation(t, 0)
	for _, p := range s.phones[:6] {
		must(s.server.ReceiveRoster(p.Key(), p.Roster().Beyond(nil)))
		for _, it := range p.Shares().Items() {
			if _, err := s.server.ReceiveShare(roster.IDOf(p.Key()), must(p.Shares().Read(it))); errors.Is(err, server.ErrNotSealed) {
				t.Fatalf("%v: %v", it.Block, err)
			}
		}
	}
	s.run(5 * time.Second)
	s.expectReview(3 * sharesPage)
}
