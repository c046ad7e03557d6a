package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestALateFirstStampFlagsARevokedPhonesEventOnlyIfItDiffersFromTheKnownOne(t *testing.T) {
	for _, differs := range []bool{false, true} {
		s, phones := working(t, "late", "author", "a", "b", "c")
		s.putAway(phones[1:]...)
		known := event.Event{
			ID: event.ID{Phone: s.member("author").Phone, Boot: 1, Counter: 1}, Time: s.now.Wall,
			Entities: []event.Entity{{Type: "patient", Key: "P"}}, Kind: "drug_dose", Body: []byte(`{"mg":10}`),
		}
		first, flagged := known, 0
		if differs {
			first.Body = []byte(`{"mg":100}`)
			flagged = 2 // the first is flagged, and the known one is held as its twin
		}
		must(s.server.Import(first, 0))
		s.syncAll()
		s.replace()
		s.wake(phones[1:]...)
		must(s.server.Import(known, 0))
		s.run(time.Second)
		check(t, s.server.Revoke("author"))
		s.wake(phones[0])
		s.run(2 * time.Second)
		if st := s.expect(server.Whole, 2); st.Positions-s.server.Snapshot().Wrappers().Len() != 3 || st.ForReview != flagged {
			t.Errorf("differs=%v: %d positions, and %d events for review", differs, st.Positions, st.ForReview)
		}
	}
}
