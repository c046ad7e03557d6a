package server

import (
	"slices"

	"lifeboat/internal/model/event"
)

// EveryPosition is every position of every term that the server knows of, if only from a phone's word that it has entries.
func (s *Server) EveryPosition() event.Spans {
	var all []event.Span
	for _, span := range slices.Concat(s.roster.Vector(), s.history.Extent) {
		all = append(all, event.Span{Term: span.Term, From: 1, To: event.MaxSeq})
	}
	return event.SpansOf(all...)
}
