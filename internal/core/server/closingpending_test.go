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

func TestAClosingThatNoPhoneIsLeftToHoldEndsNoActsWait(t *testing.T) {
	s, phones := working(t, "a", "b", "c")
	s.closeMission(s.archive())
	for _, h := range phones {
		s.expectErased(h.Phone)
	}
	check(t, s.server.RecordToken(roster.Token{Name: "lab", Revoked: true}))
	s.closeMission(s.archive())
	if want := []string{"the revocation of token lab"}; !slices.Equal(s.server.Pending(), want) {
		t.Errorf("pending: %q", s.server.Pending())
	}
}

func TestWhatIsAcceptedAfterAClosingIsUnsafeOnlyUntilItIsArchived(t *testing.T) {
	s := codedBehindARevocation(t, 0)
	s.pass(time.Hour)
	s.closeMission(s.archive())
	s.connect(s.phones[:2]...)
	s.expectNotErased(s.phones[1], 0)
	check(t, s.server.AcceptEvents(s.expectReview(3*sharesPage)))
	s.pass(time.Hour)
	if n := s.server.Status().Unsafe; n != 3*sharesPage {
		t.Errorf("before the second archive, %d are unsafe", n)
	}
	s.closeMission(s.archive())
	s.expectErased(s.phones[:2]...)
	if n := s.server.Status().Unsafe; n > 0 {
		t.Errorf("after it, %d are unsafe", n)
	}
}
