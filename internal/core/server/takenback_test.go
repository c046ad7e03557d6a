package server_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// acceptedInPlaceAfter has a server stamp a write from each of some boots, and then another record. It is revoked, and its
// replacement stamps those writes again. It reports whether the record is listed just after them once it is accepted.
func acceptedInPlaceAfter(t *testing.T, boots int) bool {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	night, day := s.phones[:3], s.phones[3:]
	stampBacklog := func(written int64) {
		for n := range event.PhoneID(boots) {
			w, id := pressure(int(n)), event.ID{Phone: 1<<31 + n, Boot: 1<<event.BootBits - 1, Counter: 1}
			must(s.server.Import(event.Event{ID: id, Time: written, Kind: w.Kind, Entities: w.Entities, Body: w.Body}, 0))
		}
	}
	s.restart()
	s.connect(night...)
	s.run(2 * time.Second)
	written := s.now.Wall
	stampBacklog(written)
	s.syncAll()
	saved := s.writeOneNote(night[0])
	s.run(2 * time.Second)
	s.replaceAndRevoke(day)
	stampBacklog(written)
	s.writeOn(day, 1)
	s.connect(night...)
	s.run(3 * time.Second)
	check(t, s.server.AcceptEvents(s.expectReview(1)))
	s.syncAll()
	s.replaceFor(s.phones...)
	s.run(10 * time.Second)
	history := s.history()
	if len(history) != boots+2 {
		t.Fatalf("the history has %d events", len(history))
	}
	return strings.HasPrefix(history[boots], saved.String())
}

func TestAReviewKeepsTheOrderThoughManyPhonesSentAWriteAgain(t *testing.T) {
	for _, boots := range []int{64, 65, 140} {
		if !acceptedInPlaceAfter(t, boots) {
			t.Errorf("after writes of %d boots, the accepted record is out of place", boots)
		}
	}
}

func TestAReviewKeepsTheOrderThoughEveryPhoneOfASiteSentAWriteAgain(t *testing.T) {
	if !acceptedInPlaceAfter(t, 180) {
		t.Error("the accepted record is listed last")
	}
}
