package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/storage/store/memstore"
)

func TestAWriteIsListedAfterOneThatAnotherLeaderHadMadeSafe(t *testing.T) {
	s, phones := working(t, "n1", "n2", "n3", "d1", "d2", "d3", "d4")
	night, day := phones[:3:3], phones[3:]
	saveAmong := func(shift []handset, key string, systolic int) {
		s.wake(shift...)
		s.run(3 * time.Second)
		must(s.server.Submit(key, pressure(systolic)))
		s.run(3 * time.Second)
		s.expectAllSafe()
		s.putAway(shift...)
	}
	s.putAway(phones...)
	older, events := s.server, s.server.Status().Events
	s.replace()
	saveAmong(day, "earlier", 125)
	s.server = older
	saveAmong(night, "later", 70)
	s.run(time.Minute)
	s.wake(phones...)
	s.run(10 * time.Second)
	s.expect(server.Whole, events+2)
	history := s.history()
	knownbug.Expect(t, "M14", strings.HasSuffix(history[len(history)-1], ":70}"), "the history ends with %q", history[len(history)-2:])
}

func TestAReviewKeepsTheOrderThoughEveryPhoneOfASiteSentAWriteAgain(t *testing.T) {
	knownbug.Expect(t, "N852", acceptedInPlaceAfter(t, 180), "the accepted record is listed last")
}

func TestAnEntryThatASpareAcceptsGoesBackToItsOwnPosition(t *testing.T) {
	s, _, want := resealedUnheard(t)
	disk := memstore.New()
	s.connect(must(phone.OpenMirror(disk, s.cfg.Identity, s.random)))
	s.run(30 * time.Second)
	s.takeOverWith(disk)
	s.connect(s.phones[3:]...)
	s.run(10 * time.Second)
	check(t, s.server.AcceptEvents(s.expectReview(20)))
	s.run(10 * time.Second)
	got := s.history()
	if !slices.EqualFunc(got, want, func(a, b string) bool { return strings.Fields(a)[0] == strings.Fields(b)[0] }) {
		t.Fatalf("the events are out of order: %q", got)
	}
	knownbug.Expect(t, "N1019", slices.Equal(got, want), "%q is now %q", want[0], got[0])
}
