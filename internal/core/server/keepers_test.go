package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func TestTheFifthPhoneCanRetire(t *testing.T) {
	s := sharingSite(t, 5, 0)
	s.writeWithPhotos(2, 1)
	s.settle()
	want := s.server.Status().Events
	check(t, s.server.Retire("phone-4"))
	s.awaitRetired(s.phones[4])
	if got := s.rebuildFrom(s.phones[:2]...).Events; got != want {
		t.Fatalf("two of those that stayed give %d of %d events", got, want)
	}
}

func TestAPhoneRetiresThoughOthersTakeNoShares(t *testing.T) {
	s := newSite(t, server.Config{PageSize: sharesPage, SyncPeriod: 3 * time.Second}, slices.Repeat([]phone.Config{onRequest}, 5)...)
	s.enrol(phone.Config{Budget: 4000, SyncPeriod: onRequest.SyncPeriod})
	s.writePages(2)
	s.settle()
	check(t, s.server.Retire("phone-4"))
	s.awaitRetired(s.phones[4])
}

func TestAPhoneThatWasJustReleasedFromAPageTakesItBackFromThoseWhoRetire(t *testing.T) {
	s := sharingSite(t, 7, 0)
	for i := range 2*sharesPage + 1 {
		if s.writeLarge(s.phones[i%7], sharesBody); i%8 == 0 {
			s.run(time.Second)
		}
	}
	s.syncAll()
	s.syncAll()
	for _, name := range []string{"phone-1", "phone-3", "phone-6"} {
		s.beginRetiring(name)
	}
	s.run(30 * time.Second)
	if thin := s.server.Thin(); thin.Entries > 0 {
		t.Fatalf("with four phones that have room: %+v", thin)
	}
}

func TestAWriteIsNotSafeOnAPhoneThatHasLongBeenSilent(t *testing.T) {
	s := sharingSite(t, 4, 0)
	s.unplug(s.phones[2])
	s.unplug(s.phones[3])
	s.write(1)
	s.run(time.Second)
	s.unplug(s.phones[1])
	s.pass(25 * time.Hour)
	s.connect(s.phones[2])
	s.syncAll()
	if s.phones[0].Status().Stamped != 1 {
		t.Fatal("it is called safe on two phones, and one that has left")
	}
	s.connect(s.phones[1])
	s.syncAll()
	s.expectAllSafe()
}

func TestARetirementDoesNotRestOnAPhoneThatHasLongBeenSilent(t *testing.T) {
	s := sharingSite(t, 4, 0)
	s.writePages(1)
	s.unplug(s.phones[0])
	s.pass(25 * time.Hour)
	check(t, s.server.Retire("phone-3"))
	s.syncAll()
	s.syncAll()
	if heldBy(s.phones[3]) == 0 {
		t.Fatal("it has erased what only two phones are known to keep")
	}
	s.connect(s.phones[0])
	s.awaitRetired(s.phones[3])
}

func TestWritesBecomeSafeWhileOneFolderIsUsedByTurns(t *testing.T) {
	s := newSite(t, server.Config{})
	disks := s.enrolOnDisks(3, onRequest)
	devices := []*memstore.Store{disks[2], disks[2].Clone()}
	for turn := range 6 {
		s.unplug(s.phones[2])
		s.phones[2] = must(phone.Open(devices[turn%2], phone.Config{Random: s.random}))
		s.connect(s.phones[2])
		s.run(2 * time.Second)
		id := s.writeLarge(s.phones[0], 10)
		s.run(2 * time.Second)
		if _, _, copies := s.server.WriteState(id); s.told[id] != event.Safe || copies != event.SafeCopies {
			t.Fatalf("in turn %d a write is %s, with %d copies", turn+1, s.told[id], copies)
		}
	}
}

func TestTwoDevicesOfOneEnrolmentAreOneCopy(t *testing.T) {
	s := newSite(t, server.Config{})
	disks := s.enrolOnDisks(3, onRequest)
	s.unplug(s.phones[2])
	s.phones[2] = must(phone.Open(disks[1].Clone(), phone.Config{Random: s.random}))
	id := s.writeLarge(s.phones[0], 10)
	for turn := range 6 {
		s.unplug(s.phones[1+turn%2])
		s.syncAll()
		for _, p := range s.phones {
			if !p.Status().Online {
				s.connect(p)
			}
		}
		s.syncAll()
	}
	if s.told[id] != event.Stamped {
		t.Fatalf("on two enrolments, it is %s", s.told[id])
	}
}
