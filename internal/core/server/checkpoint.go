package server

import (
	"slices"

	"lifeboat/internal/core/server/safety/checkpoints"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
)

// This file joins package checkpoints to the phones and the history.

// tendCheckpoints fetches and checks the earlier checkpoints, and signs the next when it is due.
func (s *Server) tendCheckpoints() {
	if s.terms.Open() != 0 {
		s.seekCheckpoints()
	}
	// A check would itself decode the pages that have been put off, on one more core and in more memory.
	if s.rebuild.planner.Busy() || s.directory.consultant.AwaitsDecoding() {
		return
	}
	for _, check := range s.checkpoints.Checks(s.now.Mono) {
		start(s, check)
	}
	if s.ledger.Deferring() || !s.checkpoints.TimeToLook(s.now.Mono) || !s.maySign() {
		return
	}
	if draft := s.checkpoints.Due(s.siteToSign(), s.now.Mono); draft != nil {
		start(s, draft.Sign)
	}
}

// seekCheckpoints asks the phone that has the newest wanted checkpoint, one phone at a time. It waits for the term, by
// when most have said what they hold.
func (s *Server) seekCheckpoints() {
	if !s.checkpoints.Seeking() || s.stillAsking(forCheckpoints) {
		return
	}
	if from, wanted := s.checkpoints.Seek(s.clients.All); from != nil {
		s.askDirectory(from, forCheckpoints, directory.Holding{Checkpoints: wanted})
	}
}

func (s *Server) takeCheckpoints(from *client, issues []checkpoint.Issue) {
	s.checkpoints.Take(from, slices.DeleteFunc(issues, func(i checkpoint.Issue) bool { return !plausible(i.Checkpoint.Covers) }))
}

func (s *Server) maySign() bool {
	return s.terms.Open() != 0 && len(s.history.Extent) > 0 && s.shortfall() == ""
}

func (s *Server) siteToSign() checkpoints.Site {
	const msInSecond = 1000
	return checkpoints.Site{
		Time: s.clock.Present() / msInSecond,
		Unsafe: func(set event.Spans) event.Spans {
			// A large body can wait long for room, and must not hold back all that follows it. With too few phones, it will never be safe.
			if s.clients.ExpectedLines() >= event.SafeCopies {
				set = set.Minus(s.upkeep.large.Positions()).Minus(s.history.Bare(set))
			}
			return s.Unsafe(set)
		},
		Contacts: func() checkpoint.Contacts {
			contacts := checkpoint.Contacts{}
			for _, h := range s.clients.All {
				if h.Mirror == nil {
					contacts[h.Member.Line] = checkpoint.Contact{Time: h.Contact / msInSecond, Pages: h.Holdings.Paged.Intersect(h.Holdings.Whole)}
				}
			}
			return contacts
		},
	}
}

// DraftCheckpoint starts a checkpoint of all that is safe now. It is nil if nothing is, or while the site is
// rebuilding or has gaps. The caller signs it on any goroutine, and gives the result to KeepCheckpoint.
func (s *Server) DraftCheckpoint() *checkpoints.Draft {
	s.Commit()
	if !s.maySign() {
		return nil
	}
	return s.checkpoints.Now(s.siteToSign())
}

// KeepCheckpoint takes a signed draft, which phones then get as they sync.
func (s *Server) KeepCheckpoint(signed checkpoints.Signing) {
	s.checkpoints.Signed(signed, s.now.Mono)
}

// Checkpoint is the newest that the server has, whoever signed it.
func (s *Server) Checkpoint() (checkpoint.Checkpoint, bool) { return s.checkpoints.Newest() }

// EarlierCheckpoint is the newest from before the server started, unless its signer is revoked.
// The verdict is empty if there is none.
func (s *Server) EarlierCheckpoint() (checkpoint.Checkpoint, checkpoint.Verdict) {
	return s.checkpoints.Earlier()
}
