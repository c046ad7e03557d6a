package server

import (
	"fmt"
	"time"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/rebuild/rollcall"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/model/event"
)

// This file tells package replication what it needs to know of the other parts.

// reviewKeepers brings up to date whose copies count.
func (s *Server) reviewKeepers() {
	s.clients.Retime(s.clock.Present(), s.clock.Now.Mono)
	s.clients.AbsentBefore = s.upkeep.accounts.AbsentBefore()
	for _, h := range s.clients.ChooseDevices() {
		s.writes.replicator.Reported(h)
	}
}

// countCopies tells authors which of their writes have become safe.
func (s *Server) countCopies() {
	s.writes.receipts.NoteSafe(s.writes.replicator.Count(s.upkeep.accounts.SafeInShares))
}

func (s *Server) spreadCopies() {
	if s.writes.replicator.SecondWardDue() {
		s.writes.replicator.SpreadToSecondWard(replication.Round{
			Rebuilding: s.wasWorking, PhonesFull: s.upkeep.accounts.PhonesFull(), Large: s.upkeep.large.Positions(), Thick: s.upkeep.accounts.Thick(),
			Recent: s.recentPages,
		})
	}
	if !s.writes.replicator.CopiesDue(s.rebuild.planner.Busy()) {
		return
	}
	s.writes.replicator.SpreadCopies(replication.Round{
		Rebuilding:    s.working(),
		WasRebuilding: s.wasWorking,
		BacklogComing: s.writes.outboxes.BacklogComing(),
		CoreToSpare:   s.coreToSpare(),
		PhonesFull:    s.upkeep.accounts.PhonesFull(),
		Large:         s.upkeep.large.Positions(),
		Compacting:    s.upkeep.compactor.Pending(),
	})
}

// recentPages is those whose last stamp is within two sync periods of now, and the entries that are in no page yet.
func (s *Server) recentPages() event.Spans {
	pages, loose := s.upkeep.accounts.Catalogue()
	now := time.UnixMilli(s.clock.Wall())
	return pages.Where(func(i int) bool { return now.Sub(time.Unix(pages[i].Time, 0)).Abs() <= 2*s.cfg.SyncPeriod }).Union(loose)
}

func (s *Server) sendReceipts() {
	s.writes.receipts.SendLots()
	round := replication.Round{WasRebuilding: s.wasWorking, PhonesFull: s.upkeep.accounts.PhonesFull(), Large: s.upkeep.large.Positions()}
	s.writes.receipts.Send(round, len(s.upkeep.accounts.Thick()) > 0)
}

// recopy takes a census of copies now and then, but not while history is coming in.
func (s *Server) recopy() {
	if s.rebuild.planner.Busy() || s.ledger.Behind() || !s.writes.recopier.BeginCensus(s.awaitingReports) {
		return
	}
	s.eraseRevoked()
	if s.cfg.NoCustody { // syncs bring every other page
		s.mend(s.history.Extent.Minus(s.history.Scattered(history.FewSpans)), nil, shareplan.NewTally(nil))
		return
	}
	shares := s.tendShares()
	s.upkeep.accounts.NoteLeavers(2 * s.cfg.SyncPeriod)
	sound := s.history.LessApart(shares.Tally.Sound()).Union(shares.Album.Sound())
	s.mend(sound.Minus(s.upkeep.accounts.Leaving()).Union(s.upkeep.large.CrowdedOut()), sound, shares.Tally)
}

// mend counts the copies of all that is not excused, and has more made where they are too few.
func (s *Server) mend(excused, sound event.Spans, shares *shareplan.Tally) {
	excused = excused.Union(s.roster.Archived()) // the phones are meant to erase that
	copies, send := s.writes.recopier.Count(replication.Census{Excused: excused, ReliedOn: s.upkeep.accounts.ReliedOn, Early: s.awaitingReports()})
	if !send {
		return
	}
	s.writes.recopier.Send(copies, replication.Mending{
		Decodable:  s.history.LessApart(shares.Outlives(0)),
		Sound:      sound,
		Large:      s.upkeep.large.Positions(),
		Compacting: s.upkeep.compactor.Pending(),
		ShareBytes: s.upkeep.accounts.ShareBytes,
		Expecting:  s.upkeep.accounts.Site().Unheard > 0,
		PhonesFull: s.upkeep.accounts.PhonesFull(),
	})
}

// awaitingReports is true for a sync period after the roll call begins, unless every phone has said what it keeps before then.
func (s *Server) awaitingReports() bool {
	return s.terms.RollCallAge() < s.cfg.SyncPeriod && s.clients.Uncounted() > 0
}

// Thin says how much is short of copies, and warns if that is not being put right.
func (s *Server) Thin() Thin {
	// Until the phones that are awake have answered, a census shows only that they have not.
	if s.writes.recopier.Early() && (s.terms.RollCallAge() < rollcall.StragglerGrace || !s.awaitingReports()) {
		return Thin{}
	}
	t := Thin{Entries: s.writes.recopier.Thin()}
	if !s.writes.recopier.Stuck() {
		return t
	}
	t.Warning = fmt.Sprintf("%d saved records are on fewer than three phones and in too few shares, and the server cannot make more copies. "+
		"Open the app on more phones, enrol more, or give them larger budgets.", t.Entries)
	if n := s.clients.Uncounted(); n > 0 {
		t.Warning += fmt.Sprintf(" Copies on the %d phones that have not been heard are not counted.", n)
	}
	return t
}

// waitingForCopies counts new writes that are not yet safe, and old ones that are known to have lost their copies.
func (s *Server) waitingForCopies() int {
	waiting := s.writes.replicator.Unsafe().Minus(s.history.Void) // no copy is ever made of those
	waiting = waiting.Minus(s.history.Bare(waiting))
	if len(s.upkeep.large.CrowdedOut()) > 0 {
		waiting = waiting.Union(s.upkeep.large.CrowdedOut())
	}
	waiting = waiting.Minus(s.roster.Archived()) // the phones are meant to erase that
	if s.writes.recopier.Thin() == 0 || s.writes.recopier.Early() || s.clients.Uncounted() > 0 {
		return waiting.Len()
	}
	return s.writes.recopier.CountWith(waiting)
}
