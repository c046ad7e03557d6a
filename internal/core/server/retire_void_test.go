package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/run"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

// keepOnlyIndexes takes the bodies of a term from some phones.
func keepOnlyIndexes(term event.Term, phones ...*phone.Phone) {
	for _, p := range phones {
		runs := p.RunStore()
		for _, it := range runs.Items() {
			if it.Span.Term == term {
				runs.Shrink(it, must(runs.Read(it)).Only(run.Index))
			}
		}
	}
}

// indexOfVoidEntries is a site of four connected phones, whose server has revoked one that stamped three entries unseen.
// Of the phones that are away, the leaver and the stayer have only the index of those, and the author has the bodies.
func indexOfVoidEntries(t *testing.T) (s *site, leaver, stayer, author *phone.Phone) {
	s = newSite(t, server.Config{}, make([]phone.Config, 7)...)
	leaver, stayer, author = s.phones[0], s.phones[1], s.phones[2]
	s.writeOn(s.phones[3:], 1)
	s.syncAll()
	s.restart()
	s.connect(leaver, stayer, author)
	s.run(2 * time.Second)
	s.writeOn([]*phone.Phone{author}, 3)
	s.syncAll()
	keepOnlyIndexes(s.server.Term(), leaver, stayer)
	s.replaceAndRevoke(s.phones[3:])
	return s, leaver, stayer, author
}

func (s *site) expectExcludedRuns(when string, phones ...*phone.Phone) {
	s.t.Helper()
	for range 5 {
		s.syncAll()
	}
	for _, p := range phones {
		if len(p.RunStore().Withheld()) == 0 {
			s.t.Fatalf("%s, %s has dropped its excluded runs", when, p.Status().Self.Name)
		}
	}
}

func TestALeaversIndexOfVoidEntriesGoesOnceTheirLossIsWrittenOffForGood(t *testing.T) {
	s, leaver, stayer, author := indexOfVoidEntries(t)
	present := s.phones[3:]
	s.connect(author)
	s.run(2 * time.Second)
	check(t, s.server.AcceptEvents(s.expectReview(3)))
	s.syncAll()
	keepOnlyIndexes(s.server.Term(), present...)
	s.replaceFor(present...)
	s.connect(leaver, stayer)
	s.run(2 * time.Second)
	s.pass(time.Hour)
	s.beginRetiring(leaver.Status().Self.Name)
	s.expectExcludedRuns("with the gap open", leaver, stayer)

	for _, p := range present {
		s.unplug(p)
	}
	check(t, s.server.WriteOffGap(s.server.EveryPosition(), true))
	s.expectExcludedRuns("with the write-off pending", leaver, stayer)

	s.connect(present...)
	s.expectErased(leaver)
	s.expectExcludedRuns("after the retirement", stayer)
	s.replaceFor(present...)
	s.run(2 * time.Second)
	s.pass(time.Hour)
	s.expectException("3 missing entries, written off")
}

func TestAPhoneWithOnlyAnIndexOfVoidEntriesCanRetire(t *testing.T) {
	s, leaver, _, _ := indexOfVoidEntries(t)
	s.connect(leaver)
	s.run(2 * time.Second)
	s.pass(time.Hour)
	s.beginRetiring(leaver.Status().Self.Name)
	_ = s.server.WriteOffGap(s.server.EveryPosition(), true) // refused, since void entries are no gap
	for range 10 {
		s.syncAll()
	}
	retired := leaver.Status().Self.Retired || heldBy(leaver) == 0 && len(leaver.RunStore().Withheld()) == 0
	s.replaceFor(s.phones[3:]...)
	s.run(2 * time.Second)
	if s.pass(time.Hour); retired && len(s.server.Status().Except) == 0 {
		t.Fatal("it has erased the last trace of three entries")
	}
	knownbug.Expect(t, "N420", retired, "it is still retiring")
}
