package server

// A phone that cannot write to its disk is not fenced, and so is taken as a file is (handover.go): its history is
// fetched and its writes are stamped, but it gets no receipt, is not heard, and keeps nothing that counts.

// onNoRoom stops counting a phone's copies, since its reports may list some that it has failed to store.
func (s *Server) onNoRoom(c *session) {
	if c.Fenced || c.Client.Mirror != nil {
		return
	}
	c.NoRoom = true
	c.Client.Counted = false
}
