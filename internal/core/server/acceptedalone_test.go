package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/wire"
)

func TestAnAcceptedRecordWhoseCopyDiedIsListedWhileTheRollCallWaits(t *testing.T) {
	for name, write := range map[string]func(*site, handset){
		"an allergy": func(s *site, p handset) { s.allergy(p) },
		"a picture":  func(s *site, p handset) { s.takePicture(p.Phone, 40_000) },
	} {
		t.Run(name, func(t *testing.T) {
			s, phones := working(t, "a", "b", "c", "stolen")
			s.putAway(phones[3])
			check(t, s.server.Revoke("stolen"))
			write(s, phones[3])
			s.wake(phones[3])
			s.run(15 * time.Second)
			s.putAway(phones[3])
			accepted := s.expectReview(1)
			s.passes = func(m wire.Message) bool { _, isRoster := m.(*wire.Roster); return isRoster }
			check(t, s.server.AcceptEvents(accepted))
			s.run(100 * time.Millisecond)
			s.passes = nil

			s.cfg.SyncPeriod = time.Hour
			s.replace()
			s.wake(phones[0])
			s.run(10 * time.Second)
			st := s.server.Status()
			if !s.server.Roster().Accepted(accepted[0]) || s.server.Has(accepted[0]) || st.RollCall == nil {
				t.Fatalf("only the acceptance was to come back, and the roll call was to wait: %+v", st)
			}
			if listed := s.heldInOrder(); !slices.Equal(listed, accepted) || st.ForReview != 1 {
				t.Fatalf("%v is listed, and %d counted", listed, st.ForReview)
			}
			check(t, s.server.AcceptEvents(accepted))
			s.run(5 * time.Second)
			if e := must(s.server.EventReader(accepted[0])()); len(e.Body) == 0 {
				t.Error("the record has no body")
			}
		})
	}
}
