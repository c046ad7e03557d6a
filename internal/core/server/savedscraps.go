package server

import (
	"bytes"
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// No archive can have scraps, since they are not yet records. So the operator saves them in a file beside it, and a phone
// keeps its own until that file has been read back. Otherwise they would rest on this server's disk alone.

// Scraps lists those that the server has taken, of written-off and of void positions.
func (s *Server) Scraps() []share.Name {
	names := s.rebuild.fetcher.Pile.Names(func(block share.Block) bool {
		return len(s.lacked(block.Span).Intersect(s.roster.WrittenOff())) > 0
	})
	for _, held := range s.rebuild.salvager.LeftShares() {
		names = append(names, held.Name())
	}
	return names
}

// Scrap reads one of those, if it is still here and can be read.
func (s *Server) Scrap(name share.Name) (share.Held, bool) {
	if held, ok := s.rebuild.fetcher.Pile.Read(name); ok {
		return held, true
	}
	left := s.rebuild.salvager.LeftShares()
	if i := slices.IndexFunc(left, func(held share.Held) bool { return held.Name() == name }); i >= 0 {
		return left[i], true
	}
	return share.Held{}, false
}

// HasScrap reports whether a share that has been read back from the operator's file is the same as the server's own.
func (s *Server) HasScrap(saved share.Held) bool {
	own, ok := s.Scrap(saved.Name())
	return ok && bytes.Equal(pack.Encode(own), pack.Encode(saved))
}

// NoteScrapsSaved takes those that a file has been found to have. A server that has restarted must be shown it again.
func (s *Server) NoteScrapsSaved(names []share.Name) {
	if s.members.savedScraps == nil {
		s.members.savedScraps = map[share.Name]bool{}
	}
	for _, name := range names {
		s.members.savedScraps[name] = true
	}
}

// UnsavedScraps is those that keep a phone from erasing itself.
func (s *Server) UnsavedScraps() []share.Name {
	if !s.roster.Closed() {
		return nil
	}
	return slices.DeleteFunc(s.Scraps(), func(name share.Name) bool {
		giver, _ := s.roster.Member(name.Phone)
		return s.members.savedScraps[name] || !giver.Retiring || giver.Revoked
	})
}

func anyFrom(phone event.PhoneID, scraps []share.Name) bool {
	return slices.ContainsFunc(scraps, func(name share.Name) bool { return name.Phone == phone })
}

// MergeRoster takes the roster that came with a file of scraps, under its servers' own signatures.
func (s *Server) MergeRoster(pieces []roster.Piece) error { return s.mergeRoster(pieces) }
