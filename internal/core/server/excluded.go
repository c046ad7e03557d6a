package server

import (
	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// salvage goes on with the runs that a server's revocation excludes, or that a retiring phone has and nobody can verify.
// It has one transfer under way at a time.
func (s *Server) salvage() {
	if !s.rebuild.salvager.Needed() {
		return
	}
	if s.rebuild.salvager.Due(s.now.Mono) {
		s.settleSalvaged()
		s.refuteForgery()
		s.vouch()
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

// settleSalvaged ends the wait for the excluded entries whose events are safe in the history. After a close nothing
// becomes safe, and the archive stands in.
func (s *Server) settleSalvaged() {
	unsafe := s.upkeep.shares.MustStay
	if salvaged := s.rebuild.salvager.TakeSalvaged(unsafe); len(salvaged) > 0 {
		_ = s.announce(roster.Change{Salvaged: salvaged}) // the term is open, so it cannot fail
	}
	if trace := s.rebuild.salvager.TakeUntraced(); trace != nil && !s.roster.Closed() && !s.working() {
		_ = s.announce(roster.Change{Trace: trace}) // the term is open, so it cannot fail
	}
	pending, _ := s.Unsettled()
	for _, release := range s.rebuild.salvager.Releases(unsafe, s.safeWriteOffs().Union(s.safeTraces()), len(pending) == 0 || s.roster.Closed()) {
		s.send(release.To, &wire.DropExcluded{Marks: release.Marks})
	}
}

// safeTraces is the void positions whose traces on the roster will outlive this server.
func (s *Server) safeTraces() (positions event.Spans) {
	traces := s.roster.Traces()
	if len(traces) == 0 {
		return nil
	}
	witnesses := s.witnesses()
	for _, trace := range traces {
		if len(witnesses.Safe(event.Spans{trace.Record.Span()})) > 0 {
			positions = positions.Union(trace.Positions)
		}
	}
	return positions
}

// safeWriteOffs is the written-off positions, or none while any act might not outlive this server.
func (s *Server) safeWriteOffs() event.Spans {
	writtenOff := s.roster.WrittenOff()
	if len(writtenOff) == 0 {
		return nil
	}
	if pending, _ := s.Unsettled(); len(pending) > 0 {
		return nil
	}
	return writtenOff
}

// vouch records what is where a revoked server's key may seal, unless the history may be forged already.
func (s *Server) vouch() {
	if _, doubted := s.checkpoints.Exceptions(); doubted || s.checkpoints.Provisional() || s.mustReload || s.rebuilding() {
		return
	}
	if vouchings := s.rebuild.voucher.Vouchings(); len(vouchings) > 0 {
		_ = s.announce(roster.Change{Vouch: vouchings}) // the term is open, so it cannot fail
	}
}

// refuteForgery records a page that is not what was vouched for. The server then starts afresh without it, and fetches it again.
func (s *Server) refuteForgery() {
	if s.terms.Open() == 0 || s.mustReload {
		return
	}
	if at, found := s.rebuild.voucher.Forgery(); found {
		_ = s.announce(roster.Change{Forgery: event.Spans{at.Span()}})
	}
}

func (s *Server) onExcludedOpened(opened review.Opened) {
	for _, r := range s.rebuild.salvager.Runs(opened) {
		s.keepOwn(s.rebuild.salvager.Reseal(r, s.air.sealer.Signer()))
		s.rebuild.salvager.Examine(r)
	}
	s.rebuild.salvager.Finish(opened)
}
