package server_test

import (
	"errors"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/share"
)

func TestASnapshotThatOnlyAnAbsentPhoneHasOutlastsItsSignersRevocation(t *testing.T) {
	s, disks := withoutItsSecondPage(t)
	absent, present := s.phones[0], s.phones[1:]
	for i := range present {
		directory.Open(disks[i+1]).Fit(0, 0)
		present[i] = must(phone.Open(disks[i+1], phone.Config{Random: s.random}))
	}
	s.connect(present...)
	s.run(10 * time.Second)
	s.pass(time.Hour)
	dead, _ := s.server.Roster().ServerOf(s.server.Roster().Vector()[0].Term)
	check(t, s.server.RevokeServer(s.root, dead))
	s.connect(absent)
	s.run(10 * time.Second)
	s.writeOffGaps()
	n := allergies(must(s.server.EarlyChart(longStay, nil)())) + len(s.server.ForReview())
	if n != longPages || len(s.server.ForReview()) != 1 {
		t.Fatalf("%d of %d allergies are in the chart or held for review, and %d are held", n, longPages, len(s.server.ForReview()))
	}

	s.syncAll() // which must not replace that snapshot
	s.replace()
	s.connect(s.phones...)
	s.run(10 * time.Second)
	check(t, s.server.AcceptEvents(s.server.HeldForReview().IDs()))
	s.run(5 * time.Second)
	if n := allergies(must(s.server.Chart(longStay)())); n != longPages {
		t.Errorf("the next server accepts them, and has %d of %d", n, longPages)
	}
}

func TestSharesThatAClosingServerTookOutliveIt(t *testing.T) {
	s := codedBehindARevocation(t, 0)
	first, late := s.phones[0], s.phones[1]
	s.connect(first)
	s.run(2 * time.Second)
	s.pass(time.Hour)
	s.closeMission(s.archive())
	s.expectNotErased(first, 0)
	var file []share.Held
	for _, name := range s.server.UnsavedScraps() {
		held, _ := s.server.Scrap(name)
		file = append(file, held)
	}
	s.expectErased(first)
	s.replaceFor(s.phones[6])
	s.run(5 * time.Second)
	for _, held := range file {
		if _, err := s.server.ReceiveShare(held.Phone, held.Share); !errors.Is(err, server.ErrExcluded) {
			t.Fatalf("a share of a void page is answered: %v", err)
		}
	}
	s.connect(late)
	s.run(5 * time.Second)
	if n := len(s.server.ForReview()); n != 3*sharesPage {
		t.Errorf("%d of %d events reach review", n, 3*sharesPage)
	}
}
