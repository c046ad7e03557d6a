package server

import (
	"time"

	"lifeboat/internal/core/server/reading/report"
)

// Snapshot is cheap to take.
func (s *Server) Snapshot() *Snapshot {
	standing := s.standing()
	snapshot := report.NewSnapshot(s.history, standing, s.absentees(), s.rebuild.review.Intruded())
	snapshot.Sure = snapshot.Sure && !s.cfg.Stopped
	snapshot.Taken = s.Time()
	snapshot.GuideBy(s.guide(), s.directory.trove.Names())
	snapshot.SignAs(s.cfg.Identity)
	if dealer := s.dealer(); dealer != nil {
		snapshot.KeepNoteKeys(s.roster.NoteKeys(), dealer)
	}
	return snapshot
}

func (s *Server) absentees() (absent []report.Absentee) {
	members := s.roster.Members()
	for i := range members {
		m := &members[i]
		if m.Retired && !s.members.clones.Revenant(*m) { // it has erased itself, so there is nothing to find on it
			continue
		}
		h := s.clients.Line(m.Line)
		if h == nil {
			_, pages := s.checkpoints.LastContact(m.Line)
			absent = append(absent, report.Absentee{Member: *m, Contact: s.contactBefore(m.Line), Whole: pages})
		} else if !h.Ready {
			absent = append(absent, report.Absentee{Member: *m, Contact: time.UnixMilli(h.Contact).UTC(), Heard: h.HandedOver(), Whole: h.Holdings.Whole})
		}
	}
	return absent
}
