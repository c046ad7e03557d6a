package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/storage/store/memstore"
)

// mirrorOneFile has a replacement take in one of the two files that six photos need, and a mirror copy that server.
func mirrorOneFile(t *testing.T) (s *site, mirror *phone.Phone, disk *memstore.Store) {
	s = sharingSite(t, 5, 0)
	s.photograph(6)
	s.settle()
	s.replace()
	s.receiveShares(s.phones[0])
	disk = memstore.New()
	mirror = must(phone.OpenMirror(disk, s.cfg.Identity, s.random))
	s.phones = append(s.phones, mirror)
	s.connect(mirror)
	s.run(10 * time.Second)
	return s, mirror, disk
}

func (s *site) expectSecondFileToComplete() {
	s.t.Helper()
	s.receiveShares(s.phones[1])
	s.run(5 * time.Second)
	if got := s.server.Status().Events; got != 6 {
		s.t.Fatalf("%d of 6 photos are back", got)
	}
}

func TestASpareThatTakesOverHasTheSharesOfItsLeadersFiles(t *testing.T) {
	s, _, disk := mirrorOneFile(t)
	s.phones = slices.Delete(s.phones, 5, 6)
	s.takeOverWith(disk)
	s.expectSecondFileToComplete()
}

func TestABlankServerGetsTheSharesOfEarlierFilesFromAMirror(t *testing.T) {
	s, mirror, disk := mirrorOneFile(t)
	s.replace()
	s.connect(mirror)
	s.run(10 * time.Second)
	s.expectSecondFileToComplete()
	s.run(10 * time.Second)
	if left := share.ParkedIn(disk); len(left) > 0 || mirror.RunStore().Holdings().Whole.Len() != 6 {
		t.Errorf("the mirror has %v, and still keeps %d shares", mirror.RunStore().Holdings().Whole, len(left))
	}
}

func TestAMirrorIsNotSentItsSharesAgain(t *testing.T) {
	s, mirror, disk := mirrorOneFile(t)
	s.passes = func(m wire.Message) bool {
		switch m.(type) {
		case *wire.Piled, *wire.AskPiled, *wire.Chunk:
			t.Errorf("a %T was sent", m)
		}
		return true
	}
	s.unplug(mirror)
	s.connect(mirror)
	s.run(10 * time.Second)
	if len(share.ParkedIn(disk)) == 0 {
		t.Error("the mirror has no share")
	}
}

func TestACopyIsBehindUntilItHasStoredTheSharesThatWait(t *testing.T) {
	s := sharingSite(t, 5, 0)
	s.photograph(6)
	s.settle()
	s.replace()
	s.receiveShares(s.phones[0])
	mirror := must(phone.OpenMirror(memstore.New(), s.cfg.Identity, s.random))
	s.phones = append(s.phones, mirror)
	var crossing []wire.Message
	s.passes = func(m wire.Message) bool {
		_, confirms := m.(*wire.PileHeld)
		if confirms {
			crossing = append(crossing, m)
		}
		return !confirms
	}
	s.connect(mirror)
	s.run(10 * time.Second)
	if behind := s.server.Status().Mirrors[0].Behind; behind != 6 || !s.server.CopyLacksShares() {
		t.Fatalf("it is %d behind, with no word that it has the shares of 6 photos", behind)
	}
	for _, m := range crossing {
		s.server.Receive(s.serverNow(), s.last, wire.Encode(m))
	}
	if behind := s.server.Status().Mirrors[0].Behind; behind != 0 || s.server.CopyLacksShares() {
		t.Errorf("it is %d behind, and has them all", behind)
	}
}
