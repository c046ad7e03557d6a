package server

import "lifeboat/internal/format/wire"

// onLostWrite believes a phone only of its own writes. One that has retired has erased them on purpose.
func (s *Server) onLostWrite(c *session, m *wire.LostWrite) {
	if author := c.Client.Member; c.Client.Mirror == nil && m.ID.Phone == author.Phone && !author.Revoked && !author.Retired {
		s.history.NoteLostWrite(m.ID, s.Time().UnixMilli())
	}
}
