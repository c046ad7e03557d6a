package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// twoShifts is a site with two shifts of phones, and amal's, which is switched off.
type twoShifts struct {
	*site
	day, night []handset
	amal       handset
}

func newShifts(t *testing.T) twoShifts {
	s, phones := working(t, "d1", "d2", "d3", "n1", "n2", "n3", "amal")
	s.putAway(phones[6])
	return twoShifts{s, phones[:3:3], phones[3:6:6], phones[6]}
}

// nightComes has a replacement lead with the night shift, which has missed what was done by day.
func (s twoShifts) nightComes(byDay func()) {
	s.run(time.Second)
	s.putAway(s.night...)
	byDay()
	s.run(time.Second)
	s.replace()
	s.wake(s.night...)
	s.run(5 * time.Second)
}

func (s twoShifts) dayReturns() {
	s.run(time.Second)
	s.wake(s.day...)
	s.run(5 * time.Second)
}

// named gives the latest phone of a name.
func named(r *roster.Roster, name string) roster.Member {
	return r.Members()[slices.IndexFunc(r.Members(), func(m roster.Member) bool { return m.Label == name })]
}

// A choice is something that an operator can set to either of two values. The site starts with the first.
type choice struct {
	choose func(s *server.Server, second bool) error
	second func(r *roster.Roster) bool
}

var choices = map[string]choice{
	"role": {
		func(s *server.Server, second bool) error {
			return s.ChangeRole("amal", map[bool]roster.Role{true: roster.RoleReader}[second])
		},
		func(r *roster.Roster) bool { return named(r, "amal").Role == roster.RoleReader },
	},
	"ward": {
		func(s *server.Server, second bool) error {
			return s.ChangeWard("amal", map[bool]string{true: "B"}[second])
		},
		func(r *roster.Roster) bool { return named(r, "amal").Ward == "B" },
	},
	"write-off": {
		func(s *server.Server, second bool) error { return s.WriteOffPhone("amal", second) },
		func(r *roster.Roster) bool { return named(r, "amal").WrittenOff },
	},
	"setting": {
		func(s *server.Server, second bool) error { return s.Set(roster.SettingDrugs, fmt.Sprint(second)) },
		func(r *roster.Roster) bool { return r.Setting(roster.SettingDrugs) == "true" },
	},
}

// expectChoice asks the server and a phone, and then has the operator dismiss the one act that lost.
func (s twoShifts) expectChoice(c choice, second bool) {
	s.t.Helper()
	if onServer, onPhone := c.second(s.server.Roster()), c.second(s.day[0].Roster()); onServer != second || onPhone != second {
		s.t.Fatalf("the server has %t and a phone %t, want %t", onServer, onPhone, second)
	}
	s.expectException("clashed")
	lost := s.server.HeldActs()
	if len(lost) != 1 {
		s.t.Fatalf("listed: %+v", lost)
	}
	check(s.t, s.server.DismissActs([]event.Position{lost[0].ID}))
	if lost = s.server.HeldActs(); len(lost) > 0 || c.second(s.server.Roster()) != second {
		s.t.Errorf("after a dismissal, %+v is listed", lost)
	}
}

func TestAnActThatSeemsToChangeNothingOverrulesOneThatItsServerMissed(t *testing.T) {
	for name, c := range choices {
		t.Run(name, func(t *testing.T) {
			s := newShifts(t)
			s.nightComes(func() { check(t, c.choose(s.server, true)) })
			check(t, c.choose(s.server, false))
			s.dayReturns()
			s.expectChoice(c, false)
		})
	}
}

func TestWithTwoLeadersTheLaterActStandsThoughItsTermIsOlder(t *testing.T) {
	for name, c := range choices {
		for _, last := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", last), func(t *testing.T) {
				s := newShifts(t)
				older := s.server
				s.putAway(slices.Concat(s.day, s.night)...)
				s.replace()
				s.wake(s.night...)
				s.run(5 * time.Second)
				check(t, c.choose(s.server, !last))
				s.run(time.Second)
				s.putAway(s.night...)
				newer := s.server
				s.server = older
				s.wake(s.day...)
				check(t, c.choose(s.server, last))
				s.run(time.Second)
				s.putAway(s.day...)
				s.server = newer
				s.wake(slices.Concat(s.day, s.night)...)
				s.run(10 * time.Second)
				s.expectChoice(c, last)
			})
		}
	}
}

func TestAnActIsDatedThoughNoPhoneHasReportedToItsServerYet(t *testing.T) {
	s, c := newShifts(t), choices["role"]
	s.restart()
	s.run(15 * time.Second)
	check(t, c.choose(s.server, true))
	s.wake(s.day...)
	s.replace()
	s.wake(s.night...)
	s.run(5 * time.Second)
	check(t, c.choose(s.server, false))
	s.dayReturns()
	s.expectChoice(c, false)
}

func TestActsMadeInTurnDoNotClash(t *testing.T) {
	s := newShifts(t)
	for _, second := range []bool{true, true, false, true} {
		for _, c := range choices {
			check(t, c.choose(s.server, second))
		}
		s.run(time.Second)
		s.replace()
		s.wake(s.day...)
		s.run(5 * time.Second)
	}
	for name, c := range choices {
		if lost := s.server.HeldActs(); len(lost) > 0 || !c.second(s.server.Roster()) {
			t.Errorf("the last %s is not in force, or %+v is listed", name, lost)
		}
	}
}

func TestAnActBindsAPhoneOfItsNameThatItsServerHadNotHeardOf(t *testing.T) {
	for name, c := range map[string]struct {
		act   func(*server.Server) error
		bound func(roster.Member) bool
	}{
		"revocation": {func(s *server.Server) error { return s.Revoke("amal") }, func(m roster.Member) bool { return m.Revoked }},
		"role":       {func(s *server.Server) error { return s.ChangeRole("amal", roster.RoleHolder) }, func(m roster.Member) bool { return !m.Role.Reads() }},
		"ward":       {func(s *server.Server) error { return s.ChangeWard("amal", "B") }, func(m roster.Member) bool { return m.Ward == "B" }},
		"revocation of a slip": {
			func(s *server.Server) error {
				must(s.Invite("amal", "", false))
				return s.Revoke("amal")
			},
			func(m roster.Member) bool { return m.Revoked },
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShifts(t)
			check(t, s.server.Revoke("amal"))
			s.nightComes(func() { s.putAway(s.join("amal")...) })
			check(t, c.act(s.server))
			s.dayReturns()
			if m := named(s.server.Roster(), "amal"); m.Phone == s.amal.Status().Self.Phone || !c.bound(m) {
				t.Fatalf("her new phone is %+v", m)
			}
		})
	}
}

func TestANameWithAnUnseenMarkIsTheSamePhones(t *testing.T) {
	s := newShifts(t)
	if _, err := s.server.Invite("amal\u200f", "", false); err == nil {
		t.Error("a second phone was invited under her name")
	}
	check(t, s.server.WriteOffPhone("amal", true))
	second := s.join("\u200famal")[0].Status().Self.Line
	check(t, s.server.Revoke("amal"))
	if m, _ := s.server.Roster().Member(second); !m.Revoked {
		t.Errorf("her new phone is %+v", m)
	}
}

func TestRevokingASlipOnAnOldDiskShutsOutThePhoneThatUsedIt(t *testing.T) {
	s := newShifts(t)
	slip := must(s.server.Invite("bo", "", false))
	s.run(time.Second)
	s.putAway(s.night...)
	backup := s.store.Clone()
	s.putAway(s.joinWith(slip))
	s.restore(backup)
	s.wake(s.night...)
	s.run(5 * time.Second)
	check(t, s.server.Revoke("bo"))
	s.dayReturns()
	if m := named(s.server.Roster(), "bo"); !m.Revoked {
		t.Fatalf("the phone is %+v", m)
	}
}

func TestARevocationSparesAPhoneThatWasEnrolledAfterIt(t *testing.T) {
	s := newShifts(t)
	s.nightComes(func() { check(t, s.server.Revoke("amal")) })
	check(t, s.server.WriteOffPhone("amal", true))
	s.join("amal")
	s.dayReturns()
	if m := named(s.server.Roster(), "amal"); m.Revoked || m.WrittenOff || len(s.server.HeldActs()) > 0 {
		t.Fatalf("her new phone is %+v, and %+v is listed", m, s.server.HeldActs())
	}
}

func TestAWriteOffThatMissedAPhoneOfItsNameIsListed(t *testing.T) {
	s := newShifts(t)
	check(t, s.server.WriteOffPhone("amal", true))
	s.nightComes(func() { s.putAway(s.join("amal")...) })
	check(t, s.server.WriteOffPhone("amal", true))
	s.dayReturns()
	if m := named(s.server.Roster(), "amal"); m.WrittenOff || len(s.server.HeldActs()) != 1 {
		t.Fatalf("her new phone is %+v, and %+v is listed", m, s.server.HeldActs())
	}
	check(t, s.server.WriteOffPhone("amal", true))
	if m := named(s.server.Roster(), "amal"); !m.WrittenOff || len(s.server.HeldActs()) > 0 {
		t.Fatalf("once it is made again, her phone is %+v, and %+v is listed", m, s.server.HeldActs())
	}
}

func TestAnyServerKnowsThatAWriteCameBeforeItsPhonesWriteOff(t *testing.T) {
	s := newShifts(t)
	s.run(10 * time.Second)
	id := s.allergy(s.amal) // nothing is stamped between this and the write-off
	s.run(10 * time.Second)
	check(t, s.server.WriteOffPhone("amal", true))
	s.run(time.Second)
	s.replace()
	s.wake(s.day...)
	s.wake(s.amal)
	s.run(10 * time.Second)
	if m := named(s.server.Roster(), "amal"); !s.server.Has(id) || !m.WrittenOff {
		t.Fatalf("her phone is %+v", m)
	}
}

func TestRevokingATokensNameEndsEveryEarlierTokenAndFlagsItsLaterWrites(t *testing.T) {
	s := newShifts(t)
	heard, unheard, later := event.Hash{1}, event.Hash{2}, event.Hash{3}
	check(t, s.server.RecordToken(roster.Token{Hash: heard, Name: "lab"}))
	var written event.ID
	s.nightComes(func() {
		check(t, s.server.RecordToken(roster.Token{Hash: unheard, Name: "lab\u200f"}))
		written = must(s.server.SubmitAs(unheard, "key", pressure(120)))
	})
	check(t, s.server.RecordSignOut(roster.Token{Hash: event.Hash{9}, Name: "lab", Revoked: true}, 0))
	check(t, s.server.RecordToken(roster.Token{Hash: later, Name: "lab"}))
	s.dayReturns()
	for hash, want := range map[event.Hash]bool{heard: true, unheard: true, later: false} {
		if token, known := s.server.Roster().Token(hash); !known || token.Revoked != want {
			t.Errorf("token %d is %+v", hash[0], token)
		}
	}
	if flagged := must(s.server.Intruded()); len(flagged) != 1 || flagged[0].ID != written {
		t.Errorf("%v are flagged", flagged)
	}
}

func TestLeaversStayWhileOnlyTheyHoldAnAct(t *testing.T) {
	s := newShifts(t)
	check(t, s.server.WriteOffPhone("amal", true))
	s.syncAll()
	s.putAway(s.night...)
	check(t, s.server.RecordToken(roster.Token{Hash: event.Hash{1}, Name: "lab", Revoked: true}))
	for _, name := range []string{"d1", "d2", "d3"} {
		check(t, s.server.Retire(name))
	}
	released := 0
	s.passes = func(m wire.Message) bool {
		if erase, is := m.(*wire.Erase); is && erase.Last {
			released++
			return false
		}
		return true
	}
	if s.run(20 * time.Second); released > 0 {
		t.Fatal("a leaver was released, and no phone that stays has the revocation")
	}
	s.wake(s.night...)
	if s.run(20 * time.Second); released == 0 {
		t.Errorf("no leaver is released, with %q pending", s.server.Pending())
	}
}

func TestAFlaggedWriteStaysFlaggedWhateverRoleComesNext(t *testing.T) {
	for _, next := range []roster.Role{roster.RoleCarer, roster.RoleReader} {
		for _, heard := range []bool{false, true} {
			t.Run(fmt.Sprint(next, " ", heard), func(t *testing.T) {
				s := newShifts(t)
				s.nightComes(func() { check(t, s.server.ChangeRole("amal", roster.RoleReader)) })
				s.wake(s.amal)
				id := s.allergy(s.amal)
				s.syncAll()
				if heard {
					s.dayReturns()
				}
				check(t, s.server.ChangeRole("amal", next))
				s.dayReturns()
				check(t, s.server.ChangeRole("amal", roster.RoleCarer))
				s.wake(s.amal)
				s.allergy(s.amal)
				if flagged := must(s.server.Intruded()); len(flagged) != 1 || flagged[0].ID != id {
					t.Fatalf("%v are flagged, want only %v", flagged, id)
				}
			})
		}
	}
}
