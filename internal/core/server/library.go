package server

// library gives the fetcher its hints.
type library struct{ s *Server }
