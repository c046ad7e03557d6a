package server

import (
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/wire"
)

const (
	// The host asks at each rumoured address over and over, so there are few.
	mostRumours = 16
	longestURL  = 300
)

// A Search says whether another server could be leading some of the site's phones, and where it might be.
type Search struct {
	// Unheard is set while some phone has not reported to this server, and Away while some is not in touch with it.
	Unheard, Away bool
	// Rumours are the addresses that phones have given, and that nobody has checked.
	Rumours []string
}

// Search is for a host that looks for other leaders. Two replacements that begin from one roster know nothing of each other.
func (s *Server) Search() Search {
	enrolled := 0
	for _, m := range s.roster.Members() {
		if !m.Revoked && !m.Superseded { // a phone may be written off just because it is with the other server
			enrolled++
		}
	}
	heard, expected := s.clients.Answered(func(h *clients.Client) bool { return h.Heard })
	return Search{Unheard: heard < expected || enrolled == 0, Away: s.PhonesInTouch() < enrolled, Rumours: slices.Clone(s.members.rumours)}
}

// onFound keeps the newest addresses.
func (s *Server) onFound(c *session, m *wire.Found) {
	if c.Client.Member.Revoked {
		return
	}
	for _, url := range m.URLs[:min(len(m.URLs), wire.MaxFound)] {
		if len(url) <= longestURL && !slices.Contains(s.members.rumours, url) {
			s.members.rumours = append(s.members.rumours, url)
		}
	}
	s.members.rumours = s.members.rumours[max(0, len(s.members.rumours)-mostRumours):]
}
