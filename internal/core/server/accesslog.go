package server

import (
	"fmt"

	"lifeboat/internal/core/auditing"
	"lifeboat/internal/core/clients"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

func (s *Server) loadAccessLog() {
	var keys []trust.SharedKey
	for _, dealer := range s.cfg.Dealer.WithEarlier() {
		keys = append(keys, dealer.LogKey())
	}
	s.accessLog = auditing.New(s.store, s.clients, keys)
}

func (s *Server) tendAccessLog() {
	for _, job := range s.accessLog.Tend(s.now.Mono, s.terms.Open(), func() bool { return s.routineMustWait() || s.rebuilding() }, s.send) {
		start(s, job)
	}
}

func (s *Server) onLogGathered(g auditing.Gathered) {
	s.accessLog.Finish(g, func(c *session, m wire.Message) {
		if s.sessions[c.Conn] == c && !c.Client.Member.Revoked {
			s.send(c, m)
		}
	})
}

// OnBehalfOf runs a request of a token or a command. Whatever f reads or changes is logged under that name.
func (s *Server) OnBehalfOf(caller string, f func(*Server)) {
	s.caller = caller
	before := len(s.roster.Acts())
	f(s)
	acts := s.roster.Acts()
	for _, act := range acts[min(before, len(acts)):] {
		if act.Record.Term == s.terms.Open() && act.Change.Standby == nil { // a server tries its standbys by itself
			s.logAct(s.members.desk.Describe(act.Change))
		}
	}
	s.caller = ""
}

func (s *Server) accessEntry(action access.Action, chart event.Entity, detail string) access.Entry {
	return access.Entry{Time: s.clock.Present() / 1000, Actor: access.Actor{Name: s.caller, Verified: true}, Action: action, Chart: chart, Detail: detail}
}

// LogReading notes that the caller has read something, unless it did so lately. The entry reaches the disk within a
// second, so that no reader waits for a sync.
func (s *Server) LogReading(action access.Action, chart event.Entity, detail string) {
	s.accessLog.AddUnlessRepeat(s.accessEntry(action, chart, detail))
}

// LogAccess notes an access every time, and stores it at once. With no term open, it is stored once one is.
func (s *Server) LogAccess(action access.Action, chart event.Entity, detail string) {
	s.accessLog.Add(s.accessEntry(action, chart, detail))
	s.storeAccessLog()
}

func (s *Server) storeAccessLog() {
	if term := s.terms.Open(); term != 0 {
		s.accessLog.Store(term)
	}
}

func (s *Server) logAct(what string) {
	if s.caller != "" {
		s.LogAccess(access.Acted, event.Entity{}, what)
	}
}

func (s *Server) logSlip(slip Slip) {
	s.logAct(fmt.Sprintf("a slip for phone %s, as a %s", slip.Name, slip.Role))
}

// AccessLog is the log as it is now.
func (s *Server) AccessLog() *auditing.Reading { return s.accessLog.Read() }

// RecheckAccessLog takes a reader's word that some entries could not be read.
func (s *Server) RecheckAccessLog(unreadable event.Spans) { start(s, s.accessLog.Recheck(unreadable)) }

// PhonesAway names the phones that the site expects, and that are not connected.
func (s *Server) PhonesAway() []string {
	away := []string{}
	for _, m := range s.roster.Members() {
		if h := s.clients.Line(m.Line); clients.Expected(m) && (h == nil || h.Session == nil) {
			away = append(away, m.Label)
		}
	}
	return away
}
