package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// stolenOvernight has a stolen server's last 30 records on the night's phones alone. It gives the history as that server had it.
func stolenOvernight(t *testing.T) (s *site, before []string) {
	s = newSite(t, server.Config{PageSize: 16}, make([]phone.Config, 7)...)
	night, day := s.phones[:3], s.phones[3:]
	s.writeOn(day, 5)
	s.syncAll()
	for _, p := range day {
		s.unplug(p)
	}
	s.writeOn(night, 30)
	s.syncAll()
	before = s.history()
	s.replaceAndRevoke(day)
	s.connect(night...)
	s.run(5 * time.Second)
	return s, before
}

func (s *site) heldInOrder() (ids []event.ID) {
	for _, e := range must(s.server.HeldForReview().Agenda().InOrder()) {
		ids = append(ids, e.ID)
	}
	return ids
}

// expectHistory also checks what the phones give a replacement.
func (s *site) expectHistory(want []string) {
	s.t.Helper()
	for _, when := range []string{"now", "after a rebuild"} {
		s.syncAll()
		s.run(10 * time.Second)
		if got := s.history(); !slices.Equal(got, want) {
			s.t.Fatalf("%s the history is\n%s\nand not\n%s", when, strings.Join(got, "\n"), strings.Join(want, "\n"))
		}
		if st := s.expect(server.Whole, len(want)); st.Unsafe > 0 {
			s.t.Fatalf("%s %d entries are not safe", when, st.Unsafe)
		}
		s.replaceFor(s.phones...)
		s.run(10 * time.Second)
	}
}

func TestAcceptedEntriesKeepTheirPositionsInWhateverOrderTheyAreAccepted(t *testing.T) {
	s, before := stolenOvernight(t)
	held := s.heldInOrder()
	check(t, s.server.RejectEvents(held[10:11]))
	check(t, s.server.AcceptEvents(held[11:]))
	s.expectHistory(slices.Concat(before[:5], before[16:]))
	check(t, s.server.AcceptEvents(held[:10]))
	s.expectHistory(slices.Concat(before[:15], before[16:]))
	check(t, s.server.AcceptEvents(held[10:11]))
	s.expectHistory(before)
	s.expectBareWhole(len(before))
}

func TestAcceptedEntriesKeepTheirPositionsWhenTheServerThatAcceptedThemIsRevokedToo(t *testing.T) {
	for name, met := range map[string]func(*site) []*phone.Phone{
		"by one that knew":    func(s *site) []*phone.Phone { return s.phones },
		"by one that did not": func(s *site) []*phone.Phone { return s.phones[3:] },
	} {
		t.Run(name, func(t *testing.T) {
			s, before := stolenOvernight(t)
			for _, p := range s.phones[3:] {
				s.unplug(p)
			}
			check(t, s.server.AcceptEvents(s.heldInOrder()))
			s.syncAll()
			s.replaceAndRevoke(met(s))
			s.replaceFor(s.phones...)
			s.run(10 * time.Second)
			s.restart() // news of a revocation may have ended every connection
			s.connect(s.phones...)
			s.run(10 * time.Second)
			check(t, s.server.AcceptEvents(s.heldInOrder()))
			s.expectHistory(before)
		})
	}
}

func TestAcceptedPagesAreCodedAfresh(t *testing.T) {
	s := codedBehindARevocation(t, 0)
	away := s.phones[:6]
	s.connect(away...)
	s.run(10 * time.Second)
	check(t, s.server.AcceptEvents(s.heldInOrder()))
	s.run(10 * time.Second)
	want := s.history()
	s.pass(time.Hour)
	s.pass(25 * time.Hour)
	s.pass(time.Hour)
	s.expectNothingReadable()
	for _, pair := range [][]*phone.Phone{away[:2], {away[5], s.phones[12]}} {
		s.rebuildFrom(pair...)
		s.run(10 * time.Second)
		if got := s.history(); !slices.Equal(got, want) {
			t.Errorf("two phones give %d of the %d entries", len(got), len(want))
		}
	}
}

func TestAnEntryThatASpareAcceptsGoesBackToItsOwnPosition(t *testing.T) {
	s, _, want := resealedUnheard(t)
	disk := memstore.New()
	s.connect(must(phone.OpenMirror(disk, s.cfg.Identity, s.random)))
	s.run(30 * time.Second)
	s.takeOverWith(disk)
	s.connect(s.phones[3:]...)
	s.run(10 * time.Second)
	check(t, s.server.AcceptEvents(s.expectReview(20)))
	s.run(10 * time.Second)
	if got := s.history(); !slices.Equal(got, want) {
		t.Errorf("the history is %q", got)
	}
}
