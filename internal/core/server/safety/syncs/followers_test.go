package syncs

import (
	"fmt"
	"testing"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/wire"
)

// afterOutage has two wards of open apps, which all lack some pages, in a busy hour. The first phone is slow.
func afterOutage(t *testing.T) (s *Syncer, sessions []*clients.Session, serve func() (ended int)) {
	names := make([]string, smallSite+2)
	for i := range names {
		names[i] = fmt.Sprint("phone ", i)
	}
	s, host, sessions := newSyncerOf(t, longPages, names...)
	for i, c := range sessions {
		c.Client.Member.Ward = fmt.Sprint(i % 2)
		s.sessions.Of(c).appetite.Follows = true
	}
	sessions[0].Client.Slowness = 10
	s.following.rushUntil, s.following.perWard = 10*s.Period, 2
	return s, sessions, func() int {
		for range 3 {
			s.Clock.Now.Mono += roundPause
			s.Serve(func() bool { return false })
		}
		return host.ended
	}
}

func (s *Syncer) underWay(sessions []*clients.Session) (numbers []int) {
	for i, c := range sessions {
		if asked := s.sessions.Of(c); asked.syncing != nil || asked.appetite != nil && s.begun(c) {
			numbers = append(numbers, i)
		}
	}
	return numbers
}

func TestAfterAnOutageOneFastPhoneOfEachWardHasThePagesBeforeAnyOtherSyncStarts(t *testing.T) {
	for _, crawls := range []bool{false, true} {
		s, sessions, serve := afterOutage(t)
		if ended := serve(); ended != 2 || fmt.Sprint(s.underWay(sessions)) != "[1 2]" {
			t.Fatalf("%d phones have been sent pages, and these have begun: %v", ended, s.underWay(sessions))
		}
		if crawls {
			s.Clock.Now.Mono += s.Period / 8
		} else {
			s.Ended(sessions[1])
			s.Ended(sessions[2])
		}
		if serve(); len(s.underWay(sessions)) < maxSyncing/2 {
			t.Errorf("they crawl: %v; only these have begun: %v", crawls, s.underWay(sessions))
		}
	}
}

func TestAPlaceThatIsNotUsedGoesToAnotherPhoneAndADueSyncIsNeverDeclined(t *testing.T) {
	s, sessions, serve := afterOutage(t)
	for _, c := range sessions {
		s.Reset(c)
		c.Client.Holdings.Paged = s.History.Extent
	}
	optional := true
	served := func(c *clients.Session) bool {
		s.Ask(c, &wire.Appetite{Room: 1 << 20, Follows: true, Optional: optional})
		serve()
		defer s.Ended(c)
		return s.sessions.Of(c).syncing != nil
	}
	if !served(sessions[11]) || !served(sessions[13]) || served(sessions[15]) || !served(sessions[12]) || served(sessions[0]) {
		t.Fatal("the places are not two for each ward's fast phones")
	}
	if s.Clock.Now.Mono += placeKept; !served(sessions[15]) {
		t.Error("a follower that has stopped asking keeps its place")
	}
	if optional = false; !served(sessions[0]) {
		t.Error("a sync that is due is not served")
	}
}
