package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// skews are the furthest that a server's clock can be out without the phones correcting it.
var skews = []time.Duration{-119 * time.Second, 0, 119 * time.Second}

// apartClocks runs a test for each pair of clocks that two servers may have.
func apartClocks(t *testing.T, test func(s twoShifts, first, second time.Duration)) {
	for _, first := range skews {
		for _, second := range skews {
			t.Run(fmt.Sprint(first, " ", second), func(t *testing.T) {
				s := newShifts(t)
				s.run(3 * time.Minute) // so that no clock is before the site's first term
				test(s, first, second)
			})
		}
	}
}

// restartAt starts the server again, in a new term, with its clock out by so much.
func (s twoShifts) restartAt(skew time.Duration, phones ...handset) {
	s.skew = skew
	s.restart()
	s.wake(phones...)
	s.run(10 * time.Second)
}

func TestAStolenPhoneAndTokenAreNotSparedByOneServersClock(t *testing.T) {
	for _, nightKnows := range []bool{false, true} { // of her first phone's revocation
		apartClocks(t, func(s twoShifts, byDay, byNight time.Duration) {
			if nightKnows {
				check(s.t, s.server.Revoke("amal"))
			}
			s.nightComes(func() {
				s.restartAt(byDay, s.day...)
				check(s.t, s.server.Revoke("amal"))
				s.putAway(s.join("amal")...)
				check(s.t, s.server.RecordToken(roster.Token{Hash: event.Hash{1}, Name: "lab"}))
				s.run(time.Second)
				s.skew = byNight
			})
			check(s.t, s.server.Revoke("amal"))
			check(s.t, s.server.RecordSignOut(roster.Token{Hash: event.Hash{9}, Name: "lab", Revoked: true}, 0))
			s.dayReturns()
			m := named(s.server.Roster(), "amal")
			if token, _ := s.server.Roster().Token(event.Hash{1}); !token.Revoked || !m.Revoked || m.Phone == s.amal.Status().Self.Phone {
				s.t.Errorf("the token is %+v, and her phone's revocation %t", token, m.Revoked)
			}
		})
	}
}

func TestAStoredSignOutEndsAnEarlierTokenWhateverOneServersClock(t *testing.T) {
	apartClocks(t, func(s twoShifts, first, second time.Duration) {
		s.restartAt(first, s.day...)
		check(s.t, s.server.RecordToken(roster.Token{Hash: event.Hash{1}, Name: "lab"}))
		s.run(20 * time.Second)
		s.skew = second
		s.replace()
		s.wake(s.day...)
		s.run(10 * time.Second)
		check(s.t, s.server.RecordSignOut(roster.Token{Hash: event.Hash{9}, Name: "lab", Revoked: true}, 15*time.Second))
		if token, _ := s.server.Roster().Token(event.Hash{1}); !token.Revoked {
			s.t.Error("the token lives")
		}
	})
}

// revokeOnBothLeaders revokes amal on the server with the higher term, and then on the other, which enrols her new phone.
func (s twoShifts) revokeOnBothLeaders(skew time.Duration) {
	older := s.server
	s.putAway(slices.Concat(s.day, s.night)...)
	s.skew = skew
	s.replace()
	s.wake(s.night...)
	s.run(5 * time.Second)
	check(s.t, s.server.Revoke("amal"))
	s.run(time.Second)
	s.putAway(s.night...)
	newer := s.server
	s.server, s.skew = older, 0
	s.wake(s.day...)
	check(s.t, s.server.Revoke("amal"))
	s.putAway(s.join("amal")...)
	s.run(time.Second)
	s.putAway(s.day...)
	s.server, s.skew = newer, skew
	s.wake(slices.Concat(s.day, s.night)...)
	s.run(10 * time.Second)
}

func TestARevocationThatWasRepeatedOnAnotherLeaderSparesTheNewPhone(t *testing.T) {
	s := newShifts(t)
	s.revokeOnBothLeaders(0)
	if m := named(s.server.Roster(), "amal"); m.Revoked || len(s.server.HeldActs()) != 1 {
		t.Fatalf("her new phone's revocation is %t, and %+v is listed", m.Revoked, s.server.HeldActs())
	}
	check(t, s.server.Revoke("amal"))
	if m := named(s.server.Roster(), "amal"); !m.Revoked || len(s.server.HeldActs()) > 0 {
		t.Fatalf("once it is made again, the revocation is %t, and %+v is listed", m.Revoked, s.server.HeldActs())
	}
}

func TestAnEnrolmentThatMayBeLaterThanItsRevocationIsListed(t *testing.T) {
	for name, settle := range map[string]func(twoShifts, event.Position){
		"dismissed":      func(s twoShifts, id event.Position) { check(s.t, s.server.DismissActs([]event.Position{id})) },
		"enrolled again": func(s twoShifts, _ event.Position) { s.join("amal") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newShifts(t)
			s.revokeOnBothLeaders(time.Minute)
			m, lost := named(s.server.Roster(), "amal"), s.server.HeldActs()
			if !m.Revoked || len(lost) != 1 || lost[0].ID != m.Record {
				t.Fatalf("her new phone's revocation is %t, and %+v is listed", m.Revoked, lost)
			}
			s.expectException("clashed")
			settle(s, lost[0].ID)
			if m, _ = s.server.Roster().Member(m.Line); !m.Revoked || len(s.server.HeldActs()) > 0 {
				t.Errorf("the revocation is %t, and %+v is listed", m.Revoked, s.server.HeldActs())
			}
		})
	}
}

func TestARevocationLongAfterAnUnheardEnrolmentIsNoClash(t *testing.T) {
	s := newShifts(t)
	check(t, s.server.Revoke("amal"))
	s.nightComes(func() {
		s.putAway(s.join("amal")...)
		s.run(6 * time.Minute)
	})
	check(t, s.server.Revoke("amal"))
	s.dayReturns()
	if m := named(s.server.Roster(), "amal"); !m.Revoked || len(s.server.HeldActs()) > 0 {
		t.Errorf("the revocation is %t, and %+v is listed", m.Revoked, s.server.HeldActs())
	}
}

func TestAStoredSignOutThatSeemsEarlierThanATokenWaitsForAPhonesClock(t *testing.T) {
	for _, waits := range []bool{true, false} {
		s := newShifts(t)
		stored := s.now.Mono
		s.run(10 * time.Second)
		check(t, s.server.RecordToken(roster.Token{Hash: event.Hash{1}, Name: "lab"}))
		s.run(time.Second)
		s.replace()
		s.wake(s.day...)
		s.run(10 * time.Second)
		s.restartAt(0)
		s.run(10 * time.Second)
		if !s.server.SignOutNeedsPhones("lab", s.now.Mono-stored) || s.server.SignOutNeedsPhones("lab", 0) {
			t.Fatal("only the sign-out that was stored before the token should wait")
		}
		if waits {
			s.wake(s.day...)
			s.run(5 * time.Second)
			if s.server.SignOutNeedsPhones("lab", s.now.Mono-stored) {
				t.Fatal("it still waits, with phones in reach")
			}
		}
		check(t, s.server.RecordSignOut(roster.Token{Hash: event.Hash{9}, Name: "lab", Revoked: true}, s.now.Mono-stored))
		token, _ := s.server.Roster().Token(event.Hash{1})
		if listed := len(s.server.HeldActs()) > 0; token.Revoked == waits || listed == waits {
			t.Errorf("if it waits is %t, the token is %+v, and %+v is listed", waits, token, s.server.HeldActs())
		}
	}
}
