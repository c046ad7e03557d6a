package server

import (
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/unlock"
)

// A phone of 0.7.0 has only the secret that all phones share, which a disk that is locked against any of them must refuse.
// So after an upgrade, that waits for every shift to be given the secrets of its groups.

// lacksOnlyGroups reports whether a phone has come with the keys that 0.7.0 gave it from a dealer.
func (s *Server) lacksOnlyGroups(c *session, dealer *unlock.Dealer) bool {
	old := dealer.KeysOf(c.Client.Member.Phone)
	old.Groups = nil
	return old.Fingerprint() == s.members.gate.Proof(c).Keys
}

// noteGroupsDealt notes that the wait goes on, if a phone that is being given keys is of an earlier release.
func (s *Server) noteGroupsDealt(c *session) {
	if last := s.roster.GroupsDealt(); last != 0 && s.clock.Present()-last <= noteDealEvery.Milliseconds() {
		return
	}
	// Those before 0.7.0 gave no keys at all.
	if proof := s.members.gate.Proof(c); proof.Keys == 0 && proof.Join == nil && len(s.rescueAddressOf(c)) > 0 {
		s.groupsDealt = true
	}
	for _, dealer := range s.cfg.Dealer.WithEarlier() {
		s.groupsDealt = s.groupsDealt || s.lacksOnlyGroups(c, dealer)
	}
}

// barRevoked has every disk locked against revoked phones from now on, once a restart on any shift could still open it.
func (s *Server) barRevoked() {
	// The day must begin even if no phone is ever upgraded.
	if s.groupsDealt || s.roster.GroupsDealt() == 0 && s.roster.HasPhonesToBar() && s.roster.HasPhonesToUpgrade() {
		s.groupsDealt = false
		_ = s.announce(roster.Change{GroupsDealt: s.clock.Present()}) // the term is open, so it cannot fail
	}
	if !s.roster.HasPhonesToBar() {
		return
	}
	keyed, of := s.clients.Answered(s.hasKeys)
	if keyed == of || keyed >= event.SafeCopies && (!s.roster.HasPhonesToUpgrade() || s.roster.GroupsDealt() <= s.upkeep.accounts.AbsentBefore()) {
		_ = s.announce(roster.Change{BarRevoked: true})
	}
}
