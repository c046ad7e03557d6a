package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/model/event"
)

func TestAcceptedPagesThatWereOnlyInSharesAreNoExceptionAndKeepNoPhone(t *testing.T) {
	const written = 3 * sharesPage
	s := codedBehindARevocation(t, 0)
	s.connect(s.phones[:6]...)
	s.run(5 * time.Second)
	check(t, s.server.AcceptEvents(s.expectReview(written)))
	s.run(10 * time.Second)
	s.expectBareWhole(1 + written)

	check(t, s.server.Retire("phone-0"))
	for range 10 {
		s.syncAll()
		s.run(10 * time.Second)
	}
	if !s.member("phone-0").Retired {
		t.Error("a phone with shares of those pages cannot retire")
	}
	for _, name := range []string{"phone-1", "phone-2", "phone-3", "phone-4"} {
		check(t, s.server.WriteOffPhone(name, true))
	}
	s.syncAll()
	s.replaceFor(s.phones[5:]...) // too few of the void shares are left to decode
	s.run(10 * time.Second)
	if st := s.expect(server.Whole, 1+written); len(st.Except) != 4 {
		t.Errorf("beside the four phones that are written off: %q", st.Except)
	}
}

func TestWritesThatARevokedServerStampedAreNotUnsafeOnceTheyAreStampedAgain(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "d", "e", "alone")
	s.putAway(phones[:5]...)
	s.allergy(phones[5])
	s.replaceAndRevoke(s.phones[:5])
	s.wake(phones[5])
	s.run(3 * time.Second)
	s.expectAllSafe()
	if st := s.expect(server.Whole, 2); st.Unsafe > 0 {
		t.Errorf("%d are unsafe", st.Unsafe)
	}
	check(t, s.server.Retire("alone"))
	s.run(20 * time.Second)
	if !s.member("alone").Retired {
		t.Error("their author cannot retire")
	}
}

func TestAcceptedEventsMakeRoomOnTheRosterForMoreThatAreHeld(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "stolen")
	check(t, s.server.Revoke("stolen"))
	for i := range review.MaxListed + 10 {
		must(phones[3].Write(s.now, pressure(i)))
	}
	s.wake(phones[3])
	s.run(5 * time.Second)
	var listed []event.ID
	for id := range s.server.Roster().Reviewed() {
		listed = append(listed, id)
	}
	check(t, s.server.AcceptEvents(listed))
	s.run(5 * time.Second)
	s.replace()
	s.wake(phones[:3]...)
	if s.expectReview(10); len(s.server.Roster().Reviewed()) != review.MaxListed+10 {
		t.Errorf("the roster names %d", len(s.server.Roster().Reviewed()))
	}
}

func TestPhonesEraseThemselvesOnceWhatWasAcceptedAfterTheCloseIsArchived(t *testing.T) {
	s, night, _, last := shifts(t, func(s *site) { s.writeOn(s.phones[:1], 5) })
	s.wake(append(night, last)...)
	s.closeMission(s.archive())
	s.run(5 * time.Second)
	check(t, s.server.AcceptEvents(s.expectReview(5)))
	s.run(5 * time.Second)
	s.closeMission(s.archive())
	s.expectErased(s.phones[:3]...)
}
