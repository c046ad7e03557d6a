package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

func TestOnlyALeaverGivesUpARejectedRecord(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	away, present := s.phones[:3], s.phones[3:]
	s.writeOn(present, 1)
	s.syncAll()
	s.restart()
	s.connect(away...)
	s.run(2 * time.Second)
	s.writeOn(away, 1)
	s.replaceAndRevoke(present)
	s.connect(away...)
	s.run(3 * time.Second)
	check(t, s.server.RejectEvents(s.expectReview(1)))
	check(t, s.server.Retire(away[0].Status().Self.Name))
	s.run(10 * time.Second)
	if leaver, stayer := len(away[0].RunStore().Withheld()), len(away[1].RunStore().Withheld()); leaver > 0 || stayer == 0 {
		t.Errorf("the leaver keeps %d excluded runs, and a phone that stays %d", leaver, stayer)
	}
}
