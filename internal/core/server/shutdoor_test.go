package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

func TestAServerOpensNoTermBehindAShutDoorUntilItTakesOver(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.write(3)
	before := s.server.Roster().Highest()
	s.restart()
	s.server.Door().Shut()
	s.run(time.Minute)
	if highest := s.server.Roster().Highest(); highest != before || !s.server.CanTakeOver() {
		t.Fatalf("the last term was %v and is %v, and it can take over: %t", before, highest, s.server.CanTakeOver())
	}
	if check(t, s.server.TakeOver()); s.server.Term() <= before {
		t.Errorf("it has taken over in the term %v", s.server.Term())
	}
}
