package review

import (
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// A phone's file cannot be asked for anything again, so its excluded runs become the server's own, and are examined as those are.

// ReceiveRun stores a run from a file if a server of the site sealed it and a revocation excludes it, and reports whether that is so.
func (s *Salvager) ReceiveRun(r run.Run) bool {
	if !s.history.Roster.Excludes(r.Seal.Signer(), r.Seal.Span(), r.Seal.ID()) || !s.history.EverSealed(r) {
		return false
	}
	before := len(s.history.Runs.Withheld())
	s.history.Runs.AddWithheld(r)
	s.own = slices.Concat(s.own, s.history.Runs.Withheld()[before:])
	return true
}

// ReceiveShare is ReceiveRun for a valid share that no valid seal vouches for. Its run is stored once enough have come.
func (s *Salvager) ReceiveShare(phone event.PhoneID, sh share.Share) bool {
	if !sh.Proved(phone, roster.EverSealed{Roster: s.history.Roster}) {
		return false
	}
	s.coded.add(phone, sh, true)
	for _, r := range s.coded.decoder(sh.Block.Span)() {
		s.ReceiveRun(r)
	}
	return true
}
