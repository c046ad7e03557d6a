package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/roster"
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

func TestAnActAfterTheClosingIsPendingUntilPhonesHoldIt(t *testing.T) {
	s, phones := working(t, "a", "b", "c")
	s.putAway(phones...)
	s.closeMission(s.archive())
	check(t, s.server.RecordToken(roster.Token{Name: "lab", Revoked: true}))
	for _, h := range phones {
		if pending := s.server.Pending(); !slices.Contains(pending, "the revocation of token lab") {
			t.Errorf("pending: %q", pending)
		}
		s.wake(h)
		s.expectErased(h.Phone)
	}
	if want := []string{"the revocation of token lab"}; !slices.Equal(s.server.Pending(), want) {
		t.Errorf("with every phone erased: %q", s.server.Pending())
	}
}
