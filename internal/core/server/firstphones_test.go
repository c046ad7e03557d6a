package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/trust"
)

// begunOnOnePhone is a site where two more phones join, some time after the first has written.
func begunOnOnePhone(t *testing.T, later time.Duration) *site {
	s := newSite(t, server.Config{}, phone.Config{})
	s.write(1)
	s.run(time.Second)
	s.now.Wall += later.Milliseconds()
	for range 2 {
		s.enrol(phone.Config{})
		s.run(time.Second)
	}
	s.syncAll()
	return s
}

func (s *site) poll(agreeing ...*phone.Phone) server.KitPoll {
	code := trust.CodeOfKit(trust.Key{1})
	for _, p := range agreeing {
		must(0, p.AgreeToKit(code))
	}
	s.run(time.Second)
	return s.server.PollKit(code)
}

func TestAnEarlyRecordDoesNotLeaveTheKitToTheFirstPhone(t *testing.T) {
	s := begunOnOnePhone(t, time.Minute)
	if s.poll(s.phones[0]).Shortfall() == nil {
		t.Error("the first phone alone can change the kit")
	}
	must(0, s.server.Revoke("phone-0"))
	s.phones = s.phones[1:]
	if err := s.poll(s.phones...).Shortfall(); err != nil {
		t.Errorf("with that one revoked: %v", err)
	}
}

func TestPhonesThatJoinASmallSiteLateAreNotAmongItsFirst(t *testing.T) {
	s := begunOnOnePhone(t, 4*24*time.Hour)
	if poll := s.poll(s.phones[1:]...); len(poll.TooNew) != 2 {
		t.Errorf("a thief's phones would count: %+v", poll)
	}
}
