package server

import (
	"encoding/hex"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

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

// DescribeServer records what a server on the roster first said of itself, so that operators can tell it from the others.
func (s *Server) DescribeServer(key trust.Key, machine string, mirror bool) {
	const longestMachine = 64
	note := func(name, value string) {
		if name += hex.EncodeToString(key[:]); s.roster.Setting(name) == "" && s.roster.KnowsServer(key) {
			_ = s.record(roster.Change{Set: &roster.Setting{Name: name, Value: value, Default: true}}) // with no term open, it is tried again
		}
	}
	if machine != "" && len(machine) <= longestMachine && utf8.ValidString(machine) && !strings.ContainsFunc(machine, unicode.IsControl) {
		note(roster.SettingMachine, machine)
	}
	if mirror {
		note(roster.SettingIsMirror, "yes")
	}
}

// Key is this server's.
func (s *Server) Key() trust.Key { return s.cfg.Identity.Cert.Key }

// CopiedBy reports whether the server with a key is connected as a spare or a mirror, and has said in this term what it
// holds. From then on, this server is rebuilding for as long as it lacks any of that.
func (s *Server) CopiedBy(key trust.Key) bool {
	return slices.ContainsFunc(s.clients.Mirrors, func(h *client) bool { return *h.Mirror == key && h.Session != nil && h.Session.Fenced })
}
