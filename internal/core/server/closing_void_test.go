package server_test

import (
	"crypto/rand"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/trust"
)

func (s *site) expectVoidException() {
	s.t.Helper()
	except := s.server.Status().Except
	if !slices.ContainsFunc(except, func(text string) bool { return strings.Contains(text, "that a revoked server stamped") }) {
		s.t.Errorf("the exceptions are %q", except)
	}
}

func TestAPhoneErasesItsShareOfAVoidPageOnceTheServerHasIt(t *testing.T) {
	s := codedBehindARevocation(t, 0)
	first, late := s.phones[0], s.phones[1]
	s.connect(first)
	s.run(2 * time.Second)
	s.pass(time.Hour)
	s.closeMission(s.archive())
	s.expectErased(first)

	s.restart()
	s.run(5 * time.Second)
	s.expectVoidException()
	s.connect(late) // which was thought lost
	s.expectNotErased(late, 0)
	check(t, s.server.AcceptEvents(s.expectReview(3*sharesPage)))
	s.pass(time.Hour)
	s.expectNotErased(late, 0)
	s.closeMission(s.archive())
	s.expectErased(late)
}

func TestOnlyTheServerThatClosedAMissionTakesOverSharesOfVoidPages(t *testing.T) {
	s := codedBehindARevocation(t, 0)
	s.pass(time.Hour)
	s.closeMission(s.archive())
	closing := s.server.Roster().Beyond(nil)
	s.replace()
	check(t, s.server.Roster().Merge(closing))
	s.restart()
	s.connect(s.phones[0])
	s.expectNotErased(s.phones[0], 0)
}

// closedWithAVoidRun has closed a mission, where one phone is left with what cut makes of three entries that are void.
func closedWithAVoidRun(t *testing.T, cut func(run.Run) run.Run) (*site, *phone.Phone) {
	s := newSite(t, server.Config{}, make([]phone.Config, 7)...)
	away, present := s.phones[:3], s.phones[3:]
	s.writeOn(present, 1)
	s.syncAll()
	s.restart()
	s.connect(away...)
	s.run(2 * time.Second)
	s.writeOn(away[1:], 3)
	s.syncAll()
	runs := away[0].RunStore()
	for _, it := range runs.Items() {
		if it.Span.Term == s.server.Term() {
			runs.Shrink(it, cut(must(runs.Read(it))))
		}
	}
	s.replaceAndRevoke(present)
	s.connect(away[0])
	s.run(2 * time.Second)
	s.pass(time.Hour)
	s.closeMission(s.archive())
	return s, away[0]
}

func TestAPhoneErasesItsIndexOfVoidEntriesOnceTheServerHasIt(t *testing.T) {
	s, p := closedWithAVoidRun(t, func(r run.Run) run.Run { return r.Only(run.Index) })
	s.expectErased(p)
	s.restart()
	s.run(5 * time.Second)
	s.expectVoidException()
}

func TestAPhoneKeepsTheBodiesOfVoidEntriesThatAreInReview(t *testing.T) {
	s, p := closedWithAVoidRun(t, func(r run.Run) run.Run { return r.Only(run.Index | run.Essential | run.Rest) })
	for range 5 {
		s.syncAll()
	}
	if s.expectReview(3); p.Needs().Retired || len(p.RunStore().Withheld()) == 0 {
		t.Error("it has given them up")
	}
}

func TestAForgedRunAtVoidPositionsKeepsNoPhoneFromErasingItself(t *testing.T) {
	s, p := closedWithAVoidRun(t, func(r run.Run) run.Run {
		return run.Signer{Term: r.Seal.Signer(), Secret: must(trust.NewSecret(rand.Reader))}.Seal(must(r.Open()), run.Whole, codec.Quick)
	})
	s.expectErased(p)
	s.expectReview(0)
}
