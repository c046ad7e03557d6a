package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestASecondWriteUnderOneIDIsKept(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c", "cloned"})
	cloned := phones[3]
	s.putAway(cloned)
	s.allergy(cloned)
	first := cloned.Outbox()[0].Event
	second := first
	second.Body = []byte(`{"substance":"iodine"}`)
	var tally server.ReceivedWrites
	check(t, s.server.ReceiveWrites(cloned.Key(), []event.Event{first, second}, &tally))
	if tally.New != 1 || tally.ForReview != 1 {
		t.Errorf("two writes of a device that was cloned with its memory gave %+v", tally)
	}
}

// A phone sends a few writes whole, and only lists a backlog by its ids.
func TestAPhonesWritesAreHeldIfItsCloneHasUsedTheirIDs(t *testing.T) {
	for _, writes := range []int{2, 40} {
		s, phones := withRoles(t, []string{"a", "b", "c", "cloned"})
		cloned := phones[3]
		s.putAway(cloned)
		for range writes {
			s.allergy(cloned)
		}
		var others []event.Event
		for _, w := range cloned.Outbox() {
			w.Event.Body = []byte(`{"substance":"iodine"}`)
			others = append(others, w.Event)
		}
		check(t, s.server.ReceiveWrites(cloned.Key(), others, &server.ReceivedWrites{}))
		s.run(time.Second)
		s.restart() // so that they are on the disk alone
		s.wake(phones[:3]...)
		s.run(10 * time.Second)
		s.connect(cloned.Phone)
		s.run(time.Minute)
		if held, kept := s.server.Status().ForReview, len(cloned.Outbox()); held != writes || kept != writes {
			t.Errorf("of %d writes, %d are held for review, and the phone keeps %d", writes, held, kept)
		}
	}
}
