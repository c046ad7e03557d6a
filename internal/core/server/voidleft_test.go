package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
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
	if len(must(s.server.Slips())) != 1 {
		t.Error("the newest slip is dead")
	}
	s.restart()
	if len(must(s.server.Slips())) != 1 {
		t.Error("the newest slip dies at a restart")
	}
}

func TestANewerRenewalOnAnOlderLeaderEndsASlip(t *testing.T) {
	s, phones := working(t, "n1", "n2", "n3", "d1", "d2", "d3", "d4")
	night, day := phones[:3:3], phones[3:]
	s.replace()
	s.wake(phones...)
	s.run(3 * time.Second)
	s.putAway(phones...)
	older := s.server
	s.replace()
	s.wake(day...)
	s.run(3 * time.Second)
	must(s.server.Invite("new", "", false))
	s.putAway(day...)
	newer := s.server

	s.server = older
	s.wake(night...)
	s.run(3 * time.Second)
	must(older.Invite("new", "", false))
	s.run(time.Second)
	s.putAway(night...)
	s.server = newer
	s.wake(night...)
	s.run(3 * time.Second)
	if slips := must(newer.Slips()); len(slips) != 0 {
		t.Errorf("%v can still be used", slips)
	}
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
	s.expectHeldActs("the retirement of phone last", "the end of the retirement of phone last")
	check(t, s.server.Retire("last"))
	s.run(5 * time.Second)
	s.expectHeldActs()
	if st := s.server.Status(); !s.member("last").Retired || st.State != server.Whole || len(st.Except) > 0 {
		t.Errorf("the site stands at %+v", st.Standing)
	}
}

func TestAPhoneWhoseRevocationIsHeldCannotPassForRetired(t *testing.T) {
	s, night, _, _ := shifts(t, func(s *site) { check(t, s.server.Revoke("last")) })
	s.wake(night...)
	if !s.member("last").Held || s.server.Retire("last") == nil {
		t.Errorf("it is %+v", s.member("last"))
	}
}
