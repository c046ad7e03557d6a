package server

import (
	"fmt"
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/reading/auditing"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

func (s *Server) loadAccessLog() {
	var keys []trust.SharedKey
	s.heldChartKeys = nil
	for _, dealer := range s.cfg.Dealer.WithEarlier() {
		keys = append(keys, dealer.LogKey())
		s.heldChartKeys = append(s.heldChartKeys, dealer.LogKey().Derive('H', nil))
	}
	s.accessLog = auditing.New(s.store, s.clients, s.clock, keys)
}

func (s *Server) tendAccessLog() {
	busy := func() bool { return s.routineMustWait() || s.rebuilding() }
	for _, job := range s.accessLog.Tend(s.now.Mono, s.terms.Open(), busy, s.send) {
		start(s, job)
	}
	if s.accessLog.BlockIsNews() && !busy() {
		_ = s.record(roster.Change{Logged: s.accessLog.Announce()}) // the term is open, so it cannot fail
		s.shareRosterWithAll()
	}
}

func (s *Server) onLogGathered(g auditing.Gathered) {
	s.accessLog.Finish(g, func(c *session, m wire.Message) {
		if s.sessions[c.Conn] == c && !c.Client.Member.Revoked {
			s.send(c, m)
		}
	})
}

// Nobody is the caller of what must not be logged as anyone's act.
const Nobody = ""

// OnBehalfOf runs a request of a token or a command. Whatever f reads or changes is logged under that name.
func (s *Server) OnBehalfOf(caller string, f func(*Server)) {
	outer := s.caller
	s.caller = caller
	f(s)
	s.caller = outer
}

func (s *Server) accessEntry(action access.Action, chart event.Entity, detail string) access.Entry {
	return access.Entry{Time: s.clock.Site() / 1000, Actor: access.Actor{Name: s.caller, Verified: true}, Action: action, Chart: chart, Detail: detail}
}

// LogReading notes that the caller has read something, unless it did so lately. The entry is on the disk after the next sync.
func (s *Server) LogReading(action access.Action, chart event.Entity, detail string) {
	if s.cfg.LogElsewhere != nil {
		s.cfg.LogElsewhere(s.accessEntry(action, chart, detail), true)
		return
	}
	s.accessLog.NoteUnlessRepeat(s.accessEntry(action, chart, detail))
}

// LogAccess notes an access every time, and sends it on its way to the phones at once.
func (s *Server) LogAccess(action access.Action, chart event.Entity, detail string) {
	if s.cfg.LogElsewhere != nil {
		s.cfg.LogElsewhere(s.accessEntry(action, chart, detail), false)
		return
	}
	s.accessLog.Note(s.accessEntry(action, chart, detail))
	if term := s.terms.Open(); term != 0 {
		s.accessLog.Store(term)
	}
}

// LogAct notes a change that the caller has made. One that goes on the roster is noted as it is recorded.
func (s *Server) LogAct(what string) {
	if s.caller != Nobody {
		s.LogAccess(access.Acted, event.Entity{}, what)
	}
}

func (s *Server) logSlip(slip Slip) {
	s.LogAct(fmt.Sprintf("a slip for phone %s, as a %s", slip.Name, slip.Role))
}

// AccessLog is the log as it is now.
func (s *Server) AccessLog() *auditing.Reading { return s.accessLog.Read(s.roster) }

// RecheckAccessLog takes a reader's word that some entries could not be read.
func (s *Server) RecheckAccessLog(unreadable event.Spans) { start(s, s.accessLog.Recheck(unreadable)) }

// PollMirrors asks the connected spares and mirrors whether they have entries. An idle mirror speaks so seldom that nothing
// else would show for half a minute that its link has gone. Each is away until it answers.
func (s *Server) PollMirrors() {
	for _, h := range s.clients.MirrorsMet {
		if c := h.Session; c != nil && c.Fenced {
			s.accessLog.Poll(c, s.send)
		}
	}
}

// MirrorsAnswered reports whether all that are still connected have answered PollMirrors.
func (s *Server) MirrorsAnswered() bool {
	return !slices.ContainsFunc(s.clients.MirrorsMet, func(h *clients.Client) bool { return h.Session != nil && s.accessLog.Polled(h.Session) })
}

// PhonesAway names the phones that the site expects, and the mirrors that this server has met, that are not in touch or have
// entries still to hand over.
func (s *Server) PhonesAway() []string {
	away := []string{}
	for _, m := range s.roster.Members() {
		if h := s.clients.Line(m.Line); clients.Expected(m) && (h == nil || h.Session == nil || s.accessLog.Owes(h.Session) || !s.relay.InTouch(m)) {
			away = append(away, m.Label)
		}
	}
	for _, h := range s.clients.MirrorsMet { // readers at a mirror are logged there
		if key := *h.Mirror; key != s.Key() && !s.roster.ServerRevoked(key) && (h.Session == nil || s.accessLog.Owes(h.Session)) {
			away = append(away, MirrorName(key))
		}
	}
	return away
}

// MirrorName is how the access log's answers name a spare or a mirror.
func MirrorName(key trust.Key) string { return fmt.Sprintf("the spare or mirror %x", key[:4]) }

// UnmetServers gives the site's other servers that have not connected since this one started. It leaves out standbys that have
// never led, which have no records to be read.
func (s *Server) UnmetServers() (keys []trust.Key) {
	for _, seen := range s.roster.Servers() {
		met := slices.ContainsFunc(s.clients.MirrorsMet, func(h *clients.Client) bool { return *h.Mirror == seen.Key })
		standby := slices.ContainsFunc(s.roster.Standbys(), func(b roster.Standby) bool { return b.Key == seen.Key })
		if !met && (!standby || s.hasLed(seen.Key)) && seen.Key != s.Key() && !s.roster.ServerRevoked(seen.Key) {
			keys = append(keys, seen.Key)
		}
	}
	return keys
}

func (s *Server) hasLed(key trust.Key) bool {
	return slices.ContainsFunc(s.roster.Vector(), func(log event.Span) bool {
		opener, opened := s.roster.ServerOf(log.Term)
		return opened && opener == key
	})
}
