package server

import (
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Retire begins the retirement of a phone whose user is leaving.
func (s *Server) Retire(name string) error { return s.act(s.members.desk.Retire(name)) }

// releaseLeavers tells each retiring phone that is connected when it may erase itself.
func (s *Server) releaseLeavers() {
	if !s.members.retirements.Due(s.now.Mono) {
		return
	}
	excused := s.roster.Archived().Union(s.roster.Salvaged()) // their authors get no receipts for these
	type release struct {
		to    *session
		erase *wire.Erase
	}
	var releases []release
	for c := range s.clients.Online {
		h := c.Client
		if !h.Member.Retiring || !h.Heard || s.working() {
			continue
		}
		unsaved := s.writes.receipts.Pending(c)
		elsewhere := s.upkeep.large.NotKeptFor(h, unsaved)
		if len(unsaved.Minus(excused).Minus(elsewhere)) > 0 {
			continue
		}
		// The phone holds the roster too, which only matters while others are to stay.
		if pending, _ := s.Unsettled(); len(pending) > 0 && !s.roster.Closed() {
			break
		}
		if !s.roster.Closed() && s.accessLog.Needs(c) {
			continue
		}
		if s.awaitsSnapshot(h) {
			continue
		}
		held := h.Holdings.Index.Union(h.Holdings.Whole).Union(h.Holdings.Sliced).Union(h.Shares.Spans())
		needed := held.Minus(s.hopeless(c)).Minus(elsewhere)
		if len(s.upkeep.shares.MustStay(needed.Minus(s.upkeep.accounts.OnlyNames(h)))) == 0 {
			releases = append(releases, release{c, &wire.Erase{Release: held, Last: true, Reported: h.Holdings}})
		}
	}
	unsaved := s.UnsavedScraps() // with any that have just been taken
	for _, r := range releases {
		if !anyFrom(r.to.Client.Member.Phone, unsaved) {
			s.send(r.to, r.erase)
		}
	}
}

// hopeless is the positions that have been given up for lost, and of which a leaver has nothing that the server has not taken.
// They can never be safe, and must not keep the phone for ever.
func (s *Server) hopeless(c *session) event.Spans {
	h := c.Client
	givenUp := s.roster.WrittenOff()
	// A phone with only a page's essentials, a slice or a share may have brought some of those entries back.
	parts := h.Holdings.Essential.Union(h.Holdings.Whole).Union(h.Holdings.Sliced).Union(h.Shares.Spans())
	broughtBack := s.ledger.Held(givenUp.Intersect(parts))
	untaken := h.Holdings.Whole.Union(s.awaitScraps(c))
	s.ParkSymbols()
	if s.roster.Closed() { // the phone checks its slices against the archive
		givenUp = givenUp.Union(s.history.Void.Minus(h.Holdings.Index)) // it has those only as shares
	} else { // where it keeps the server's own remnants, a slice is no sign of other bodies
		untaken = untaken.Union(h.Holdings.Sliced.Minus(s.history.InRemnants(h.Remnants)))
	}
	return givenUp.Minus(untaken).Minus(broughtBack)
}

// mustStay reports whether a device has erased itself, and too few phones know of that. It deletes its key once it is
// welcomed, and a replacement that had not heard would then wait for it for ever. A closed site has no phones to tell.
func (s *Server) mustStay(m roster.Member, boots []uint64) bool {
	if !m.Retired || s.roster.Closed() || len(m.ErasedBoots) == 0 || !slices.Contains(boots, m.ErasedBoots[len(m.ErasedBoots)-1]) {
		return false
	}
	return slices.ContainsFunc(s.roster.Acts(), func(act roster.Act) bool {
		return act.Change.Revoke == m.Phone && len(s.witnesses().Safe(event.Spans{act.Record.Span()})) == 0
	})
}

// onErased ends a retirement.
func (s *Server) onErased(c *session) {
	boots := s.members.gate.Proof(c).Boots
	s.members.clones.Erased(c.Client.Member.Line, boots)
	s.members.clones.Save()
	if h := c.Client; c.Fenced && h.Member.Retiring && !h.Member.Revoked {
		s.Commit()                                                           // so that the revocation lists all that is stamped
		_ = s.announce(s.members.desk.RetirementsEnd(h.Member.Phone, boots)) // the session is fenced, so the term is open
	}
}
