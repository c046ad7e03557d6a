package server

import "lifeboat/internal/core/server/safety/compaction"

// compactPages tells the compactor what else the cores are needed for, and starts the pages that it chooses.
func (s *Server) compactPages() {
	if !s.upkeep.compactor.Waiting() {
		return
	}
	if s.wasWorking {
		s.spillSafePages()
	}
	load := compaction.Load{
		Rebuilding:    s.working() || s.stillFilling() || s.servingFirstReaders(),
		BacklogComing: s.writes.outboxes.BacklogComing() && !s.coreToSpare(),
		BacklogUnsafe: len(s.writes.replicator.Backlog()) > 0,
		Wanted:        s.writes.replicator.WantsPage,
		TermDurable:   s.terms.Durable,
	}
	for _, job := range s.upkeep.compactor.Start(s.now.Mono, load, s.air.sealer.Signer()) {
		start(s, job)
	}
}

// spillSafePages frees the memory of the pages that holders have made safe. Nothing needs them until they are made,
// which is after the rebuild.
func (s *Server) spillSafePages() {
	oldest := s.ledger.Next()
	if unsafe := s.writes.replicator.Unsafe().OfTerm(oldest.Term); len(unsafe) > 0 {
		oldest = unsafe[0].First()
	}
	s.ledger.Spill(int(s.ledger.Next().Seq - oldest.Page().From))
}

// coreToSpare reports whether outboxes are all that is coming, as after a restart, and they are of an ordinary size.
// They then wait for the air. A backlog that is too large to stay in memory waits for the cores.
func (s *Server) coreToSpare() bool {
	writes := s.writes.replicator.Backlog().Len() + s.writes.outboxes.Owed()
	return writes <= compaction.MaxInMemory && !s.rebuild.planner.Busy() && !s.ledger.Behind()
}

func (s *Server) onCompacted(result compaction.Result) {
	s.upkeep.compactor.Finish(result)
	if result.Err != nil {
		s.damage.Note(result.Page, result.Err)
	}
	if len(result.Joined) == 0 {
		s.keepOwn(result.Runs)
	} else if joined := result.Runs[0]; s.history.Genuine(joined) { // its signer may have been revoked meanwhile
		s.keepOwn(result.Runs)
		s.upkeep.compactor.DropJoined(result)
	}
}
