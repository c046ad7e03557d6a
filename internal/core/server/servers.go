package server

import (
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/trust"
)

// noteMirrors puts each spare or mirror on the roster, before it is sent any entry.
func (s *Server) noteMirrors() {
	for _, h := range s.clients.Mirrors {
		if h.Session != nil {
			s.noteServer(*s.members.gate.Proof(h.Session).Mirror)
		}
	}
}

// noteServer tells the phones of a server that the roster lacks, so that it stays listed whatever becomes of this one.
// A term must be open.
func (s *Server) noteServer(cert trust.Cert) {
	change := roster.Change{Sighting: &roster.Sighting{Key: cert.Key, Time: s.clock.Present() / 1000}}
	if cert.Lineage != "" && !s.roster.HasCert(cert) { // or the change to its own kit would revoke it
		change.Certified = &cert
	} else if s.roster.KnowsServer(cert.Key) {
		return
	}
	_ = s.announce(change) // the term is open, so it cannot fail
}

// Key is this server's.
func (s *Server) Key() trust.Key { return s.cfg.Identity.Cert.Key }

// CopiedBy reports whether the server with a key is connected as a spare or a mirror.
func (s *Server) CopiedBy(key trust.Key) bool {
	return slices.ContainsFunc(s.clients.Mirrors, func(h *client) bool { return *h.Mirror == key && h.Session != nil })
}
