package server

import (
	"slices"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// keepGleaned seals, at their own positions, the written-off entries that a snapshot had.
func (s *Server) keepGleaned(entries []event.Entry) {
	var set event.Spans
	for i := range entries {
		set = set.Extend(entries[i].Position.Span())
	}
	for piece := range set.ByPage() {
		if s.history.Opened(piece.Term) && piece.Term <= s.terms.Open() { // no phone could check any other seal
			first, _ := slices.BinarySearchFunc(entries, piece.First(), func(e event.Entry, at event.Position) int { return e.Position.Compare(at) })
			s.keepOwn(s.air.sealer.Signer().SealAll(entries[first:first+piece.Len()], run.Whole, codec.Quick))
		}
	}
}

// awaitsSnapshot reports whether a phone of a closed mission may have records in its snapshot that no archive has.
// It asks for the snapshot if that is not known.
func (s *Server) awaitsSnapshot(h *client) bool {
	gleaner := s.directory.gleaner
	wanted, unseen := gleaner.Wanted(h)
	if unseen && !s.stillAsking(forGleaning) {
		s.askDirectory(h, forGleaning, wanted)
	}
	return unseen || len(s.ledger.Held(gleaner.Found(h)).Minus(s.roster.Archived())) > 0
}
