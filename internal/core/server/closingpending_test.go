package server_test

import (
	"slices"
	"testing"
	"time"
)

func TestAClosingThatNoPhoneHoldsIsPending(t *testing.T) {
	s, phones := working(t, "a", "b", "c")
	s.putAway(phones...)
	s.closeMission(s.archive())
	s.run(time.Second)
	unsettled, _ := s.server.Unsettled()
	if want := []string{"the closing of the mission"}; !slices.Equal(s.server.Pending(), want) || !slices.Equal(unsettled, want) {
		t.Errorf("pending: %q, and to the operator: %q", s.server.Pending(), unsettled)
	}
	for _, h := range phones { // one by one, so that three never hold it
		s.wake(h)
		s.expectErased(h.Phone)
	}
	if pending := s.server.Pending(); len(pending) > 0 {
		t.Errorf("with every phone erased: %q", pending)
	}
}
