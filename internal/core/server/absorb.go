package server

import (
	"time"

	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/core/server/rebuild/planner"
)

// This file decides how many cores the ledger's decoding gets.

// However many staff are reading, one old page is started this often, or a busy site would say for ever that it is rebuilding.
const leastDecoding = 400 * time.Millisecond

// Staff open their charts as a rebuild ends, just when the work that it has put off would start. They go first for this long.
const firstReadersFor = 10 * time.Second

// absorb starts the ledger's jobs.
func (s *Server) absorb() {
	if s.wasWorking {
		s.workedAt = s.now.Mono
	}
	if s.ledger.CanHoldMore() && s.careNeedsNoOldPages() && !s.unplacedComing() && s.ledger.HoldPostponed() {
		s.absorbed()
	}
	if s.reads.lister.FirstIsComing() { // it has all the pages that it needs, and wants a core to itself
		return
	}
	jobs := s.ledger.Jobs(s.decodingCores())
	spare := s.ledger.SpareJobs(s.spareCores(len(jobs), 1), s.spareCores(len(jobs), 0))
	for _, job := range append(jobs, spare...) {
		s.later(func() func() {
			finish := job()
			return func() { finish(); s.absorbed() }
		})
	}
}

// careNeedsNoOldPages reports whether pages can be called held before they are decoded. A list of the charts in use would
// otherwise decode them all, ahead of those that are still to come.
func (s *Server) careNeedsNoOldPages() bool {
	lent := charts.Source{Guide: s.guide(), Care: s.cfg.Care}.Lends()
	return !s.rebuild.planner.Busy() || lent && s.rebuild.planner.Stage() > planner.InUse
}

// decodingCores is how many pages may be decoded at once. The loop gets no more of the cores than any one job does, and
// the air stands idle while it waits for them. So in a rebuild, a server with cores enough leaves it one, and leaves others to
// the pages that are being made and to readers.
func (s *Server) decodingCores() int {
	const coresEnough = 4
	if !s.wasWorking || s.cfg.Workers < coresEnough {
		return s.cfg.Workers
	}
	return max(s.cfg.Workers/2, s.cfg.Workers-1-s.upkeep.compactor.Jobs()-s.ledger.Readers())
}

// spareCores is how many more old pages may have their ordinary bodies decoded, beside some jobs that are about to start.
// While anything else is to be fetched or made safe, those get only the cores that no other job is using, less two for the
// loop and the links. A small server then has only the least that it is told to count. Each reader of a chart is left a core too.
func (s *Server) spareCores(starting, least int) int {
	spare := s.cfg.Workers - s.ledger.Running()
	if s.wasWorking || len(s.writes.replicator.Backlog()) > 0 && (s.Transferring() || s.upkeep.compactor.Running()) {
		spare = max(least, s.cfg.Workers-2) - s.jobsOut - starting
	}
	if spare > 0 && s.ledger.SinceSpareJob() >= leastDecoding {
		return max(1, spare-s.ledger.Readers())
	}
	return spare - s.ledger.Readers()
}

// absorbed follows each of the ledger's jobs.
func (s *Server) absorbed() {
	s.air.transfers.Wake()
	s.writes.replicator.Recount()
	s.writes.replicator.MirrorsLackSome()
	s.rebuild.filler.Absorbed(s.rebuild.planner.Busy())
	s.refuteForgery()
}

// servingFirstReaders reports whether a chart is being read, and a rebuild has only just ended.
func (s *Server) servingFirstReaders() bool {
	return s.ledger.Readers() > 0 && s.now.Mono-s.workedAt < firstReadersFor
}

// BeginRead notes that the host is about to fold a chart for someone who is waiting, so that work which can wait leaves
// it a core. The host must call done once, on any goroutine.
func (s *Server) BeginRead() (done func()) { return s.ledger.BeginRead() }

// BeginBoardFold notes that the host is about to fold most of the charts in use, as it must once before it can give a board.
// The host must call done once. Both calls are safe on any goroutine.
func (s *Server) BeginBoardFold() (done func()) {
	s.boardFolds.Add(1)
	return func() { s.boardFolds.Add(-1) }
}
