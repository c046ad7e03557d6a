package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

func TestARevokedServersImportCountsUntilItIsDismissed(t *testing.T) {
	former := event.Spans{{Term: event.NewTerm(1, 1<<31).WithPageSize(256), From: 1, To: 3}}
	flagged := event.ID{Phone: 77, Boot: 1, Counter: 1}
	for _, madeAgain := range []bool{false, true} {
		s, night, _, _ := shifts(t, func(s *site) {
			check(t, s.server.RecordImport(roster.Import{Extent: former}))
			check(t, s.server.ImportWards([]roster.Assignment{{Line: 77, Ward: "B"}}))
			check(t, s.server.ImportCopied([]event.PhoneID{77}))
			check(t, s.server.ImportFlags([]event.ID{flagged}))
			check(t, s.server.RecordImport(roster.Import{Extent: former, Ended: true, LastGap: event.Position{Term: s.server.Roster().Highest(), Seq: 1}}))
		})
		s.wake(night...)
		known := s.server.Roster()
		if author := known.Author(77); author.FirstWard != "B" || !author.Copied || !known.Flagged()[flagged] {
			t.Errorf("the former phone is %+v, and the flags are %v", author, known.Flagged())
		}
		if s.server.FormerGaps().Len() != 3 || len(known.AfterFormerGaps()) != 1 {
			t.Errorf("the gaps are %v, before %v", s.server.FormerGaps(), known.AfterFormerGaps())
		}
		if held := s.expectHeldActs("an import that lacks 3 entries of a former site"); madeAgain {
			check(t, s.server.RecordImport(roster.Import{Extent: former}))
		} else {
			check(t, s.server.DismissActs(held))
		}
		s.run(time.Second)
		if s.expectHeldActs(); len(s.server.FormerGaps()) > 0 != madeAgain || len(s.server.Roster().AfterFormerGaps()) > 0 {
			t.Errorf("made again: %v; the gaps are %v", madeAgain, s.server.FormerGaps())
		}
	}
}

func TestARevokedServerClosesNoGapOfAValidImport(t *testing.T) {
	former := event.Spans{{Term: event.NewTerm(1, 1<<31).WithPageSize(256), From: 1, To: 3}}
	s, night, _, _ := shifts(t, func(s *site) {
		check(t, s.server.RecordImport(roster.Import{Extent: former, Found: former}))
	})
	check(t, s.server.RecordImport(roster.Import{Extent: event.Spans{former[0].First().Span()}}))
	if s.wake(night...); s.server.FormerGaps().Len() != 1 {
		t.Errorf("the gaps are %v", s.server.FormerGaps())
	}
}
