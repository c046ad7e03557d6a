package server

import (
	"lifeboat/internal/core/review"
	"lifeboat/internal/core/transfer"
	"lifeboat/internal/format/wire"
)

// salvage goes on with the runs that a server's revocation excludes. It has one transfer under way at a time.
func (s *Server) salvage() {
	if !s.roster.AnyServerRevoked() {
		return
	}
	for _, release := range s.rebuild.salvager.Releases(s.now.Mono, s.upkeep.shares.Unsafe) {
		s.send(release.To, &wire.DropExcluded{Marks: release.Marks})
	}
	if s.rebuild.salvager.Examining() || s.uploading(func(u *upload) bool { return u.excluded != nil && !u.session.Stalled }) {
		return
	}
	if job := s.rebuild.salvager.GatherOwn(); job != nil {
		start(s, job)
	} else if c, ask := s.rebuild.salvager.Next(); ask != nil {
		first, _ := s.startUpload(&upload{session: c, excluded: ask}, transfer.Outboxes)
		s.sendNow(c, ask.Message(first))
	}
}

func (s *Server) onExcludedOpened(opened review.Opened) {
	for _, r := range s.rebuild.salvager.Runs(opened) {
		s.keepOwn(s.rebuild.salvager.Reseal(r, s.air.sealer.Signer()))
		s.rebuild.salvager.Examine(r)
	}
	s.rebuild.salvager.Finish(opened)
}
