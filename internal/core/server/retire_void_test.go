package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/run"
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
	keepOnlyIndexes(s.server.Roster().Admitted()[0].Term, present...)
	dropTerm(s.server.Term(), present...) // which has their wrappers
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
	s, leaver, _, author := indexOfVoidEntries(t)
	present := s.phones[3:]
	s.connect(leaver)
	s.run(2 * time.Second)
	s.pass(time.Hour)
	s.unplug(leaver)
	s.beginRetiring(leaver.Status().Self.Name)
	s.run(2 * time.Second)

	for _, p := range present {
		s.unplug(p)
	}
	s.connect(leaver)
	s.expectExcludedRuns("while no other phone has the trace", leaver)
	s.connect(present...)
	s.expectErased(leaver)

	s.replaceFor(present...)
	s.run(2 * time.Second)
	s.pass(time.Hour)
	s.expectException("3 entries that a revoked server stamped")

	s.connect(author)
	s.run(2 * time.Second)
	check(t, s.server.AcceptEvents(s.expectReview(3)))
	s.syncAll()
	if except := s.server.Status().Except; len(except) > 0 {
		t.Errorf("the events are back, and it excepts %q", except)
	}
}

func TestARevokedPhonesVoidEssentialsComeToReview(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	holder, others := s.phones[0], s.phones[3:]
	s.syncAll()
	s.restart()
	s.connect(s.phones[:3]...)
	s.run(2 * time.Second)
	write := pressure(120)
	must(s.phones[1].Write(s.now, write))
	write.Kind = "allergy" // the only essential one
	allergy := must(s.phones[1].Write(s.now, write))
	s.syncAll()
	cutDown(holder, run.Index|run.Essential)
	s.replaceAndRevoke(others)
	check(t, s.server.Revoke(holder.Status().Self.Name))
	s.connect(holder)
	s.run(5 * time.Second)
	if held := s.expectReview(1); held[0] != allergy {
		t.Errorf("%v is held", held)
	}
}
