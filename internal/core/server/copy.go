package server

import (
	"slices"

	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
)

// A copy that the host can only read, as on a stick, is taken in like a handover file: under its seals, and counting
// as no holder.

// ReceiveCopyRoster merges a copy's roster.
func (s *Server) ReceiveCopyRoster(pieces []roster.Piece) error { return s.mergeRoster(pieces) }

// Lacks picks those of a copy's items that may add to the history, and those that a revocation excludes and review has not had.
func (s *Server) Lacks(items []runstore.Item) (history, excluded []runstore.Item) {
	withheld := s.history.Runs.Withheld()
	for _, it := range items {
		switch {
		case !s.history.Excludes(it):
			if s.history.Runs.Adds(it) {
				history = append(history, it)
			}
		case !slices.ContainsFunc(withheld, func(own runstore.Item) bool { return own.Key == it.Key }):
			excluded = append(excluded, it)
		}
	}
	return history, excluded
}

// ReceiveCopyRun keeps a copy's run. One that a revocation excludes waits for ReviewCopy.
func (s *Server) ReceiveCopyRun(r run.Run) error {
	if s.history.Excludes(runstore.ItemOf(r)) && s.history.EverSealed(r) {
		s.history.Runs.AddWithheld(r)
		return nil
	}
	_, err := s.ReceiveRun(r)
	return err
}

// ReviewCopy holds for review the events of the excluded runs that a copy has brought.
func (s *Server) ReviewCopy() { s.rebuild.salvager.Quarantine(&s.damage) }

// HeldForReview is the queue of events that await review.
func (s *Server) HeldForReview() *review.Queue { return s.rebuild.review }
