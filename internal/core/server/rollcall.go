package server

import (
	"fmt"
	"time"

	"lifeboat/internal/model/event"
)

const (
	// A phone in reach is heard every few seconds. One that has been silent this long may be with another server.
	silentAfter = 10 * time.Second
	// A server that no phone has spoken to for this long is cut off, and no longer says whole at all.
	lapseAfter = time.Minute
)

// A rollCall is the evidence for "whole", and the one place where it is weighed. docs/whole.md has the argument:
// a roster that is unbroken since the founding, and whose phones have all been heard, has every phone of the site.
type rollCall struct {
	unheard []string
	except  []string
	doubted bool  // the roster may lack phones, or every phone has gone silent
	asOf    int64 // Unix milliseconds
	stale   bool
}

func (r rollCall) state() State {
	if r.doubted || len(r.unheard) > 0 {
		return CaughtUp
	}
	return Whole
}

func (r *rollCall) excuse(format string, args ...any) {
	r.except = append(r.except, fmt.Sprintf(format, args...))
}

func (r *rollCall) doubt(format string, args ...any) {
	r.doubted = true
	r.excuse(format, args...)
}

func (s *Server) rollCall() rollCall {
	roll := rollCall{unheard: []string{}, asOf: s.clock.Present()}
	s.callLines(&roll)
	s.weighRoster(&roll)
	unmatched, doubted := s.checkpoints.Exceptions()
	roll.except = append(roll.except, unmatched...)
	roll.doubted = roll.doubted || doubted
	return roll
}

// callLines puts every line in exactly one place: under asOf, among the unheard, or among the exceptions.
func (s *Server) callLines(roll *rollCall) {
	heard, silent, lapsed := 0, 0, 0
	for _, m := range s.roster.Members() {
		h := s.clients.Line(m.Line)
		reported := h != nil && h.Heard
		if reported && h.Unreadable > 0 {
			roll.excuse("%d writes that phone %s cannot read from its disk; restart it", h.Unreadable, m.Label)
		}
		switch {
		case m.Retired && len(s.revenants[h]) == 0: // it left with nothing that others lack
		case m.Revoked:
			roll.excuse("phone %s, revoked", m.Label)
		case m.WrittenOff && reported && h.Ready && s.age(h) < silentAfter:
			roll.asOf = min(roll.asOf, s.currentAt(h))
		case m.Superseded:
			roll.excuse("phone %s, whose place a copy or a backup of it has taken", m.Label)
		case m.WrittenOff:
			roll.excuse("phone %s, written off", m.Label)
		case !reported:
			roll.unheard = append(roll.unheard, m.Label)
		default:
			roll.asOf = min(roll.asOf, s.currentAt(h))
			heard++
			if s.age(h) > silentAfter {
				silent++
			}
			if s.age(h) > lapseAfter && !h.Ready {
				lapsed++
			}
		}
	}
	roll.stale = silent > 0 && silent >= min(event.SafeCopies, heard)
	if lapsed > 0 && lapsed == heard {
		roll.doubt("what has been written since this server last heard from any phone")
	}
}

// age is how long ago a phone last had nothing to hand over.
func (s *Server) age(h *holder) time.Duration {
	return time.Duration(s.clock.Present()-s.currentAt(h)) * time.Millisecond
}

// weighRoster says why the roster may not have every phone.
func (s *Server) weighRoster(roll *rollCall) {
	const remedy = "if `lifeboat status` lists every phone, say so with `lifeboat confirm-roster`"
	awaited, excused := s.roster.Lacking()
	if len(awaited) > 0 {
		roll.doubt("any phone in %d lost records of the roster; %s", awaited.Len(), remedy)
	}
	if len(excused) > 0 {
		roll.excuse("%d lost records of the roster, written off", excused.Len())
	}
	switch {
	case s.founder || s.roster.Founded(s.history.Extent):
	case s.roster.Small(s.history.Extent):
		roll.excuse("any phone that joined later, while the site had fewer than three; %s", remedy)
	default:
		roll.doubt("any phone that joined before the site's first record, of which the phones heard so far know nothing; %s", remedy)
	}
}

// rosterProven reports whether weighRoster would raise no doubt.
func (s *Server) rosterProven() bool {
	var roll rollCall
	s.weighRoster(&roll)
	return !roll.doubted
}
