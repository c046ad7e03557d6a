package server

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"lifeboat/internal/format/roster"
)

// ChangeWard has a phone serve another ward or, with none, every ward. No patient moves.
func (s *Server) ChangeWard(name, ward string) error {
	ward = strings.TrimSpace(ward)
	if len(ward) > maxNameBytes || !utf8.ValidString(ward) || strings.ContainsFunc(ward, unicode.IsControl) {
		return fmt.Errorf("a ward is plain text on one line, of at most %d bytes", maxNameBytes)
	}
	m, err := s.named(name)
	if err != nil || m.Ward == ward {
		return err
	}
	return s.announce(roster.Change{Assign: &roster.Assignment{Line: m.Line, Ward: ward}})
}
