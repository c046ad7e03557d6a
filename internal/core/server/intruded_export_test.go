package server

import "lifeboat/internal/model/event"

// Intruded reads the events that are in the history and await review, as an operator's list does.
func (s *Server) Intruded() (events []event.Event, _ error) {
	agenda := s.rebuild.review.AgendaOf(s.rebuild.review.Intruded())
	items, err := agenda.InOrder()
	for i := 0; i < len(items) && err == nil; i++ {
		var e event.Event
		e, err = agenda.Read(items[i])
		events = append(events, e)
	}
	return events, err
}
