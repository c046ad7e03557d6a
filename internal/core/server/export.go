package server

import (
	"lifeboat/internal/format/stretch"
)

// ExportSnapshot is Snapshot, with what a file needs to say of the writes that it lacks. That is too much work for every read.
func (s *Server) ExportSnapshot() *Snapshot {
	snapshot := s.Snapshot()
	snapshot.AwaitPictures()
	keptOut := s.rebuild.review.KeptOut()
	snapshot.Omitted = s.history.Omitted(keptOut)
	snapshot.Omitted.Unnamed = s.cfg.Stopped && len(s.Damage()) > 0
	snapshot.Omitted.Listed = snapshot.Known().Minus(snapshot.Lacks(snapshot.Known())).Minus(snapshot.Omitted.Unused)
	if s.rebuild.review.CountWaiting() > 0 {
		snapshot.AddException("whatever awaits review, which is in no export until it is accepted")
	}
	return snapshot
}

// AccountsFor reports whether the site has each of some writes, or itself says that it lacks it or keeps it out.
func (s *Server) AccountsFor(ids stretch.Ranges) bool {
	omitted := s.history.Omitted(s.rebuild.review.KeptOut())
	for id := range ids.Minus(omitted.Lacked).Minus(omitted.Rejected).All() {
		if !s.Has(id) {
			return false
		}
	}
	return true
}
