package server_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// A handset is a phone whose disk a test can copy.
type handset struct {
	*phone.Phone
	disk *memstore.Store
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (s *site) boot(disk *memstore.Store) handset {
	h := handset{must(phone.Open(disk, phone.Config{Random: s.random})), disk}
	s.phones = append(s.phones, h.Phone)
	return h
}

func (s *site) joinWith(invitation wire.Invitation) handset {
	disk := memstore.New()
	check(s.t, phone.Create(disk, invitation, s.random))
	h := s.boot(disk)
	s.wake(h)
	return h
}

func (s *site) join(names ...string) (joined []handset) {
	for _, name := range names {
		joined = append(joined, s.joinWith(must(s.server.Invite(name, "", false))))
	}
	return joined
}

// wake connects phones, and again if the server hangs up on them, as an app does.
func (s *site) wake(phones ...handset) {
	for range 2 {
		for _, h := range phones {
			if !slices.Contains(slices.Collect(maps.Values(s.conns)), h.Phone) {
				s.connect(h.Phone)
			}
		}
		s.run(time.Second)
	}
}

// putAway switches phones off.
func (s *site) putAway(phones ...handset) {
	for conn, p := range s.conns {
		if slices.ContainsFunc(phones, func(h handset) bool { return h.Phone == p }) {
			s.server.Closed(s.serverNow(), conn)
			p.Disconnected(s.now)
			delete(s.conns, conn)
		}
	}
}

func (s *site) allergy(h handset) event.ID {
	id := must(h.Write(s.now, event.Write{Entities: []event.Entity{{Type: "patient", Key: "P"}}, Kind: "allergy", Body: []byte(`{}`)}))
	s.run(time.Second)
	return id
}

// working is a site whose phones have made one record.
func working(t *testing.T, names ...string) (*site, []handset) {
	s := newSite(t, server.Config{SyncPeriod: 3 * time.Second})
	phones := s.join(names...)
	s.allergy(phones[0])
	s.syncAll()
	return s, phones
}

// refusal tries to join with an invitation, and gives the reason why that fails.
func (s *site) refusal(invitation wire.Invitation) string {
	disk := memstore.New()
	check(s.t, phone.Create(disk, invitation, s.random))
	h, reason := s.boot(disk), ""
	s.passes = func(m wire.Message) bool {
		refusal, refused := m.(*wire.Refusal)
		if refused {
			reason = refusal.Reason
		}
		return !refused
	}
	s.connect(h.Phone)
	s.run(16 * time.Second)
	s.passes = nil
	return reason
}

func (s *site) expectException(about string) {
	s.t.Helper()
	if st := s.server.Status().Standing; !slices.ContainsFunc(st.Except, func(e string) bool { return strings.Contains(e, about) }) {
		s.t.Fatalf("no exception is about %q: %+v", about, st)
	}
}

func (s *site) expectBareWhole(events int) {
	s.t.Helper()
	if st := s.expect(server.Whole, events); len(st.Except) > 0 {
		s.t.Fatalf("whole, except %q", st.Except)
	}
}

func TestAPhoneThatIsGivenUpIsAnExceptionWhateverWasHeardOfIt(t *testing.T) {
	writeOff := func(s *site) error { return s.server.WriteOffPhone("d", true) }
	revoke := func(s *site) error { return s.server.Revoke("d") }
	for name, acts := range map[string][]func(*site) error{"written off": {writeOff}, "revoked": {revoke}, "both": {writeOff, revoke}} {
		for _, heard := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				s, phones := working(t, "a", "b", "c", "d")
				s.putAway(phones[3])
				s.allergy(phones[3])
				if !heard {
					s.replace()
					s.wake(phones[:3]...)
				}
				for _, act := range acts {
					check(t, act(s))
				}
				s.run(time.Second)
				s.expect(server.Whole, 1)
				s.expectException("phone d")
			})
		}
	}
}

func TestARosterFromBeforeTheFirstRecordProvesNothing(t *testing.T) {
	for _, early := range [][]string{{}, {"a"}, {"a", "b", "c"}} {
		for _, disk := range []string{"blank", "a backup"} {
			s := newSite(t, server.Config{SyncPeriod: time.Second})
			first := s.join(early...)
			s.putAway(first...)
			backup := s.store.Clone()
			s.allergy(s.join("x", "y", "z")[0])
			switch {
			case disk != "blank":
				s.restore(backup)
			case len(early) > 0:
				s.replace()
			default:
				continue // it meets no roster at all
			}
			s.wake(first...)
			s.run(3 * time.Second)
			s.expect(server.CaughtUp, 0)
			if chart := must(s.server.Chart(event.Entity{Type: "patient", Key: "P"})()); chart.Standing.State != server.CaughtUp {
				t.Fatalf("the chart is %s", chart.Standing.State)
			}
			if len(first) > 0 {
				s.allergy(first[0])
				s.expect(server.CaughtUp, 1)
			}
		}
	}
}

// Such a copy cannot be told from a new site, until a phone shows it an enrolment that it did not make.
func TestACopyFromBeforeTheFirstStartFoundsNothing(t *testing.T) {
	s := newSite(t, server.Config{SyncPeriod: time.Second})
	first := s.join("a", "b", "c")
	s.putAway(first...)
	s.allergy(s.join("x", "y", "z")[0])
	s.cfg.New = true
	s.replace()
	s.cfg.New = false
	for range 2 {
		s.wake(first...)
		s.run(12 * time.Second)
		s.expect(server.CaughtUp, 0)
		s.restart()
	}
}

func TestOneDamagedRosterRecordNeverGivesWhole(t *testing.T) {
	pieces := func(disk *memstore.Store) []string {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(disk.List())), func(key string) bool { return key[0] != 't' })
	}
	for _, where := range []string{"server", "phone"} {
		for n := 0; ; n++ {
			s, phones := working(t, "a", "b", "c", "d")
			s.restart()
			s.wake(phones...)
			s.putAway(phones[0])
			for range 20 {
				s.allergy(phones[1])
			}
			disk := map[string]*memstore.Store{"server": s.store, "phone": phones[0].disk}[where]
			if n == len(pieces(disk)) {
				break
			}
			disk.Delete(pieces(disk)[n]) // as a store does with a record that fails its checksum
			if where == "server" {
				s.restart()
				s.run(5 * time.Second)
				s.restart()
			} else {
				s.replace()
				s.passes = func(m wire.Message) bool { _, refused := m.(*wire.Refusal); return !refused }
				s.wake(s.boot(disk))
			}
			s.run(10 * time.Second)
			if st := s.server.Status(); st.State == server.Whole {
				t.Fatalf("with piece %d of the %s's roster damaged: %+v", n, where, st.Standing)
			}
		}
	}
}

func TestAFolderThatIsUsedOnTwoDevicesByTurnsGetsTwoLines(t *testing.T) {
	for name, between := range map[string]func(*site, []handset, *memstore.Store){
		"at once": func(*site, []handset, *memstore.Store) {},
		"across a restart": func(s *site, others []handset, _ *memstore.Store) {
			s.restart()
			s.wake(others...)
		},
		"after many starts out of reach": func(s *site, _ []handset, disk *memstore.Store) {
			for range 20 {
				s.boot(disk)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, phones := working(t, "a", "b", "c", "d")
			s.putAway(phones[3])
			disks := []*memstore.Store{phones[3].disk, phones[3].disk.Clone()}
			for turn := range 6 {
				between(s, phones[:3], disks[turn%2])
				h := s.boot(disks[turn%2])
				s.wake(h)
				s.putAway(h)
				s.allergy(h)
				wrote := time.UnixMilli(s.now.Wall)
				s.run(2 * time.Second)
				st := s.server.Status()
				if turn > 0 && len(st.Phones) != 5 {
					t.Fatalf("after turn %d there are %d lines", turn, len(st.Phones))
				}
				if st.State == server.Whole && len(st.Except) == 0 && st.AsOf.After(wrote) {
					t.Fatalf("after turn %d: %+v", turn, st.Standing)
				}
			}
			if st := s.server.Status(); st.Phones[4].WrittenOff {
				t.Error("the second device was heard again, and is not waited for")
			}
		})
	}
}

func TestAPhoneThatIsRestoredFromABackupHoldsNothingUp(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "d")
	s.putAway(phones[3])
	backup := phones[3].disk.Clone()
	later := s.boot(phones[3].disk)
	s.wake(later)
	s.putAway(later)
	s.wake(s.boot(backup))
	s.expect(server.Whole, 1)
	s.expectException("a copy or a backup")
}

func TestAnEnrolmentNeedsThreeEarlierPhonesOrAllThatAreLeft(t *testing.T) {
	for _, c := range []struct {
		phones, writtenOff, awake int
		joins                     bool
	}{{4, 0, 1, false}, {4, 0, 2, false}, {4, 0, 3, true}, {3, 1, 0, false}, {3, 1, 1, false}, {3, 1, 2, true}, {3, 3, 0, true}} {
		names := []string{"a", "b", "c", "d"}[:c.phones]
		s, phones := working(t, names...)
		s.putAway(phones[c.awake:]...)
		for _, name := range names[c.phones-c.writtenOff:] {
			check(t, s.server.WriteOffPhone(name, true))
		}
		reason := s.refusal(must(s.server.Invite("new", "", false)))
		if joined := len(s.server.Status().Phones) > c.phones; joined != c.joins || (reason == "") != c.joins {
			t.Errorf("%+v: on the roster: %v; refused: %q", c, joined, reason)
		}
	}
}

func TestAServerWithAShortRosterEnrolsNobodyOnItsOwnWord(t *testing.T) {
	s := newSite(t, server.Config{SyncPeriod: time.Second})
	first := s.join("a")
	s.replace()
	s.wake(first...)
	s.run(2 * time.Second)
	if reason := s.refusal(must(s.server.Invite("b", "", false))); !strings.Contains(reason, "confirm-roster") {
		t.Fatalf("refused: %q", reason)
	}
}

func TestAServerThatIsCutOffStopsSayingWhole(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "d")
	s.putAway(phones...)
	s.run(61 * time.Second)
	s.expect(server.CaughtUp, 1)
	s.wake(phones[0])
	s.expectBareWhole(1)
}

func TestAPhoneIsNotToldWholeByAServerThatTheOthersHaveLeft(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "d")
	s.putAway(phones[1:]...)
	s.run(15 * time.Second)
	s.syncAll()
	if told := phones[0].Status().Standing; told != string(server.CaughtUp) {
		t.Fatalf("it was told %s", told)
	}
}

func TestAWriteThatARevokedPhoneGotInFirstIsFlagged(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "stolen")
	s.putAway(phones[3])
	check(t, s.server.Revoke("stolen"))
	s.run(time.Second)
	s.replace()
	s.wake(phones[3])
	id := s.allergy(phones[3])
	s.wake(phones[:3]...)
	s.expectException("1 events in the history")
	if st := s.server.Status(); st.ForReview != 1 || !strings.Contains(s.server.Snapshot().Author(id), "revoked") {
		t.Errorf("%d for review, and the author is %q", st.ForReview, s.server.Snapshot().Author(id))
	}
}

func TestAReplacementKnowsWhatWasHeldForReview(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "stolen")
	s.putAway(phones[3])
	check(t, s.server.Revoke("stolen"))
	s.allergy(phones[3])
	s.wake(phones[3])
	dropTerm(s.server.Term(), s.phones...) // which has its wrapper
	s.replace()
	s.wake(phones[:3]...)
	s.expectException("1 events that an earlier server held for review")
	s.wake(phones[3])
	if st := s.server.Status(); st.ForReview != 1 || len(st.Except) != 1 {
		t.Errorf("%d for review, except %q", st.ForReview, st.Except)
	}
}

func TestASlipDiesWhenItIsReprintedOrItsNameIsRevoked(t *testing.T) {
	s, phones := working(t, "a", "b", "c")
	lost := must(s.server.Invite("d", "", false))
	backup := s.store.Clone()
	reprinted := must(s.server.Invite("d", "", false))
	if s.refusal(lost) == "" {
		t.Fatal("a slip that was reprinted still works")
	}
	s.joinWith(reprinted)
	check(t, s.server.Revoke("d"))
	unused := must(s.server.Invite("d", "", false))
	check(t, s.server.Revoke("d"))
	if s.refusal(unused) == "" {
		t.Fatal("a slip works after its name was revoked")
	}
	s.restore(backup)
	s.wake(phones...)
	if s.refusal(lost) == "" {
		t.Fatal("an old disk revived a slip")
	}
}

func TestAFounderWithNoPhoneSaysThatItMayBeACopy(t *testing.T) {
	for _, copyOf := range []string{"a folder that was never served", "the whole disk"} {
		s := newSite(t, server.Config{})
		if st := s.expect(server.Whole, 0); len(st.Except) > 0 {
			t.Fatalf("the original has the exceptions %q", st.Except)
		}
		if copyOf == "the whole disk" {
			s.restart()
		} else {
			s.cfg.New, s.cfg.Copy = true, true
			s.replace()
		}
		s.run(2 * time.Second)
		if st := s.expect(server.Whole, 0); len(st.Except) != 1 || !strings.Contains(st.Except[0], "another copy") {
			t.Errorf("a copy of %s has the exceptions %q", copyOf, st.Except)
		}
		s.join("a", "b", "c")
		if st := s.expect(server.Whole, 0); len(st.Except) > 0 {
			t.Errorf("once its own site has begun, a copy of %s has the exceptions %q", copyOf, st.Except)
		}
	}
}
