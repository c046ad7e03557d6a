package server_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/archive"
)

// archive makes one, reads it back, and gives the positions that it has.
func (s *site) archive() event.Spans {
	var file bytes.Buffer
	snapshot := s.server.Snapshot()
	if err := archive.Write(&file, snapshot, ""); err != nil {
		s.t.Fatal(err)
	}
	return must(archive.ReadBack(&file, snapshot.View, s.root.Key(), nil))
}

func (s *site) closeMission(archived event.Spans) {
	s.t.Helper()
	if err := s.server.CloseMission(archived); err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) expectErased(phones ...*phone.Phone) {
	s.t.Helper()
	s.savesScraps = true
	defer func() { s.savesScraps = false }()
	for _, p := range phones {
		s.awaitRetired(p)
		if heldBy(p) > 0 || len(p.Outbox()) > 0 {
			s.t.Errorf("%s still has %d bytes, and %d writes", p.Status().Self.Name, heldBy(p), len(p.Outbox()))
		}
	}
}

func (s *site) expectNotErased(p *phone.Phone, writes int) {
	s.t.Helper()
	for range 5 {
		s.syncAll()
	}
	if p.Status().Self.Revoked || heldBy(p) == 0 || len(p.Outbox()) != writes {
		s.t.Fatalf("it is %+v, with %d bytes and %d writes", p.Status().Self, heldBy(p), len(p.Outbox()))
	}
}

func TestClosingErasesEveryPhoneAndNotTheServer(t *testing.T) {
	for _, phones := range []int{2, 3, 8} { // nothing safe, plain copies, and shares
		s := sharingSite(t, phones, 0)
		s.writePages(3)
		s.pass(25 * time.Hour)
		s.write(7)
		s.syncAll()
		before := s.history()
		away := s.phones[0]
		s.unplug(away)
		s.closeMission(s.archive())
		s.expectErased(s.phones[1:]...)
		s.restart()
		s.connect(away)
		s.expectErased(away)
		st := s.server.Status()
		if !st.Closed || len(st.Pending) > 0 || strings.Join(s.history(), "") != strings.Join(before, "") {
			t.Errorf("with %d phones the server ends as %+v", phones, st)
		}
		for _, p := range st.Phones {
			if !p.Retired {
				t.Errorf("%s is not listed as erased", p.Name)
			}
		}
	}
}

func TestAClosedSiteAsksForNoMoreCopiesOfWhatIsArchived(t *testing.T) {
	s := sharingSite(t, 3, 0)
	s.write(7)
	s.syncAll()
	s.closeMission(s.archive())
	s.expectErased(s.phones...)
	s.run(time.Minute)
	if st := s.server.Status(); st.Thin.Warning != "" || st.Unsafe > 0 {
		t.Errorf("%d are unsafe, and it warns %q", st.Unsafe, st.Thin.Warning)
	}
}

func TestClosingIsRefusedUnlessTheArchiveHasEverything(t *testing.T) {
	s := sharingSite(t, 4, 0)
	s.writePages(1)
	old := s.archive()
	s.write(1)
	s.syncAll()
	if err := s.server.CloseMission(old); err == nil {
		t.Error("an archive that lacks a record closed the mission")
	}
	whole := s.archive()
	s.replace()
	if err := s.server.CloseMission(whole); err == nil {
		t.Error("a server that is rebuilding closed the mission")
	}
	s.connect(s.phones...)
	s.expectNotErased(s.phones[0], 0)
}

func TestAPhoneWithALateWriteKeepsItUntilAnArchiveHasIt(t *testing.T) {
	for _, serverLost := range []bool{false, true} {
		s := sharingSite(t, 5, 0)
		s.writePages(2)
		late := s.phones[0]
		s.unplug(late)
		id := must(late.Write(s.now, parting))
		s.closeMission(s.archive())
		s.expectErased(s.phones[1:]...)
		s.connect(late)
		s.expectNotErased(late, 1)
		if serverLost {
			s.replace()
			s.connect(late)
			s.run(5 * time.Second)
			s.pass(time.Hour)
			s.expectNotErased(late, 1)
			continue
		}
		s.expect(server.Whole, 2*sharesPage+1)
		s.closeMission(s.archive())
		s.expectErased(late)
		if s.told[id] == event.Safe {
			t.Error("the late write was called safe")
		}
	}
}

func TestAWriteThatCrossesTheCloseIsNotErased(t *testing.T) {
	s := sharingSite(t, 4, 0)
	s.writePages(1)
	writer := s.phones[0]
	s.unplug(s.phones[1])
	s.unplug(s.phones[2])
	s.unplug(s.phones[3])
	wrote := false
	s.passes = func(m wire.Message) bool {
		if _, release := m.(*wire.Erase); release && !wrote {
			wrote = true
			must(writer.Write(s.now, parting))
		}
		return true
	}
	s.closeMission(s.archive())
	s.expectNotErased(writer, 1)
}

// The server never heard of a tail that its predecessor stamped, so its archive cannot have it.
func TestAPhoneWithATailThatTheArchiveLacksKeepsIt(t *testing.T) {
	s := sharingSite(t, 6, 0)
	s.writePages(1)
	for _, p := range s.phones[3:] {
		s.unplug(p)
	}
	must(s.phones[0].Write(s.now, parting))
	s.syncAll()
	s.replace()
	s.connect(s.phones[3:]...)
	s.run(5 * time.Second)
	s.pass(time.Hour)
	s.closeMission(s.archive())
	s.expectErased(s.phones[3:]...)
	s.connect(s.phones[1])
	s.expectNotErased(s.phones[1], 0)
	if n := s.server.Unarchived(s.server.Roster().Archived()); n != 1 {
		t.Errorf("%d entries are said to be outside the archive", n)
	}
}

func TestARevokedPhoneErasesWhatIsArchived(t *testing.T) {
	s := sharingSite(t, 4, 0)
	s.writePages(1)
	stolen := s.phones[0]
	s.unplug(stolen)
	if err := s.server.Revoke("phone-0"); err != nil {
		t.Fatal(err)
	}
	s.closeMission(s.archive())
	s.expectErased(s.phones[1:]...)
	s.connect(stolen)
	s.run(5 * time.Second)
	s.pass(time.Hour)
	if heldBy(stolen) > 0 {
		t.Errorf("it still has %d bytes", heldBy(stolen))
	}
}

func TestClosingErasesPhotosThatAreInShares(t *testing.T) {
	s := sharingSite(t, 40, 3_000_000)
	s.writeWithPhotos(3, 4)
	s.pass(25 * time.Hour)
	s.closeMission(s.archive())
	s.expectErased(s.phones...)
}

func TestAPhoneWithWhatWasWrittenOffKeepsIt(t *testing.T) {
	half := func(e *event.Entry, i int, _, _ roster.Member) bool { return e.Entities[i].Key < "P-5" }
	s := newSite(t, server.Config{PageSize: 256, NoCustody: true}, phone.Config{Scope: half}, phone.Config{}, phone.Config{})
	s.write(1024) // with only two whole copies, these stay in their outboxes
	s.syncAll()
	all := event.Spans{{Term: s.server.Term(), From: 1, To: event.MaxSeq}}
	s.rebuildFrom(s.phones[0])
	s.pass(time.Hour)
	if err := s.server.CloseMission(s.archive()); !errors.Is(err, server.ErrIncomplete) {
		t.Fatalf("with gaps, closing gives %v", err)
	}
	if err := s.server.WriteOffGap(all, true); err != nil {
		t.Fatal(err)
	}
	s.run(time.Second)
	s.closeMission(s.archive())
	s.expectErased(s.phones[0]) // all that its slices have is archived
	s.connect(s.phones[1])
	s.expectNotErased(s.phones[1], 341)
	s.closeMission(s.archive())
	s.expectErased(s.phones[1])
	if n := s.server.Roster().Archived().Len(); n != 1024 {
		t.Errorf("%d entries are archived", n)
	}
}

func TestAClosedSitesReplacementSaysThatItLacksWhatWasErased(t *testing.T) {
	s := sharingSite(t, 4, 0)
	s.writePages(1)
	s.closeMission(s.archive())
	s.expectErased(s.phones...)
	s.replace()
	s.connect(s.phones...)
	s.run(5 * time.Second)
	s.pass(time.Hour)
	for range 2 {
		st := s.expect(server.Gaps, 0)
		if st.Missing != sharesPage || !strings.Contains(strings.Join(st.Except, ";"), "in the mission's archive") {
			t.Fatalf("it says %+v", st.Standing)
		}
		s.restart()
		s.run(5 * time.Second)
		s.pass(time.Hour)
	}
}

func TestARestartAfterAClosingWaitsForNoPhoneThatHasYetToEraseItself(t *testing.T) {
	s := sharingSite(t, 6, 0)
	s.write(7)
	s.syncAll()
	for _, away := range s.phones[:2] {
		s.unplug(away)
	}
	s.closeMission(s.archive())
	s.expectErased(s.phones[2:]...)
	s.restart()
	s.run(5 * time.Second)
	if st := s.server.Status(); st.State != server.CaughtUp || len(st.Unheard) != 2 {
		t.Fatalf("it is %s, and has not heard %v", st.State, st.Unheard)
	}
	s.closeMission(s.archive())

	for _, name := range []string{"x", "y", "z"} {
		s.joinWith(must(s.server.Invite(name, "A", true)))
	}
	s.run(5 * time.Second)
	s.restart()
	if s.run(5 * time.Second); s.server.Status().State != server.Rebuilding {
		t.Error("it did not wait for the phones that were enrolled after the closing")
	}
}
