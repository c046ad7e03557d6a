package server

import (
	"lifeboat/internal/custody"
	"lifeboat/internal/event"
)

// Import stamps an event of a former site under its own id, and has it copied to phones. An event that is
// here already keeps its position.
func (s *Server) Import(e event.Event) (event.Position, error) {
	if err := e.Check(); err != nil {
		return event.Position{}, err
	}
	if s.term == 0 {
		return event.Position{}, ErrNotStamping
	}
	if s.pageFull() {
		s.openTerm()
	}
	at := s.place(e, nil)
	placed := event.Spans{at.Span()}
	s.unsafe, s.backlog, s.countDue = s.unsafe.Union(placed), s.backlog.Union(placed), true
	return at, nil
}

// Unsafe is those of some positions that are not yet on enough phones.
func (s *Server) Unsafe(set event.Spans) event.Spans {
	copies := make(custody.Layers, event.SafeCopies)
	for _, h := range s.holders {
		copies.Add(s.kept(h, set))
	}
	return set.Minus(s.ledger.Held(copies.Top()))
}
