package server

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A shortlist is the holders that have some of a set of positions, or have been sent some. Few of a large site's
// phones do, and counting copies over all of them would fill the server's thread.
type shortlist struct {
	holders []*holder
	listed  map[*holder]bool
	of      event.Spans // the set, when the list was last brought up to date
	extent  event.Spans // the server's, at that time
}

func (l *shortlist) add(h *holder) {
	if l.listed == nil {
		l.listed = map[*holder]bool{}
	}
	if !l.listed[h] {
		l.listed[h], l.holders = true, append(l.holders, h)
	}
}

// involve notes that a holder has been sent something, or has said what it has.
func (s *Server) involve(h *holder) {
	s.indexHolders.add(h)
	s.copiers.add(h)
	s.liveCopiers.add(h)
}

// narrow brings a list up to date. Nobody that it has dropped can have what has been stamped since, but if the set has
// gained anything older, anyone may.
func (s *Server) narrow(l *shortlist, set event.Spans, concerned func(*holder) bool) []*holder {
	if fresh := s.history.Extent.OfTerm(s.term).Minus(l.extent); len(set.Minus(l.of).Minus(fresh)) > 0 {
		for _, h := range s.clients.All {
			l.add(h)
		}
	}
	l.of, l.extent = set, s.history.Extent
	l.holders = slices.DeleteFunc(l.holders, func(h *holder) bool {
		if !concerned(h) {
			delete(l.listed, h)
		}
		return !l.listed[h]
	})
	return l.holders
}

// amongIndexHolders is the holders that matter to the count of unnamed entries.
func (s *Server) amongIndexHolders() []*holder {
	return s.narrow(&s.indexHolders, s.unnamed, func(h *holder) bool {
		return len(s.unnamed.Intersect(h.Holdings.Index)) > 0 || h.Session != nil && len(s.unnamed.Intersect(state(h.Session).named)) > 0
	})
}

// amongCopiers is the holders that matter to the count of unsafe entries.
func (s *Server) amongCopiers() []*holder { return s.copiersOf(&s.copiers, s.unsafe) }

// copiersOf is the holders that have, or are being sent, a copy of any of a set.
func (s *Server) copiersOf(l *shortlist, set event.Spans) []*holder {
	return s.narrow(l, set, func(h *holder) bool {
		return len(set.Intersect(h.Holdings.Whole)) > 0 || h.Session != nil && len(set.Intersect(state(h.Session).promised)) > 0
	})
}
