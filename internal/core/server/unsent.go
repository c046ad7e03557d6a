package server

import "lifeboat/internal/core/server/known/history"

// knownUnsent is the writes with no stamp that charts must allow for. In a rebuild there are none until the outboxes
// have come, since most are on their way, and no chart is vouched for yet.
func (s *Server) knownUnsent(rebuilding bool) history.KnownUnsent {
	switch {
	case !rebuilding:
		return s.history.KnownUnsent()
	case s.reads.chartGates.AnyOpen(s.terms.Open()) || s.terms.Open() != 0 && s.awakeHaveAnswered() && !s.unplacedComing():
		return s.history.KnownUnsentSoFar(s.now.Mono)
	}
	return history.KnownUnsent{}
}

func (s *Server) skippedWrites() []history.Skipped {
	if s.working() {
		return s.knownUnsent(true).Skipped
	}
	return s.history.Skipped()
}
