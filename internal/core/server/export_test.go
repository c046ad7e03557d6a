package server

// HistoryWeight is history's share of a full channel just now.
func (s *Server) HistoryWeight() float64 { return s.historyWeight() }
