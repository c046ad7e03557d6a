package server

import (
	"slices"

	"lifeboat/internal/core/server/rebuild/guidance"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// glean takes from snapshots what has been written off.
func (s *Server) glean() {
	if s.wasWorking || s.ledger.Behind() || s.terms.Open() == 0 {
		return
	}
	s.sealInPlace(s.directory.gleaner.Glean())
	s.listRelics(s.roster.ServerRevoked) // another server may have revoked them, or an earlier release
}

// listRelics has the snapshots and counts that some servers signed, and that this one has taken, outlast their revocation.
func (s *Server) listRelics(servers func(trust.Key) bool) {
	signers := func(term event.Term) bool {
		key, opened := s.roster.ServerOf(term)
		return opened && servers(key)
	}
	relics := append(s.directory.trove.Unlisted(signers), s.directory.counter.Unlisted(signers)...)
	if len(relics) > 0 && !s.Revoked() {
		_ = s.announce(roster.Change{Relics: relics}) // it fails only if no term is open, and is tried again
		s.directory.consultant.LookAgain()
	}
}

func (s *Server) askForSnapshot(from *client, wanted directory.Holding) {
	if !s.stillAsking(forGleaning) {
		s.askDirectory(from, forGleaning, wanted)
	}
}

func (s *Server) onSnapshotCollected(result guidance.Collected) {
	s.rebuild.review.HoldEntries(s.directory.gleaner.Add(result))
	s.directory.consultant.LookAgain()
	s.rebuild.fetcher.Resurvey()
}

// sealInPlace takes into the history some missing entries that came with no valid seal, and gives their positions. They must be
// in order.
func (s *Server) sealInPlace(entries []event.Entry) (set event.Spans) {
	for i := range entries {
		set = set.Extend(entries[i].Position.Span())
	}
	for piece := range set.ByPage() {
		if s.history.Opened(piece.Term) && piece.Term <= s.terms.Open() { // no phone could check any other seal
			first, _ := slices.BinarySearchFunc(entries, piece.First(), func(e event.Entry, at event.Position) int { return e.Position.Compare(at) })
			s.keepOwn(s.air.sealer.Signer().SealAll(entries[first:first+piece.Len()], run.Whole, codec.Quick))
		}
	}
	return set
}

// awaitsSnapshot reports whether a retiring phone may have records in its snapshot that this server lacks or, once the
// mission is closed, that no archive has. It asks for the snapshot if that is not known.
func (s *Server) awaitsSnapshot(h *client) bool {
	gleaner := s.directory.gleaner
	wanted, unseen := gleaner.Wanted(h)
	if unseen {
		s.askForSnapshot(h, wanted)
	}
	found, known := gleaner.Found(h)
	return unseen || !known || gleaner.UnderReview(h) || s.roster.Closed() && len(s.ledger.Held(found).Minus(s.roster.Archived())) > 0
}
