package server

import (
	"maps"

	"lifeboat/internal/event"
	"lifeboat/internal/run"
)

// Every phone copies the page that is being filled, each at its own moment. So that it is not encoded for each of
// them, it goes in eighths, then sixty-fourths, which are sealed once, and only the last few entries on their own.
const (
	sectionsInPart = 8
	minSection     = 64
)

// tailSources is runs that cover what a phone lacks of the held stretches that are not in a page.
func (s *Server) tailSources(made sources, lacking, loose event.Spans) (from []source) {
	if s.sections == nil {
		s.sections = sources{}
	}
	maps.DeleteFunc(s.sections, func(key sourceKey, _ source) bool { return key.span.Term != s.term || !loose.Covers(key.span) })
	var cover func(part event.Span)
	cover = func(part event.Span) {
		size, wanted := uint32(part.Len()/sectionsInPart), lacking.Within(part)
		if size < minSection || part.Term != s.term {
			for _, span := range pieces(wanted, loose.Within) {
				from = append(from, s.sealed(made, span, run.Whole))
			}
			return
		}
		for first := part.From; first < part.To; first += size {
			section := event.Span{Term: part.Term, From: first, To: first + size - 1}
			if n := wanted.Within(section).Len(); 2*n > section.Len() && loose.Covers(section) {
				from = append(from, s.sealed(s.sections, section, run.Whole))
			} else if n > 0 {
				cover(section)
			}
		}
	}
	for _, page := range lacking.Pages() {
		cover(page)
	}
	return from
}
