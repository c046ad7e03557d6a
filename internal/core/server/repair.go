package server

import (
	"slices"

	"lifeboat/internal/core/server/safety/repair"
	"lifeboat/internal/format/runstore"
)

// repair acts on what the ledger has found broken. It is the one place where the server reloads.
func (s *Server) repair() {
	s.afterRepair(s.upkeep.repairer.TakeFaults())
	if s.rebuild.review.DeleteDamaged() || s.mustReload {
		s.reload()
	}
}

// watchDisk starts the reads that look for damage, and those that try a failed read again.
func (s *Server) watchDisk() {
	if !s.rebuild.planner.Busy() || !s.ledger.Behind() { // a rebuild has only just written what it would read
		start(s, s.upkeep.repairer.Scrub(s.now.Mono))
	}
	start(s, s.upkeep.repairer.Reread(s.now.Mono))
}

func (s *Server) onReread(result repair.Reread) {
	for _, it := range result.Readable {
		s.afterRepair(s.upkeep.repairer.Reinstate(it))
	}
	s.afterRepair(s.upkeep.repairer.FinishReread(result))
}

// signAgain replaces the seals that phones could not verify. It waits for the first phone's report, since that phone's
// roster usually has the record that this server's has lost.
func (s *Server) signAgain() {
	if s.terms.Durable {
		s.keepOwn(s.upkeep.signers.SignAgain(s.air.sealer.Signer()))
	}
}

// discard sets aside a stored run that could not be read.
func (s *Server) discard(it runstore.Item, err error) {
	s.afterRepair(s.upkeep.repairer.Discard(it, err))
}

// afterRepair does what a repair has left to the other parts.
func (s *Server) afterRepair(needs repair.Needs) {
	s.mustReload = s.mustReload || needs.Reload
	if needs.Survey {
		s.rebuild.fetcher.Resurvey()
	}
	if len(needs.Recommit) > 0 {
		s.writes.sequencer.Recommit(needs.Recommit)
	}
	if needs.Quarantine {
		s.rebuild.salvager.Quarantine(&s.damage)
	}
}

// Damage describes what has been found broken on this server's disk, and repaired or fetched again.
func (s *Server) Damage() []string { return slices.Concat(s.store.Damage(), s.damage.Lines()) }
