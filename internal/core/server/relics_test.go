package server_test

import (
	"crypto/ecdh"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

func (s *site) meetPhones() {
	s.connect(s.phones...)
	s.run(10 * time.Second)
	s.pass(time.Hour)
	s.syncAll()
}

// takeUpKit is the first half of a change of kit: the server starts again as one of the new kit's, whose root it returns.
func (s *site) takeUpKit() trust.Secret {
	root := must(trust.NewSecret(s.random))
	s.cfg.Identity = must(trust.NewServer(root, "test", 0, s.random)).OfLaterKit(s.root.Key(), s.cfg.Identity.Vouch(root.Key()))
	s.cfg.DirectoryKey, s.cfg.EarlierDirectoryKeys = directory.Key{1}, directory.Keys{s.cfg.DirectoryKey}
	s.cfg.HandoverKeys = []*ecdh.PrivateKey{must(root.X25519())}
	for _, p := range s.phones {
		check(s.t, p.AgreeToKit(trust.CodeOfKit(root.Key())))
	}
	s.restart()
	s.meetPhones()
	return root
}

func TestAChangeOfKitKeepsWhatIsKnownOfLostPages(t *testing.T) {
	s, _ := withoutItsSecondPage(t)
	s.meetPhones()
	before := must(s.server.Snapshot().Missing()).Entities
	root := s.takeUpKit()
	check(t, s.server.ChangeKit(root))
	s.syncAll()
	if after := must(s.server.Snapshot().Missing()).Entities; len(before) != 1 || len(after) != 1 || after[0].Missing != before[0].Missing {
		t.Errorf("the charts that lack records were %+v, and are now %+v", before, after)
	}
	s.writeOffGaps()
	if n := allergies(must(s.server.EarlyChart(longStay, nil)())); n != longPages {
		t.Fatalf("after the write-off the chart has %d of its %d allergies", n, longPages)
	}
}

func TestNoActLosesWhatOnlyASnapshotHas(t *testing.T) {
	acts := map[string]func(s *site, dead trust.Key){
		"nothing":    func(*site, trust.Key) {},
		"revocation": func(s *site, dead trust.Key) { check(s.t, s.server.RevokeServer(s.root, dead)) },
	}
	ways := map[string]func(*site){
		"the same server": func(*site) {},
		"a restart":       func(s *site) { s.restart(); s.meetPhones() },
		"a replacement":   func(s *site) { s.replace(); s.meetPhones() },
		"a replacement that has only a newcomer's snapshot": func(s *site) {
			s.replace()
			for i, disk := range s.stores[:3] {
				for key := range disk.List() {
					if directory.IsKey(key) {
						disk.Delete(key)
					}
				}
				s.phones[i] = must(phone.Open(disk, phone.Config{Random: s.random}))
			}
			s.meetPhones()
		},
	}
	for actName, act := range acts {
		for wayName, way := range ways {
			t.Run(actName+", then "+wayName, func(t *testing.T) {
				t.Parallel()
				s, disks := withoutItsSecondPage(t)
				s.stores = disks
				s.meetPhones()
				dead, _ := s.server.Roster().ServerOf(s.server.Roster().Vector()[0].Term)
				act(s, dead)
				s.enrol(phone.Config{})
				s.syncAll()
				s.syncAll()
				way(s)
				early, _ := s.server.EarlyChart(longStay, nil)()
				if allergies(early) != longPages {
					t.Errorf("before the write-off the chart has %d of its %d allergies", allergies(early), longPages)
				}
				s.writeOffGaps()
				if n := allergies(must(s.server.EarlyChart(longStay, nil)())); n != longPages {
					t.Fatalf("after the write-off it has %d of %d", n, longPages)
				}
			})
		}
	}
}

func TestPhonesGiveUpARelicOnceItsRecordsAreSafe(t *testing.T) {
	s, disks := withoutItsSecondPage(t)
	s.meetPhones()
	first := s.server.Roster().Vector()[0].Term
	dead, _ := s.server.Roster().ServerOf(first)
	check(t, s.server.RevokeServer(s.root, dead))
	s.syncAll()
	signer := func() event.Term { return directory.Open(disks[0]).Holding().Signer }
	if signer() != first {
		t.Fatal("the phone gave up its snapshot at the revocation")
	}
	s.writeOffGaps()
	s.pass(time.Minute)
	if s.syncAll(); signer() != s.server.Term() {
		t.Error("the phone was given no new snapshot")
	}
}
