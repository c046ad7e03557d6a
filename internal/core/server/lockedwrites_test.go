package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

func TestAGapForAWriteThatARescueCouldNotUnlockEndsWhenTheWriteComes(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 5)...)
	s.write(5)
	s.syncAll()
	s.restart()
	s.connect(s.phones[:3]...)
	s.run(5 * time.Second)
	var ids stretch.Ranges
	for _, away := range s.phones[3:] {
		id := must(away.Write(s.now, event.Write{Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Kind: "dose", Body: []byte("{}")}))
		ids = ids.Union(stretch.Ranges{stretch.Only(id)})
	}
	standIns := event.NewTerm(7, 1<<31).WithPageSize(event.MaxPageSize)
	extent := event.Spans{{Term: standIns, From: 1, To: 2}}
	for _, record := range []roster.Import{
		{Extent: extent, Locked: &roster.LockedWrites{IDs: ids, StandIns: standIns}},
		{Extent: extent, Ended: true, LastGap: event.Position{Term: s.server.Term(), Seq: 1}},
	} {
		must(0, s.server.RecordImport(record))
	}
	for i, away := range s.phones[3:] {
		s.run(5 * time.Second)
		if gaps := s.server.FormerGaps().Len(); gaps != 2-i || len(s.server.Roster().AfterFormerGaps()) == 0 {
			t.Fatalf("with %d of the writes there are %d gaps, and doses are doubted after %v", i, gaps, s.server.Roster().AfterFormerGaps())
		}
		s.connect(away)
	}
	s.run(5 * time.Second)
	if st := s.expect(server.Whole, 7); len(st.Except) > 0 || len(s.phones[0].Roster().AfterFormerGaps()) > 0 {
		t.Errorf("the exceptions are %q, and doses are doubted after %v", st.Except, s.phones[0].Roster().AfterFormerGaps())
	}
	records := s.server.Roster().Length()
	if s.run(5 * time.Second); s.server.Roster().Length() != records {
		t.Error("the roster goes on growing")
	}
}
