package server

import "lifeboat/internal/format/wire"

// reviewHush tells the hushed phones when a long rebuild is near its end.
func (s *Server) reviewHush() {
	for _, c := range s.air.hush.Review(s.now.Mono, s.clients, s.wasWorking, s.entriesToCome) {
		s.pong(c)
	}
	s.writes.replicator.SetLongRebuild(s.air.hush.LongRebuild())
}

func (s *Server) entriesToCome() int {
	if !s.rebuild.planner.Busy() {
		return 0
	}
	missing, _ := s.history.MissingRecords()
	return missing
}

func (s *Server) pong(c *session) {
	s.sendNow(c, &wire.Ping{
		Rebuilding: s.wasWorking, Hush: s.air.hush.Tell(c), WaitingFor: s.rebuild.planner.Shortfall(), Troubles: s.air.troubles,
		Widespread: s.writes.replicator.Widespread(),
	})
}

// Warn has pings tell the phones what protection the site has lost.
func (s *Server) Warn(troubles wire.Troubles) { s.air.troubles = troubles }
