package server

import (
	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/core/server/outage/relaying"
)

func (s *Server) loadRelay() {
	s.relay = relaying.New(relaying.Config{
		Table: heard.New(s.cfg.Identity.Site, s.roster), Clock: s.clock, History: s.history, Clients: s.clients, Store: s.store,
		Site: s.cfg.Identity.Site, Review: s.rebuild.review, Topics: s.cfg.Topics, Hubs: s.members.hubs.Foremost, FreshEcho: s.roll.FreshEcho,
		Send: s.send, SendNow: s.sendNow,
	})
}
