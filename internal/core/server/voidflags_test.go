package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

func TestARevokedServersOlderRenewalLeavesTheNewestSlip(t *testing.T) {
	s, phones := working(t, "n1", "n2", "n3", "d1", "d2", "d3", "d4")
	night, day := phones[:3:3], phones[3:]
	s.replace()
	s.wake(phones...)
	s.run(3 * time.Second)
	s.putAway(day...)
	must(s.server.Invite("new", "", false))
	s.run(time.Second)
	s.replaceAndRevoke(s.phones[3:])
	must(s.server.Invite("new", "", false))
	s.wake(night...)
	s.run(3 * time.Second)
	if len(must(s.server.Slips())) != 1 {
		t.Error("the newest slip is dead")
	}
}

func TestRevokingAServerTakesNoFlagOffARevokedTokensWrite(t *testing.T) {
	s, phones := working(t, "n1", "n2", "n3", "n4", "d1", "d2", "d3")
	night, day := phones[:4:4], phones[4:]
	leaked := event.Hash{1}
	s.putAway(phones...)
	older, identity := s.server, s.cfg.Identity
	s.replace()
	s.wake(day...)
	s.run(3 * time.Second)
	check(t, s.server.RecordToken(roster.Token{Hash: leaked, Revoked: true}))
	s.run(time.Second)
	s.putAway(day...)

	s.server, s.cfg.Identity = older, identity // it has gone on leading
	s.wake(night...)
	must(older.SubmitAs(leaked, "after", pressure(999)))
	s.run(3 * time.Second)
	s.putAway(night...)
	s.run(time.Minute)
	s.wake(day...)
	s.run(10 * time.Second)
	if len(must(older.Intruded())) != 1 {
		t.Fatal("the write was never flagged")
	}
	s.replaceAndRevoke(s.phones[:4])
	s.wake(day...)
	s.run(10 * time.Second)
	if len(must(s.server.Intruded())) != 1 {
		t.Error("the flag is gone")
	}
}
