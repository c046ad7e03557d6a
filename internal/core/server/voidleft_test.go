package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/harness/knownbug"
)

func TestALateOlderRenewalLeavesTheNewestSlip(t *testing.T) {
	s, phones := working(t, "n1", "n2", "n3", "d1", "d2", "d3", "d4")
	night, day := phones[:3:3], phones[3:]
	s.replace()
	s.wake(phones...)
	s.run(3 * time.Second)
	s.putAway(day...)
	must(s.server.Invite("new", "", false))
	s.run(time.Second)
	s.putAway(night...)
	s.replace()
	s.wake(day...)
	s.run(3 * time.Second)
	must(s.server.Invite("new", "", false))
	if slips := must(s.server.Slips()); len(slips) != 1 {
		t.Fatalf("set-up: %v", slips)
	}
	s.wake(night...)
	s.run(3 * time.Second)
	knownbug.Expect(t, "N55", len(must(s.server.Slips())) == 1, "the newest slip is dead")
}

func TestAVoidedRetirementCanBeMadeAgain(t *testing.T) {
	s, phones := working(t, "n1", "n2", "n3", "d1", "d2", "d3", "d4", "d5", "last")
	s.putAway(phones[3:8]...)
	check(t, s.server.Retire("last"))
	s.syncAll()
	s.run(time.Minute)
	if !s.member("last").Retired {
		t.Fatal("set-up: not retired")
	}
	s.replaceAndRevoke(s.phones[3:8])
	s.wake(phones[:3]...)
	err := s.server.Retire("last")
	knownbug.Expect(t, "N54", err == nil, "%v", err)
}
