package server_test

import (
	"slices"
	"testing"
	"time"
)

func TestAnAcceptanceHoldsBeforeItsPageIsDecoded(t *testing.T) {
	s, before := stolenOvernight(t)
	held := s.heldInOrder()
	check(t, s.server.AcceptEvents(held[:10]))
	if listed := s.heldInOrder(); !slices.Equal(listed, held[10:]) {
		t.Errorf("%d events are listed, want %d", len(listed), len(held[10:]))
	}
	if s.server.RejectEvents(held[:1]) == nil {
		t.Error("an accepted event was rejected")
	}
	check(t, s.server.AcceptEvents(held)) // the first ten get no second stamps
	s.expectHistory(before)
}

func TestAnAcceptanceIsPendingUntilItsEventsCanBeRead(t *testing.T) {
	s, _ := stolenOvernight(t)
	check(t, s.server.AcceptEvents(s.heldInOrder()))
	s.jobsInATick = -1 // no job is run
	s.run(time.Second)
	if pending, _ := s.server.Unsettled(); len(pending) == 0 {
		t.Error("nothing is pending, and no phone has the events")
	}
	s.jobsInATick = 0
	s.run(5 * time.Second)
	if pending, _ := s.server.Unsettled(); len(pending) > 0 {
		t.Errorf("%q is still pending", pending)
	}
}
