package server

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/transfer"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A snapshot is extra bytes, so it is taken only in place of at least this many pages, or of any that no phone can give.
const snapshotWorth = directory.VolumePages / 2

var errSnapshotDiffers = errors.New("a snapshot that charts were served from does not match the history")

// consulting is the directory as a rebuilding server has it from the phones.
type consulting struct {
	guide   directory.Guide
	looked  time.Duration // the survey after which the phones' offers were last weighed
	busy    bool          // whether history was being fetched then
	asking  bool          // a transfer is under way, and may fail with no survey to follow
	checked bool          // the snapshot has been compared with the history, or is being
}

// guide never has what a revoked server signed.
func (s *Server) guide() directory.Guide {
	if d := &s.consulting; d.guide.Revoked(s.roster) {
		*d = consulting{}
		s.fetcher.Resurvey()
	}
	return s.consulting.guide
}

// consult has one transfer of the directory under way at a time, for as long as phones have parts that would help.
// It waits for the term, by when most phones have said what they hold.
func (s *Server) consult() {
	d := &s.consulting
	busy := s.planner.Busy()
	if s.cfg.Care == nil || d.looked == s.fetcher.SurveyedAt() && d.busy == busy && !d.asking {
		return
	}
	d.busy = busy
	d.looked = s.fetcher.SurveyedAt()
	if missing, _ := s.history.Missing(); missing == 0 {
		d.asking = false
		s.checkSnapshot()
		return
	}
	s.endUploads(func(u *upload) bool { return u.directory && (u.session.Stalled || u.session.Client.Slow()) })
	d.asking = s.uploading(func(u *upload) bool { return u.directory })
	if d.asking {
		return
	}
	if h, wanted := s.bestOffer(); h != nil {
		d.asking = true
		first, _ := s.startUpload(&upload{session: h.Session, directory: true}, transfer.Outboxes)
		s.sendNow(h.Session, &wire.AskDirectory{Read: first, Wanted: wanted})
	}
}

// bestOffer is the fast phone with the newest snapshot, or else the most volumes, for what has not come.
// It is nil if none has anything.
func (s *Server) bestOffer() (best *holder, wanted directory.Holding) {
	guide := s.guide()
	unlisted := s.history.Extent.Minus(s.ledger.Known()).Minus(s.runStore.Holdings().Index).Minus(guide.Covered())
	var lacking event.Spans // the pages that a snapshot might stand in for
	if len(guide.Snapshot().Covers) == 0 {
		lacking = s.withoutEssentials()
	}
	worth := snapshotWorth
	if !s.planner.Busy() {
		worth = 1
	}
	var newest event.Position
	for _, h := range s.clients.All {
		if !h.Ready || h.Slow() || h.Revoked {
			continue
		}
		offer := directory.Holding{Volumes: notes(h).directory.Volumes.Intersect(unlisted)}
		var reach event.Position
		if held := notes(h).directory.Snapshot; len(held) == 1 && pagesUpTo(lacking, held[0]) >= worth {
			offer.Snapshot = held
			reach = held[0].Last()
		}
		more := offer.Volumes.Len() - wanted.Volumes.Len()
		if newest.Before(reach) || reach == newest && (more > 0 || more == 0 && best != nil && h.Promising && !best.Promising) {
			best = h
			wanted = offer
			newest = reach
		}
	}
	return best, wanted
}

// withoutEssentials is the pages whose essentials have not all come.
func (s *Server) withoutEssentials() (pages event.Spans) {
	for piece := range s.history.Extent.Minus(s.runStore.Holdings().Essential).ByPage() {
		if !s.ledger.Page(piece.Page()).Essential.Covers(piece) {
			pages = pages.Extend(piece)
		}
	}
	return pages
}

// pagesUpTo is how many pages' worth of a set are no later than a span.
func pagesUpTo(set event.Spans, last event.Span) int {
	n := 0
	for _, span := range set {
		if span.Term == last.Term {
			span.To = min(span.To, last.To)
		}
		if span.Term <= last.Term && span.Valid() {
			n += span.Len() / span.Page().Len()
		}
	}
	return n
}

// takeDirectory keeps the genuine parts of an answer. The phone is not asked again until it next says what it holds.
func (s *Server) takeDirectory(from *holder, answer wire.Message) {
	d := &s.consulting
	notes(from).directory = directory.Holding{}
	s.fetcher.Resurvey()
	if m, ok := answer.(*wire.Directory); ok {
		d.guide = s.guide().With(slices.DeleteFunc(m.Parts, func(p directory.Part) bool { return !p.Genuine(s.roster) }))
	}
}

// checkSnapshot compares the snapshot with the history once that is back, and then lets the directory go.
func (s *Server) checkSnapshot() {
	d := &s.consulting
	snapshot := s.guide().Snapshot()
	if d.checked || len(snapshot.Covers) == 0 || s.rebuilding() {
		return
	}
	d.checked = true
	stamps, known := s.ledger.View().Stamps(), s.ledger.Known()
	s.later(func() func() {
		differs := slices.ContainsFunc(snapshot.Entities(), func(entity event.Entity) bool {
			entries, err := stamps(entity, snapshot.Sieve(entity))
			return err == nil && !snapshot.Agrees(entity, entries, known)
		})
		return func() {
			*d = consulting{}
			if differs {
				s.damage.Note(snapshot.Covers[0], errSnapshotDiffers)
			}
		}
	})
}
