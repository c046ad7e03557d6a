package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

// unplug ends a phone's connection.
func (s *site) unplug(p *phone.Phone) {
	for conn, other := range s.conns {
		if other == p {
			delete(s.conns, conn)
			s.server.Closed(s.serverNow(), conn)
		}
	}
	p.Disconnected(s.now)
}

// retire takes a phone away for good, and writes it off.
func (s *site) retire(n int) {
	s.unplug(s.phones[n])
	if err := s.server.WriteOffPhone(fmt.Sprint("phone-", n), true); err != nil {
		s.t.Fatal(err)
	}
}

func TestEntriesOutliveTheWholeStaff(t *testing.T) {
	for name, c := range map[string]struct{ pageSize, photos int }{
		"the page that is being filled": {1024, 58},
		"a page too large for a phone":  {32, 32},
	} {
		t.Run(name, func(t *testing.T) {
			const staff = 12
			small := phone.Config{Budget: 800_000}
			s := newSite(t, server.Config{PageSize: c.pageSize}, slices.Repeat([]phone.Config{small}, staff)...)
			s.writePhotos(c.photos, 20_000)
			s.expectAllSafe()
			for n := range staff {
				s.enrol(small)
				s.run(time.Second)
				s.retire(n)
				s.run(3 * time.Second)
			}
			if st := s.expect(server.Whole, c.photos); st.Unsafe+s.server.Thin().Entries > 0 {
				t.Fatalf("%d are unsafe, and %+v thin", st.Unsafe, s.server.Thin())
			}
			s.replace()
			s.connect(s.phones[staff+2:]...)
			s.run(5 * time.Second)
			if back := s.server.Status().Events; back != c.photos {
				t.Fatalf("%d of %d outlived the server and two phones", back, c.photos)
			}
		})
	}
}

func TestASiteThatCannotMakeItsCopiesSaysSo(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.writePhotos(10, 20_000)
	s.enrol(phone.Config{Budget: 100_000})
	s.run(time.Second)
	s.retire(0)
	s.run(15 * time.Second)
	if thin := s.server.Thin(); thin.Entries < 5 || !strings.Contains(thin.Warning, "fewer than three") {
		t.Fatalf("got %+v", thin)
	}
	s.phones[3].SetBudget(0)
	s.run(10 * time.Second)
	if thin := s.server.Thin(); thin != (server.Thin{}) {
		t.Fatalf("with room for all, got %+v", thin)
	}
}

func TestAFullSiteLeavesTheChannelAlone(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 16}, slices.Repeat([]phone.Config{{Budget: 300_000, SyncPeriod: 20 * time.Second}}, 6)...)
	s.writePhotos(60, 20_000)
	s.run(time.Minute)
	if s.server.Status().Unsafe == 0 {
		t.Fatal("the site is not full")
	}
	before := s.bytes
	s.run(3 * time.Minute)
	if sent := s.bytes - before; sent > 50_000 {
		t.Fatalf("%d bytes in three idle minutes", sent)
	}
}

func TestPhotosThatAPhoneHadNoRoomForAreNotSentAgain(t *testing.T) {
	s := newSite(t, server.Config{}, phone.Config{}, phone.Config{}, phone.Config{})
	s.writePhotos(30, 20_000)
	s.enrol(phone.Config{Budget: 300_000})
	s.syncAll()
	small, before := s.phones[3], s.bytes
	for range 3 {
		s.unplug(small)
		s.connect(small)
		s.syncAll()
	}
	if sent := s.bytes - before; sent > 20_000 {
		t.Fatalf("%d bytes for three reconnections", sent)
	}
}

func TestExposureDoesNotCountPhonesLongSilent(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.write(9)
	s.run(time.Second)
	for _, p := range s.phones {
		s.unplug(p)
	}
	if x := s.server.Exposure(); x.Server != 0 || x.Away != 9 {
		t.Errorf("just after they left: %+v", x)
	}
	s.now.Wall += (25 * time.Hour).Milliseconds()
	s.now.Mono += 25 * time.Hour
	s.run(time.Second)
	if x := s.server.Exposure(); x.Server != 9 || x.Uncounted != 3 {
		t.Errorf("25 hours later: %+v", x)
	}
}

func TestAPageKeptInPiecesHasItsCopies(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 32}, make([]phone.Config, 12)...)
	s.writePhotos(40, 10) // keepers take turns meanwhile
	s.expectAllSafe()
	if x := s.server.Exposure(); len(x.Ages) != 1 || x.Ages[0].Entries != 40 || x.Ages[0].MinCopies < 3 {
		t.Fatalf("got %+v", x.Ages)
	}
}

// The phones that are left synced just before the outage, and their next sync is far off.
func TestCopiesAreMadeAgainAfterARebuildWithNoSync(t *testing.T) {
	s := sharingSite(t, 6, 4<<20)
	s.unplug(s.phones[5]) // so that the shares which outlive the outage decode, and are too few
	s.writePages(8)
	s.replace()
	s.connect(s.phones[2:5]...)
	s.run(5 * time.Second)
	s.retire(0)
	s.retire(1)
	s.retire(5)
	s.run(15 * time.Second)
	if thin := s.server.Thin(); thin != (server.Thin{}) {
		t.Errorf("with three nearly empty phones connected, got %+v", thin)
	}
	if room := s.server.Exposure().Room; room.Capacity == 0 {
		t.Error("the server does not know how much room the phones have")
	}
}
