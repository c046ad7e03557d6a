package report

import (
	"fmt"

	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Cleared has the written-off positions that can hide no entry of a chart, under any spelling of its key. Either an index
// names their entries, or the directory, which lists the chart under its kinship, shows that they are other charts',
// or they have been imported as new.
func (s *Snapshot) Cleared(entity, kinship event.Entity) event.Spans {
	unnamed := s.writtenOff.Minus(s.known)
	its, _ := s.guide.Narrow(entity, directory.TagOf(kinship), unnamed, unnamed)
	return ClearedBut(its.LessReturned(s.Returned()), s.writtenOff, s.known)
}

// ClearedBut has the written-off positions but for some that may hide an entry of a chart. It also has the positions between them
// that an index names, which hide nothing either. So it is short, however many separate gaps have been written off.
func ClearedBut(hiding, writtenOff, known event.Spans) event.Spans {
	return writtenOff.Minus(known).Union(known.Intersect(writtenOff.FromStart())).Minus(hiding)
}

// Sought is the positions that may hide an entry of a chart, and that no index names, no reachable phone has and nobody has
// written off. It is empty while the site is rebuilding, since they may be on their way. Each position that follows
// a former site's last gap is among them always.
func (s *Snapshot) Sought(entity, kinship event.Entity) event.Spans {
	unnamed := s.sought()
	if len(unnamed) == 0 {
		return s.afterFormerGaps
	}
	its, _ := s.guide.Narrow(entity, directory.TagOf(kinship), unnamed, unnamed)
	return its.LessReturned(s.Returned()).Minus(s.writtenOff).Union(s.afterFormerGaps)
}

func (s *Snapshot) sought() event.Spans {
	if s.standing.State != Gaps {
		return nil
	}
	return s.extent.Minus(s.known).Minus(s.writtenOff)
}

// Unended is as a roster.Roster gives it.
func (s *Snapshot) Unended() roster.Unended { return s.unended }

// Losses changes whenever WrittenOff, Cleared, Sought, Unended or BlindSpells may.
func (s *Snapshot) Losses() string {
	unnamed := s.writtenOff.Minus(s.known).Union(s.sought())
	return fmt.Sprint(s.writtenOffSum, unnamed, unnamed.Intersect(s.guide.Covered()), unnamed.Intersect(s.guide.Counted()), unnamed.Intersect(s.guide.Unproved()),
		unnamed.LessReturned(s.Returned()), s.afterFormerGaps, s.unended, s.BlindSpells())
}

// Gaps is the positions whose events are not in the history: this site's, and those of the sites that it has imported.
func (s *Snapshot) Gaps() (own, former event.Spans) {
	return s.Lacks(s.extent).Minus(s.Returned()), s.formerGaps
}
