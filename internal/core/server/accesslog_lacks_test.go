package server_test

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/reading/auditing"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/service/audit"
	"lifeboat/internal/storage/store/memstore"
)

func TestTheAccessLogHasAConnectedPhonesEntriesOrSaysThatItLacksThem(t *testing.T) {
	for readings, allCome := range map[int]bool{wire.MaxAccesses: true, 300: true, 3000: true, 9000: false} {
		s, phones := withRoles(t, []string{"a", "b", "c"})
		s.putAway(phones[0])
		s.openCharts(phones[0], 0, readings)
		s.wake(phones[0])
		var log audit.Answer
		for range 20 {
			s.run(500 * time.Millisecond)
			log = must(audit.Ask(t.Context(), s, audit.Question{Who: "a", Limit: audit.MaxLimit}))
			if len(log.Entries) < readings && !slices.Contains(log.Away, "a") {
				t.Fatalf("it has %d entries of %d, and says that it lacks none", len(log.Entries), readings)
			}
		}
		if allCome != (len(log.Entries) == readings) || allCome != (len(log.Away) == 0) {
			t.Errorf("after 10 s it has %d entries of %d, and %q may have more", len(log.Entries), readings, log.Away)
		}
	}
}

func TestAServerThatIsLostInItsRollCallLeavesItsAccessLog(t *testing.T) {
	s := newSite(t, server.Config{SyncPeriod: time.Minute, Dealer: unlock.NewDealer([32]byte{7})})
	phones := s.join(strings.Fields("a b c d e f g h i")...)
	s.allergy(phones[0])
	s.syncAll()
	s.replace()
	s.wake(phones[:4]...)
	s.run(10 * time.Second)
	s.export("in the roll call")
	s.run(3 * time.Second)
	s.expect(server.Rebuilding, 1)

	s.replace()
	s.wake(phones...)
	s.run(30 * time.Second)
	s.expect(server.Whole, 1)
	if !slices.Contains(s.loggedDetails(), "in the roll call") {
		t.Error("an export of three seconds before the loss has no entry")
	}
}

// A formerLeader is a server whose spare has taken over from it.
type formerLeader struct {
	identity trust.Server
	disk     *memstore.Store
}

func afterATakeover(t *testing.T) (*site, formerLeader) {
	t.Helper()
	s, phones := withRoles(t, []string{"a", "b", "c"})
	identity, disk := must(trust.NewServer(s.root, "test", 0, s.random)), memstore.New()
	s.connect(must(phone.OpenMirror(disk, identity, s.random)))
	s.export("copied")
	s.run(time.Minute)
	s.server.OnBehalfOf("lab", func(srv *server.Server) { srv.LogReading(access.ReadList, event.Entity{}, "in no segment") })
	former := formerLeader{identity: s.cfg.Identity, disk: s.store}
	s.cfg.Identity = identity
	s.takeOverWith(disk)
	s.wake(phones...)
	s.run(time.Minute)
	return s, former
}

func TestTheAccessLogMayLackALeadersEntriesUntilItIsKnownToHaveStopped(t *testing.T) {
	s, former := afterATakeover(t)
	if _, cuts := s.logLacks(); len(cuts) != 1 || cuts[0].Until != math.MaxInt64 {
		t.Errorf("the former leader may still be giving out records, and the cuts are %v", cuts)
	}
	revoked := s.now.Wall / 1000
	check(t, s.server.RevokeServer(s.root, former.identity.Cert.Key))
	s.run(time.Minute)
	if _, cuts := s.logLacks(); len(cuts) != 1 || cuts[0].Until < revoked-1 || cuts[0].Until > revoked {
		t.Errorf("it was revoked at %d, and the cuts are %v", revoked, cuts)
	}
}

func TestReplacingASpareThatTookOverSaysNothingOfTheFormerLeader(t *testing.T) {
	s, _ := afterATakeover(t)
	s.replace()
	s.connect(s.phones...)
	s.run(time.Minute)
	if _, cuts := s.logLacks(); len(cuts) == 0 || cuts[len(cuts)-1].Until != math.MaxInt64 {
		t.Errorf("the cuts are %v", cuts)
	}
}

func TestTheAccessLogNamesAMirrorThatIsOutOfReach(t *testing.T) {
	s, _ := withRoles(t, []string{"a", "b", "c"})
	mirror := must(phone.OpenMirror(memstore.New(), must(trust.NewServer(s.root, "test", 0, s.random)), s.random))
	s.connect(mirror)
	s.run(10 * time.Second)
	if away := s.server.PhonesAway(); len(away) > 0 {
		t.Errorf("with every device connected, %q may have more", away)
	}
	s.unplug(mirror)
	if away := s.server.PhonesAway(); len(away) != 1 {
		t.Errorf("with the mirror cut off, %q may have more", away)
	}
}

func TestALeaderThatComesBackAsTheSpareLeavesNoCutInTheAccessLog(t *testing.T) {
	s, former := afterATakeover(t)
	spare := must(phone.OpenMirror(former.disk, former.identity, s.random))
	auditing.StandDown(former.disk, func(e access.Entry) { spare.LogAtMirror(e, false) })
	s.connect(spare)
	s.run(20 * time.Second)
	if missing, cuts := s.logLacks(); missing+len(cuts) > 0 {
		t.Errorf("it says that it lacks %d entries, and has the cuts %v", missing, cuts)
	}
	if got := s.loggedDetails(); !slices.Equal(got, []string{"copied", "in no segment"}) {
		t.Errorf("the log has %q", got)
	}
}

func TestAMirrorIsAwayByItsOwnLatestLink(t *testing.T) {
	s, _ := withRoles(t, []string{"a", "b", "c"})
	open := func(identity trust.Server) *phone.Phone {
		m := must(phone.OpenMirror(memstore.New(), identity, s.random))
		s.connect(m)
		s.run(10 * time.Second)
		return m
	}
	far, spare := must(trust.NewServer(s.root, "far", 0, s.random)), must(trust.NewServer(s.root, "spare", 0, s.random))
	mirror := open(far)
	s.unplug(mirror)
	before := open(spare)
	if away := s.server.PhonesAway(); len(away) != 1 {
		t.Errorf("with the mirror cut off and a spare connected, %q may have more", away)
	}
	open(far)
	open(spare) // before its old link is known to be dead
	s.unplug(before)
	if away := s.server.PhonesAway(); len(away) > 0 {
		t.Errorf("with both back, %q may have more", away)
	}
}

// loseLink has a device's messages go nowhere, while the server takes it to be connected.
func (s *site) loseLink(device *phone.Phone) {
	maps.DeleteFunc(s.conns, func(_ server.Conn, other *phone.Phone) bool { return other == device })
}

// An answeringSite is a cases.Backend in which messages arrive between two looks, and no time passes for a link to be given up.
type answeringSite struct{ site *site }

func (s answeringSite) Do(_ context.Context, f func(*server.Server)) error {
	f(s.site.server)
	for s.site.step() {
	}
	return nil
}

func TestAMirrorWhoseLinkHasGoneSilentIsAwayAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := withRoles(t, []string{"a", "b", "c"})
		mirror := must(phone.OpenMirror(memstore.New(), must(trust.NewServer(s.root, "test", 0, s.random)), s.random))
		mirror.SaveData()
		s.connect(mirror)
		for range 10 {
			s.run(7 * time.Second)
			if away := must(audit.Ask(t.Context(), answeringSite{s}, audit.Question{})).Away; len(away) > 0 {
				t.Fatalf("with an idle mirror in reach, %q may have more", away)
			}
		}
		s.loseLink(mirror)
		if away := must(audit.Ask(t.Context(), answeringSite{s}, audit.Question{})).Away; len(away) != 1 {
			t.Errorf("with its link gone, %q may have more", away)
		}
	})
}

func TestAPhoneWhoseLinkHasGoneSilentIsSoonAway(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c"})
	s.loseLink(phones[0].Phone)
	s.run(16 * time.Second)
	if away := s.server.PhonesAway(); !slices.Equal(away, []string{"a"}) {
		t.Errorf("%q may have more", away)
	}
}

func (s *site) wantAway(when string, devices int) {
	s.t.Helper()
	s.run(30 * time.Second)
	if away := must(audit.Ask(s.t.Context(), s, audit.Question{})).Away; len(away) != devices {
		s.t.Errorf("%s, %q may have more", when, away)
	}
}

func TestAMirrorThatIsOutOfReachStaysAwayWhateverBecomesOfTheLeader(t *testing.T) {
	s, _ := withRoles(t, []string{"a", "b", "c"})
	mirror := must(phone.OpenMirror(memstore.New(), must(trust.NewServer(s.root, "test", 0, s.random)), s.random))
	s.connect(mirror)
	s.wantAway("with the mirror in reach", 0)
	s.unplug(mirror)
	s.restart()
	s.connect(s.phones...)
	s.wantAway("after a restart", 1)
	s.replace()
	s.connect(s.phones...)
	s.wantAway("on a replacement", 1)
	s.connect(mirror)
	s.wantAway("with the mirror back", 0)
}

func TestALeaderThatHasBecomeTheSpareIsAwayAfterARestart(t *testing.T) {
	s, former := afterATakeover(t)
	s.wantAway("while it has a cut", 0)
	spare := must(phone.OpenMirror(former.disk, former.identity, s.random))
	auditing.StandDown(former.disk, func(e access.Entry) { spare.LogAtMirror(e, false) })
	s.connect(spare)
	s.wantAway("with it in reach", 0)
	s.unplug(spare)
	s.restart()
	s.connect(s.phones...)
	s.wantAway("after a restart", 1)
}
