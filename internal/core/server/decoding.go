package server

// Decoding reports whether some of the history that the server holds is yet to reach its charts, as it is just after a start.
func (s *Server) Decoding() bool { return s.ledger.Behind() }
