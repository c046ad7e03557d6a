package server

import (
	"fmt"
	"slices"

	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// RejectEvents records the operator's word that some held events are false, so that no server asks about them again.
// It deletes nothing. If any of them is not held, it changes nothing.
func (s *Server) RejectEvents(ids []event.ID) error {
	held := s.rebuild.review.IDs()
	for _, id := range ids {
		if s.history.HasEvent(id) || s.rebuild.review.Entering(id) {
			return fmt.Errorf("event %s is in a chart already, so it cannot be rejected; if it is false, correct it in the app", id)
		}
		if s.roster.Accepted(id) {
			return fmt.Errorf("event %s has been accepted, so it cannot be rejected; if it is false, correct it in the app", id)
		}
		if _, found := slices.BinarySearchFunc(held, id, event.ID.Compare); !found {
			return fmt.Errorf("event %s is not held for review", id)
		}
	}
	for some := range slices.Chunk(slices.DeleteFunc(slices.Clone(ids), s.roster.Rejected), review.MaxListed) {
		if err := s.announce(roster.Change{Reject: some}); err != nil {
			return err
		}
	}
	return nil
}
