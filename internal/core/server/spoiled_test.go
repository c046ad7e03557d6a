package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
)

// spoil alters every symbol of a phone's last share, and leaves its record readable.
func spoil(p *phone.Phone) {
	items := p.Shares().Items()
	s := must(p.Shares().Read(items[len(items)-1]))
	s.Symbols = make([]byte, len(s.Symbols))
	p.Shares().Put(s)
}

func TestSharesThatWereSpoiledWhileAPhoneWasOffDoNotCount(t *testing.T) {
	spoiledSharesDoNotCount(t, func(*site, *phone.Phone) {})
}

func TestAPauseDoesNotPutOffTheCheckOfShares(t *testing.T) {
	spoiledSharesDoNotCount(t, func(s *site, started *phone.Phone) {
		started.Drain(s.now)
		s.now.Mono += 1900 * time.Millisecond
		s.now.Wall += 1900
		started.Drain(s.now)
	})
}

func spoiledSharesDoNotCount(t *testing.T, afterStart func(*site, *phone.Phone)) {
	s := sharingSite(t, 0, 0)
	disks := s.enrolOnDisks(6, onRequest)
	s.writePages(8)
	s.settle()
	want := s.server.Status().Events
	if needed := s.server.Exposure().PhonesNeeded; needed != 2 {
		t.Fatalf("with every share sound, %d phones are needed", needed)
	}
	s.passes = func(m wire.Message) bool { // so that nothing is mended
		_, paced := m.(*wire.Chunk)
		_, shares := m.(*wire.Shares)
		return !paced && !shares
	}
	for n, disk := range disks[:2] {
		s.unplug(s.phones[n])
		spoil(s.phones[n])
		s.phones[n] = must(phone.Open(disk, phone.Config{SyncPeriod: onRequest.SyncPeriod, Random: s.random}))
		afterStart(s, s.phones[n])
		s.connect(s.phones[n])
	}
	s.run(2 * time.Second)
	said := s.server.Exposure()
	s.passes = nil
	var enough []*phone.Phone
	for _, p := range s.phones {
		if len(enough) < said.PhonesNeeded && slices.Contains(said.CountedPhones, p.Status().Self.Name) {
			enough = append(enough, p)
		}
	}
	if got := s.rebuildFrom(enough...).Events; got != want {
		t.Fatalf("any %d of %v were to be enough, and give %d of %d events", said.PhonesNeeded, said.CountedPhones, got, want)
	}
}

func TestSharesOfPhotosAreSampled(t *testing.T) {
	s := sharingSite(t, 6, 0)
	s.photograph(1)
	s.settle()
	sampled := false
	s.passes = func(m wire.Message) bool {
		ask, ok := m.(*wire.AskSample)
		sampled = sampled || ok && ask.Block.Layer == share.Large
		return true
	}
	for range 16 {
		s.syncAll()
		if counted := s.server.Exposure().PhonesCounted; counted != 6 {
			t.Fatalf("with every share sound, %d phones are counted", counted)
		}
	}
	if !sampled {
		t.Fatal("no phone was asked for a symbol")
	}
}

func TestAPhoneGivesItsOldSharesTheChecksumsThatAServerWould(t *testing.T) {
	s := sharingSite(t, 0, 0)
	disk := s.enrolOnDisks(6, onRequest)[0]
	s.writePages(8)
	s.settle()
	s.unplug(s.phones[0])
	shares, want := s.phones[0].Shares(), map[share.Block][]byte{}
	for _, it := range slices.Clone(shares.Items()) {
		old := must(shares.Read(it))
		want[it.Block], old.Proof.Checksums = old.Proof.Checksums, nil
		shares.Put(old)
	}
	spoil(s.phones[0])
	want[shares.Items()[len(want)-1].Block] = nil // or its wrong symbols would pass for right ones
	s.phones[0] = must(phone.Open(disk, phone.Config{SyncPeriod: onRequest.SyncPeriod, Random: s.random}))
	for range 4 * len(want) {
		s.now.Mono += 10 * time.Millisecond
		s.phones[0].Drain(s.now)
	}
	shares = s.phones[0].Shares()
	if len(want) < 2 || len(shares.Items()) != len(want) {
		t.Fatalf("it has %d shares of %d", len(shares.Items()), len(want))
	}
	for _, it := range shares.Items() {
		if got := must(shares.Read(it)).Proof.Checksums; !slices.Equal(got, want[it.Block]) {
			t.Errorf("the share of %v has the checksums %x, not %x", it.Block, got, want[it.Block])
		}
	}
}
