package server

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/trust"
)

// A phone that is asked for its roster has this long before the next one is asked too.
const rosterPatience = 400 * time.Millisecond

type admissions struct {
	lobby   clients.Queue // they have sent a proof, and are not admitted yet
	watched time.Duration
	upkeep
}

func (s *Server) handshake(c *session, m wire.Message) error {
	s.terms.NoteArrival()
	switch m := m.(type) {
	case *wire.Hello:
		if state(c).transcript == nil {
			return s.onHello(c, m)
		}
	case *wire.Proof:
		if state(c).transcript != nil && state(c).proof == nil && len(m.Boots) > 0 && len(m.Boots) <= 64 {
			state(c).proof, state(c).trip = m, s.now.Mono-state(c).challenged
			s.lobby.Add(c)
			return nil
		}
	case *wire.Roster:
		if state(c).asked != 0 && !state(c).gaveRoster {
			state(c).gaveRoster = true
			return s.mergeRoster(m.Pieces)
		}
	}
	return fmt.Errorf("%T out of turn", m)
}

func (s *Server) onHello(c *session, hello *wire.Hello) error {
	if hello.Version != wire.Version {
		return refusal(fmt.Sprintf("this server speaks protocol %d, and the phone speaks %d; update the older", wire.Version, hello.Version))
	}
	challenge := &wire.Challenge{Cert: s.cfg.Identity.Cert, Term: s.terms.Last()}
	if _, err := io.ReadFull(s.cfg.Random, challenge.Nonce[:]); err != nil {
		return err
	}
	state(c).transcript, state(c).challenged = wire.Transcript(hello, challenge, state(c).binding), s.now.Mono
	challenge.Signature = s.cfg.Identity.Secret.Sign(trust.ForServerProof, state(c).transcript)
	s.sendNow(c, challenge)
	return nil
}

// admit merges each client's roster, with its revocations, before it judges the client. Most phones have the same
// roster, so one is asked at a time.
func (s *Server) admit() {
	asking := slices.ContainsFunc(s.lobby, func(c *session) bool {
		return !c.Closed && state(c).asked != 0 && !state(c).gaveRoster && s.now.Mono-state(c).asked < rosterPatience
	})
	s.lobby.Serve(func(c *session) bool {
		if len(state(c).proof.Roster.Minus(s.roster.Vector())) > 0 {
			if state(c).gaveRoster {
				s.drop(c)
			} else if state(c).asked == 0 && !asking {
				state(c).asked, asking = max(s.now.Mono, 1), true
				s.sendNow(c, &wire.AskRoster{Have: s.roster.Vector().Intersect(state(c).proof.Roster).FromStart()})
			}
			return c.Closed
		}
		err := s.identify(c)
		if err != nil && !errors.Is(err, errNotYet) {
			s.refuse(c, err.Error())
		}
		return !errors.Is(err, errNotYet)
	})
}

var errNotYet = errors.New("not yet")

func (s *Server) identify(c *session) error {
	p := state(c).proof
	signed := func(key trust.Key) bool {
		return key.Signed(trust.ForClientProof, p.Message(state(c).transcript), p.Signature)
	}
	if p.Mirror != nil {
		if !p.Mirror.From(s.cfg.Identity.Site) || s.roster.ServerRevoked(p.Mirror.Key) || !signed(p.Mirror.Key) {
			return errors.New("that is not a server of this site")
		}
		s.seat(c, s.mirrorOf(p))
		return nil
	}
	if p.Join != nil {
		if state(c).gaveProof = state(c).gaveProof || roster.IDOf(p.Join.Key) == p.Phone && signed(p.Join.Key); !state(c).gaveProof {
			return errors.New("the phone's signature is wrong")
		}
		if err := s.enrol(c); err != nil {
			return err
		}
	}
	member, ok := s.roster.Member(s.roster.LineOf(p.Phone, p.Boots))
	if !ok {
		member, ok = s.roster.Disowned(p.Phone)
	}
	if !ok || !signed(member.Key) {
		return errors.New("this phone is not enrolled at this site")
	}
	h := s.clients.Phone(member)
	if c.Conn < notes(h).conn { // a connection that the phone has since given up
		s.drop(c)
		return nil
	}
	if err := s.noteBoot(h, p.Boots); err != nil {
		return err
	}
	s.seat(c, h)
	return nil
}

func (s *Server) seat(c *session, h *holder) {
	if h.Session != nil {
		s.drop(h.Session)
	}
	c.Client, h.Session, notes(h).conn, h.Contact = h, c, c.Conn, s.clock.Present()
	c.Peer = s.transfers.Join(s.now.Mono, c, &h.Link, h.Wired, state(c).trip)
	c.RosterSent, c.RosterHeld = state(c).proof.Roster, state(c).proof.Roster
	h.RosterHeld = state(c).proof.Roster
	h.Retry(s.repairer.FoundForgery())
	s.noteRevenant(c)
	report := state(c).proof.Report
	if report != nil && (report.Term != 0 || s.onReport(c, report) != nil) {
		s.drop(c)
		return
	}
	// While the first term is about to open, a phone is welcomed only once, with the term. That spares two turns on the air.
	if report == nil || h.Revoked || !s.terms.OpeningSoon() {
		s.welcome(c)
	}
}

// welcome starts a session's part in the present term. No record goes out before a term is open, by when the
// revocations that most phones know of have been heard.
func (s *Server) welcome(c *session) {
	s.endUploads(func(u *upload) bool { return u.session == c && !u.isHistory() })
	s.transfers.EndDownloads(c.Peer)
	s.resetSession(c)
	m := &wire.Welcome{Revoked: c.Client.Revoked, Hush: s.hush(c)}
	if s.terms.Open() != 0 && !m.Revoked {
		m.Term, m.Pieces, c.RosterSent = s.terms.Open(), wire.Fitting(s.roster.Beyond(c.RosterSent)), s.roster.Vector()
	}
	s.send(c, m)
}

// shareRoster sends a session the records that it lacks.
func (s *Server) shareRoster(c *session) {
	if vector := s.roster.Vector(); c.Fenced && !slices.Equal(vector, c.RosterSent) {
		s.send(c, &wire.Roster{Pieces: s.roster.Beyond(c.RosterSent)})
		c.RosterSent = vector
	}
}
