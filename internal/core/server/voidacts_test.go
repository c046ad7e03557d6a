package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// shifts is a site whose server has made some acts that only the night's phones hold. Its replacement has heard the day's
// phones alone, and has revoked it. The last phone has been away throughout.
func shifts(t *testing.T, acts func(*site)) (s *site, night, day []handset, last handset) {
	s, phones := working(t, "n1", "n2", "n3", "d1", "d2", "d3", "d4", "d5", "last")
	check(t, s.server.RecordToken(roster.Token{Hash: event.Hash{1}, Name: "lab"}))
	s.run(time.Second)
	s.putAway(phones[3:]...)
	acts(s)
	s.run(time.Second)
	if pending := s.server.Pending(); len(pending) > 0 {
		t.Fatalf("pending: %q", pending)
	}
	s.replaceAndRevoke(s.phones[3:8])
	return s, phones[:3:3], phones[3:8:8], phones[8]
}

func (s *site) member(name string) roster.Member {
	members := s.server.Roster().Members()
	return members[slices.IndexFunc(members, func(m roster.Member) bool { return m.Name == name })]
}

func (s *site) expectHeldActs(want ...string) (ids []event.Position) {
	s.t.Helper()
	var got []string
	for _, act := range s.server.HeldActs() {
		got = append(got, act.Act)
		ids = append(ids, act.ID)
	}
	if !slices.Equal(got, want) {
		s.t.Fatalf("the held acts are %q, want %q", got, want)
	}
	return ids
}

func TestRevokingAServerGivesNoRightBack(t *testing.T) {
	s, night, day, stolen := shifts(t, func(s *site) {
		check(t, s.server.Revoke("last"))
		check(t, s.server.RecordSignOut(roster.Token{Hash: event.Hash{1}, Name: "lab", Revoked: true}, 0))
		must(s.server.Invite("absentee", "", false))
		check(t, s.server.CancelSlip("absentee"))
	})
	s.wake(night...)
	s.replace() // the day's phones have been given the acts too
	s.wake(day...)
	known := s.server.Roster()
	if token, _ := known.Token(event.Hash{1}); !token.Revoked || len(known.SignOuts("lab")) != 1 {
		t.Errorf("the token is %+v, with %d sign-outs", token, len(known.SignOuts("lab")))
	}
	if !slices.ContainsFunc(known.Acts(), func(act roster.Act) bool { return act.Change.Cancel != nil && known.Cancelled(act.Change.Cancel.Slip) }) {
		t.Error("the slip is not cancelled")
	}
	s.allergy(stolen)
	s.wake(append(night, stolen)...)
	s.expectReview(1)
	s.expect(server.Whole, 1)
	s.expectException("the revocation of phone last")
}

func TestConfirmingAHeldRevocationLeavesWhatGotInMeanwhileFlagged(t *testing.T) {
	s, night, _, stolen := shifts(t, func(s *site) { check(t, s.server.Revoke("last")) })
	s.wake(stolen)
	id := s.allergy(stolen)
	s.wake(night...)
	check(t, s.server.Revoke("last"))
	s.expectHeldActs()
	if m := s.member("last"); !m.Revoked || m.Held {
		t.Errorf("the phone is %+v", m)
	}
	if flagged := must(s.server.Intruded()); len(flagged) != 1 || flagged[0].ID != id {
		t.Errorf("flagged: %v", flagged)
	}
}

func TestAThiefWithTheOldServerCannotEndAPhoneForGood(t *testing.T) {
	var thief trust.Server
	var term event.Term
	s, night, _, victim := shifts(t, func(s *site) {
		thief = s.cfg.Identity
		term = s.server.Term()
		check(t, s.server.Revoke("last"))
	})
	s.wake(append(night, victim)...)
	s.allergy(victim)
	check(t, s.server.DismissActs(s.expectHeldActs("the revocation of phone last")))
	s.wake(victim)
	s.expectBareWhole(2)
	s.expectAllSafe()

	carrier := night[0]
	s.putAway(carrier)
	check(t, carrier.Roster().Append(term, thief.Secret, roster.Change{Revoke: s.member("last").Phone}))
	s.wake(carrier)
	if lacking := carrier.Roster().Vector().Minus(s.server.Roster().Vector()); len(lacking) > 0 {
		t.Fatalf("the server lacks %v", lacking)
	}
	s.expectBareWhole(2)
}

func TestOtherVoidActsAreNamedAndNotInForce(t *testing.T) {
	s, night, day, last := shifts(t, func(s *site) {
		check(t, s.server.Set(roster.SettingZone, "Asia/Kathmandu"))
		check(t, s.server.ChangeWard("d1", "theatre"))
		check(t, s.server.WriteOffPhone("d2", true))
		check(t, s.server.RecordToken(roster.Token{Hash: event.Hash{2}, Name: "thief"}))
		check(t, s.server.Retire("d3"))
	})
	s.wake(append(night, last)...)
	s.expectHeldActs("the setting of zone", "the new ward of phone d1", "the write-off of phone d2", "the token thief", "the retirement of phone d3")
	s.expectException("5 acts of a revoked server")
	_, honoured := s.server.Roster().Token(event.Hash{2})
	if honoured || s.server.Roster().Setting(roster.SettingZone) != "" || s.member("d1").Ward != "" || s.member("d2").WrittenOff || s.member("d3").Retiring {
		t.Error("a void act is in force")
	}

	check(t, s.server.Set(roster.SettingZone, "Asia/Kathmandu"))
	check(t, s.server.ChangeWard("d1", "recovery"))
	ids := s.expectHeldActs("the write-off of phone d2", "the token thief", "the retirement of phone d3")
	if s.server.DismissActs([]event.Position{{Term: ids[0].Term, Seq: 1}}) == nil {
		t.Error("a record that is no held act was dismissed")
	}
	check(t, s.server.DismissActs(ids))
	check(t, s.server.DismissActs(ids))
	s.run(time.Second)
	s.replace()
	s.wake(slices.Concat(night, day, []handset{last})...)
	s.expectBareWhole(1)
}

func TestAPhoneThatIsRevokedDuringARebuildGetsNoLaterWriteInUnflagged(t *testing.T) {
	s, phones := working(t, "stolen", "a", "b", "c", "d", "e", "f", "g")
	carriedOff := *s
	s.cfg.SyncPeriod = time.Minute
	s.replace()
	s.wake(phones[1:4]...)
	s.expect(server.Rebuilding, 1)
	check(t, s.server.Revoke("stolen"))
	s.wake(phones[4:]...)

	carriedOff.conns = map[server.Conn]*phone.Phone{}
	carriedOff.now = s.now
	carriedOff.wake(phones[0])
	id := carriedOff.allergy(phones[0])
	carriedOff.putAway(phones[0])
	s.now = carriedOff.now
	s.wake(phones[0])
	s.run(3 * time.Second)
	if listed := append(must(s.server.Intruded()), s.server.ForReview()...); len(listed) != 1 || listed[0].ID != id {
		t.Errorf("under review: %v", listed)
	}
}

func TestRevokingAServerAgainLetsNoneOfItsVoidActsIn(t *testing.T) {
	var thief trust.Key
	s, night, _, last := shifts(t, func(s *site) {
		thief = s.cfg.Identity.Cert.Key
		check(t, s.server.RecordToken(roster.Token{Hash: event.Hash{2}, Name: "thief"}))
	})
	s.wake(append(night, last)...)
	check(t, s.server.RevokeServer(s.root, thief))
	s.expectHeldActs("the token thief")
	if _, honoured := s.server.Roster().Token(event.Hash{2}); honoured {
		t.Error("the thief's token is honoured")
	}
}

func TestAVoidRevocationThatComesAfterAValidOneStillFlags(t *testing.T) {
	s, night, _, stolen := shifts(t, func(s *site) { check(t, s.server.Revoke("last")) })
	s.wake(stolen)
	id := s.allergy(stolen)
	check(t, s.server.Revoke("last"))
	s.wake(night...)
	if flagged := must(s.server.Intruded()); len(flagged) != 1 || flagged[0].ID != id {
		t.Errorf("flagged: %v", flagged)
	}
}

func TestRevokingANameAgainEndsItsSlipsOnOtherServers(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "d")
	check(t, s.server.Revoke("d"))
	s.run(time.Second)
	s.replace()
	s.wake(phones[:3]...)
	s.run(3 * time.Second)
	check(t, s.server.Revoke("d"))
	if renewals := len(s.server.Roster().Renewals("d")); renewals != 1 {
		t.Errorf("the name's slips have been ended %d times", renewals)
	}
}

func TestARetirementThatEndsInARebuildFlagsNoEarlierRecord(t *testing.T) {
	s, phones := working(t, "n1", "n2", "n3", "d1", "d2", "d3", "d4", "leaver")
	night, day, leaver := phones[:3:3], phones[3:7:7], phones[7]
	s.putAway(day...)
	s.allergy(leaver)
	s.syncAll()
	s.passes = func(m wire.Message) bool {
		_, erased := m.(*wire.Erased)
		return !erased
	}
	check(t, s.server.Retire("leaver"))
	for range 5 {
		s.syncAll()
	}
	s.passes = nil
	s.replace()
	s.run(10 * time.Second)
	s.wake(append(day, leaver)...)
	s.run(10 * time.Second)
	if !s.member("leaver").Retired {
		t.Fatal("it has not retired")
	}
	s.wake(night...)
	s.expectBareWhole(2)
}
