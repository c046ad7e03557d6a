package server

import (
	"fmt"
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Pending describes the operators' acts that are not yet known to be safe. They are in force here, and would be
// undone if this server were lost now.
func (s *Server) Pending() []string {
	witnesses := s.witnessing()
	pending := s.pendingActs(witnesses)
	for _, m := range witnesses.unproven {
		pending = append(pending, "the enrolment of phone "+m.Label)
	}
	return pending
}

// Unsettled is Pending for an operator who has just acted. It leaves out enrolments by override, which wait for phones
// that are known to be away, and reports whether enough phones are connected for the rest to be safe soon.
func (s *Server) Unsettled() (pending []string, soon bool) {
	witnesses := s.witnessing()
	return s.pendingActs(witnesses), s.clients.CountOnline() >= witnesses.quorum()
}

func (s *Server) pendingActs(witnesses witnessing) []string {
	acts := s.roster.Acts()
	records := make([]event.Span, len(acts))
	for i, act := range acts {
		records[i] = act.Record.Span()
	}
	safe := witnesses.safe(event.SpansOf(records...))
	pending := []string{}
	for _, act := range acts {
		if safe.Has(act.Record) && s.acceptedAreSafe(act.Change.Review) {
			continue
		}
		// A standby has a record for its introduction and one for each try, which are one act to the operator.
		if text := s.describe(act.Change); act.Change.Standby == nil || !slices.Contains(pending, text) {
			pending = append(pending, text)
		}
	}
	return pending
}

// acceptedAreSafe reports whether the events that this server accepted have left the list of those awaiting copies.
func (s *Server) acceptedAreSafe(review *roster.Review) bool {
	return review == nil || s.clients.ExpectedLines() < event.SafeCopies || !slices.ContainsFunc(review.Events, func(id event.ID) bool {
		return slices.ContainsFunc(s.ledger.Stamps(id), s.replicator.Unsafe().Has)
	})
}

func (s *Server) describe(c roster.Change) string {
	label := func(line event.PhoneID) string {
		m, _ := s.roster.Member(line)
		return m.Label
	}
	switch {
	case c.Standby != nil:
		return "the standby at " + c.Standby.URL
	case c.Retire != 0:
		return "the retirement of phone " + label(c.Retire)
	case c.Erased:
		return "the end of the retirement of phone " + label(c.Revoke)
	case c.Revoke != 0:
		return "the revocation of phone " + label(c.Revoke)
	case c.RevokeServer != nil:
		return fmt.Sprintf("the revocation of server %x", c.RevokeServer.Key[:4])
	case c.Token != nil && c.Token.Revoked:
		return "the revocation of token " + c.Token.Name
	case c.Token != nil:
		return "the token " + c.Token.Name
	case c.Assign != nil:
		return "the new ward of phone " + label(c.Assign.Line)
	case c.Set != nil:
		return "the setting of " + c.Set.Name
	case c.Cancel != nil:
		return "the cancellation of a slip for " + c.Cancel.Name
	case c.Review != nil:
		return fmt.Sprintf("the acceptance of %d reviewed events", len(c.Review.Events))
	case c.Founding != nil:
		return "the confirmation of the roster"
	}
	text := fmt.Sprintf("the write-off of %d missing entries", c.WriteOff.Gap.Intersect(s.history.Extent).Len())
	if c.WriteOff.Line != 0 {
		text = "the write-off of phone " + label(c.WriteOff.Line)
	}
	if c.WriteOff.Undo {
		return "the undoing of " + text
	}
	return text
}

// shareActs gives every connected phone the acts that it lacks, such as those that came from another server.
func (s *Server) shareActs() {
	acts := s.roster.Acts()
	if len(acts) == s.actsShared {
		return
	}
	s.actsShared = len(acts)
	for _, c := range s.clients.Seated() {
		s.shareRoster(c)
	}
}
