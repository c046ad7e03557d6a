package server

import "lifeboat/internal/format/wire"

// onProveCarried has a holder's stretches compared with the history, off the server's thread.
func (s *Server) onProveCarried(c *session, m *wire.ProveCarried) error {
	job, err := s.writes.holders.Prove(c, m, s.keysFor)
	start(s, job)
	return err
}
