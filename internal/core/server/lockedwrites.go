package server

import (
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A rescue names the writes that it could not unlock, and its import leaves a gap for each. In the rescue's own site they
// can still come at any time, from a holder, their author or a handover file.

// UnlockedSince is the gaps that stand in for such writes, where the site now has the write or holds it for review, or
// its own site has since rejected it.
func (s *Server) UnlockedSince() (found event.Spans) {
	gaps, rejected := s.FormerGaps(), s.roster.FormerKeptOut().Rejected
	for _, locked := range s.roster.LockedWrites() {
		open := gaps.OfTerm(locked.StandIns)
		if len(open) == 0 {
			continue
		}
		var here event.Spans
		at := event.Position{Term: locked.StandIns}
		for id := range locked.IDs.All() {
			if at.Seq++; open.Has(at) && (rejected.Has(id) || len(s.rebuild.review.Lacks([]event.ID{id})) == 0) {
				here = here.Extend(at.Span())
			}
		}
		found = found.Union(here)
	}
	return found
}

// closeUnlockedGaps puts those on the roster as found. If they were an import's last gaps, doses are no longer doubted.
func (s *Server) closeUnlockedGaps() {
	if s.now.Mono < s.members.unlockedDue || len(s.roster.LockedWrites()) == 0 || s.working() {
		return
	}
	gaps := s.FormerGaps()
	const pauseForEachGap, longestPause = time.Millisecond, time.Minute
	s.members.unlockedDue = s.now.Mono + min(time.Second+time.Duration(gaps.Len())*pauseForEachGap, longestPause)
	found := s.UnlockedSince()
	for _, locked := range s.roster.LockedWrites() {
		record := roster.Import{Found: found.OfTerm(locked.StandIns)}
		record.Extent = s.roster.ImportedWith(event.Spans{{Term: locked.StandIns, From: 1, To: 1}})
		record.Ended = s.roster.EndedWithGaps(record.Extent) && len(gaps.Intersect(record.Extent).Minus(found)) == 0
		if record.Ended {
			record.Awaited = s.roster.StillAwaited(gaps.Minus(found))
		}
		if len(record.Found) > 0 || record.Ended {
			_ = s.RecordImport(record) // it fails only if no term is open, and is tried again
		}
	}
}
