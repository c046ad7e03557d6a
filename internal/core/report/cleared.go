package report

import (
	"fmt"

	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
)

// Cleared is the written-off positions that can hide no entry of a chart, under any spelling of its key. Either an index
// names their entries, or the directory, which lists the chart under its kinship, shows that they are other charts'.
func (s *Snapshot) Cleared(entity, kinship event.Entity) event.Spans {
	unnamed := s.writtenOff.Minus(s.known)
	its, _ := s.guide.Narrow(entity, directory.TagOf(kinship), unnamed, unnamed)
	return s.writtenOff.Minus(its)
}

// Losses changes whenever WrittenOff or Cleared may.
func (s *Snapshot) Losses() string {
	unnamed := s.writtenOff.Minus(s.known)
	return fmt.Sprint(s.writtenOff, unnamed, unnamed.Intersect(s.guide.Covered()), unnamed.Intersect(s.guide.Counted()), unnamed.Intersect(s.guide.Unproved()))
}
