package server

import (
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// ExportSnapshot is Snapshot, with what a file needs to say of the writes that it lacks. That is too much work for every read.
func (s *Server) ExportSnapshot() *Snapshot {
	snapshot := s.Snapshot()
	snapshot.AwaitPictures()
	keptOut := s.rebuild.review.KeptOut()
	snapshot.Omitted = s.history.Omitted(keptOut)
	snapshot.Omitted.Unnamed = s.cfg.Stopped && len(s.Damage()) > 0
	if unheard := s.unheardForExport(snapshot); unheard >= event.SafeCopies {
		snapshot.Omitted.Unheard = unheard
	}
	snapshot.Omitted.Listed = snapshot.Known().Minus(snapshot.Lacks(snapshot.Known())).Minus(snapshot.Omitted.Unused)
	if s.rebuild.review.CountWaiting() > 0 {
		snapshot.AddException("whatever awaits review, which is in no export until it is accepted")
	}
	return snapshot
}

// unheardForExport counts the phones that may have records of earlier terms which are not here. A stopped server has no roll
// call, so it goes by who was last heard before the term of its last entry.
func (s *Server) unheardForExport(snapshot *Snapshot) (n int) {
	extent := snapshot.Extent()
	if !s.cfg.Stopped || len(extent) == 0 {
		return len(snapshot.Standing().Unheard)
	}
	opened := s.roster.OpenedAt(extent[len(extent)-1].Term)
	for _, m := range s.roster.Members() {
		if clients.Expected(m) && s.contactBefore(m.Line).Unix() < opened {
			n++
		}
	}
	return n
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
