package server

import (
	"cmp"
	"errors"
	"slices"

	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
)

// handshake takes a message from a client that has not been admitted.
func (s *Server) handshake(c *session, m wire.Message) error {
	s.terms.NoteArrival()
	switch m := m.(type) {
	case *wire.Hello:
		challenge, err := s.members.gate.Challenge(c, m, s.terms.Last())
		if err == nil {
			s.sendNow(c, challenge)
		}
		return err
	case *wire.Proof:
		return s.members.gate.TakeProof(c, m)
	case *wire.Roster:
		if err := s.members.gate.TakeRoster(c); err != nil {
			return err
		}
		return s.takeFirstRoster(c, m.Pieces)
	}
	return admission.ErrHangUp
}

// takeFirstRoster merges what a client in the lobby has sent. While it has more to send, the first term waits.
func (s *Server) takeFirstRoster(c *session, pieces []roster.Piece) error {
	before, claimed := s.roster.Vector().Len(), s.members.gate.Proof(c).Roster
	if slices.ContainsFunc(pieces, s.roster.Belated) && !s.members.gate.IsOurs(c) {
		pieces = slices.DeleteFunc(pieces, s.roster.Belated)
	}
	err := s.mergeRoster(pieces)
	if known := s.roster.Vector(); known.Len() > before {
		s.terms.NoteRosterBatch(len(claimed.Minus(known)) > 0)
	}
	return err
}

// admit judges the clients in the lobby.
func (s *Server) admit() {
	s.members.gate.Serve(func(c *session) (done bool) {
		client, err := s.identify(c)
		switch {
		case err == nil:
			s.seat(c, client)
		case errors.Is(err, admission.ErrNotYet):
			return false
		case errors.Is(err, admission.ErrHangUp):
			s.drop(c)
		default:
			s.refuse(c, err.Error())
		}
		return true
	})
}

// identify finds who a client in the lobby is, and enrols it first if it is joining.
func (s *Server) identify(c *session) (*client, error) {
	ask, err := s.members.gate.CheckRoster(c)
	if ask != nil {
		s.sendNow(c, ask)
	}
	proof := s.members.gate.Proof(c)
	if errors.Is(err, admission.ErrHangUp) && proof.Mirror != nil { // a shunned server's last records may be of no use, and it is told why
		err = cmp.Or(s.members.gate.CheckMirror(c), err)
	}
	if err != nil {
		return nil, err
	}
	if proof.Mirror != nil {
		if err := s.members.gate.CheckMirror(c); err != nil {
			return nil, err
		}
		if err := s.door.PassServer(proof.Mirror.Key, s.now.Mono); err != nil {
			return nil, err
		}
		return s.mirrorOf(proof), nil
	}
	if proof.Join != nil {
		if err := s.enrol(c); err != nil {
			return nil, err
		}
	}
	member, err := s.members.gate.Member(c)
	if err != nil {
		return nil, err
	}
	if err := s.door.PassPhone(member.Phone, s.now.Mono); err != nil {
		return nil, err
	}
	h := s.clients.Phone(member)
	if s.members.gate.GivenUp(c, h) {
		return nil, admission.ErrHangUp
	}
	if s.mustStay(member, proof.Boots) {
		return nil, admission.ErrNotYet
	}
	return h, s.checkBoots(h, slices.Concat(proof.Earlier, proof.Boots))
}

// checkBoots keeps a device waiting if its boots change the roster, since it may then be on another line.
func (s *Server) checkBoots(h *client, boots []uint64) error {
	defer s.members.clones.Save()
	ok, change := s.members.clones.Check(h, boots, s.terms.Open() != 0)
	if ok {
		return nil
	}
	if change == nil {
		return admission.ErrNotYet
	}
	if change.Clone != nil && h.Session != nil {
		s.drop(h.Session)
	}
	return cmp.Or(s.announce(*change), admission.ErrNotYet)
}

// restateClones has the roll call go on waiting for the second devices that this server has heard for itself.
func (s *Server) restateClones() {
	if s.terms.Open() == 0 || s.Revoked() { // its own record would be void too
		return
	}
	for _, void := range s.roster.VoidClones() {
		if change := s.members.clones.Restate(void, s.roster); change != nil {
			_ = s.announce(*change) // the term is open, so it cannot fail
		}
	}
}

func (s *Server) seat(c *session, h *client) {
	if h.Session != nil {
		s.drop(h.Session)
	}
	s.members.gate.Seat(c, h)
	c.Peer = s.air.transfers.Join(s.now.Mono, c, &h.Link, h.Wired, s.members.gate.Trip(c))
	h.Retry(s.upkeep.repairer.FoundForgery())
	report := s.members.gate.Proof(c).Report
	if report != nil { // its clock has gone on while it waited in the lobby, and a term may be numbered by that
		report.Clock.Wall += (s.members.gate.Waited(c) - s.members.gate.Trip(c)).Milliseconds()
	}
	if report != nil && (report.Term != 0 || s.onReport(c, report) != nil) {
		s.drop(c)
		return
	}
	// While the first term is about to open, a phone is welcomed only once, with the term. That spares two turns on the air.
	if report == nil || h.Member.Revoked || !s.terms.OpeningSoon() {
		s.welcome(c)
	}
}

// welcome starts a session's part in the present term. No record goes out before a term is open, by when the
// revocations that most phones know of have been heard.
func (s *Server) welcome(c *session) {
	s.endUploads(func(u *upload) bool { return u.session == c && !u.isHistory() })
	s.air.transfers.EndDownloads(c.Peer)
	s.resetSession(c)
	m := &wire.Welcome{Revoked: c.Client.Member.Revoked, Hush: s.air.hush.Tell(c)}
	if s.terms.Open() != 0 && !m.Revoked {
		s.dealKeys(c)
		m.Term = s.terms.Open()
		lacked := s.roster.Beyond(c.RosterSent)
		m.Pieces = wire.Fitting(lacked)
		c.RosterSent = s.roster.Vector().Minus(roster.RecordsOf(lacked[len(m.Pieces):]))
	}
	s.send(c, m)
}

// shareRoster sends a session the records that it lacks.
func (s *Server) shareRoster(c *session) {
	if vector := s.roster.Vector(); c.Fenced && !slices.Equal(vector, c.RosterSent) {
		for _, m := range wire.Rosters(s.roster.Beyond(c.RosterSent)) {
			s.send(c, m)
		}
		c.RosterSent = vector
	}
}
