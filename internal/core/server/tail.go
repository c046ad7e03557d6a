package server

import (
	"maps"
	"time"

	"lifeboat/internal/core/custody"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// Every phone copies the page that is being filled, each at its own moment. So that it is not encoded for each of
// them, it goes in eighths, then sixty-fourths, which are sealed once, and only the last few entries on their own.
const (
	sectionsInPart = 8
	minSection     = 64
)

// At least one phone copies the tail this often, so that a rebuild need not piece it together from keepers' scraps.
const tailCopyEvery = 30 * time.Second

// tailCanWait reports whether a phone is better left to get the tail as a page at its next sync, and if so the time
// that its copy will reach. That is when a page fills within two syncs, where sending both would cost half as much again.
func (s *Server) tailCanWait(h *holder, wanted []runstore.Item, pages custody.Pages) (asOf int64, ok bool) {
	if s.cfg.NoCustody || h.Mirror != nil || len(wanted) == 0 || !s.busy(pages) {
		return 0, false
	}
	last := pages[len(pages)-1]
	if last.Span.First().Before(s.clock.Retimed.First()) {
		return 0, false // its age cannot be told
	}
	itsTurn := !h.Slow() && s.clock.Wall()-s.tailCopied >= tailCopyEvery.Milliseconds()
	age := s.clock.Wall() - last.Time*1000 // stamps can be ahead of the time that "as of" is stated in
	return s.clock.Present() - age, wanted[len(wanted)-1] == last.Item && !itsTurn
}

// busy reports whether a page fills within two syncs, and the tail follows straight on from one that has just closed.
func (s *Server) busy(pages custody.Pages) bool {
	n := len(pages)
	if n < 2 {
		return false
	}
	filling, _ := s.ledger.Filling()
	last, period := pages[n-1], s.cfg.SyncPeriod.Milliseconds()
	quick := (last.Time-pages[n-2].Time)*1000 <= 2*period && s.clock.Wall()-last.Time*1000 <= period
	return quick && last.Span.Term == s.terms.Open() && last.Span.To+1 == filling.From
}

// tailSources is runs that cover what a phone lacks of the held stretches that are not in a page.
func (s *Server) tailSources(made delivery.Sources, lacking, loose event.Spans) (from []delivery.Source) {
	maps.DeleteFunc(s.sections, func(key delivery.Key, _ delivery.Source) bool {
		return key.Span.Term != s.terms.Open() || !loose.Covers(key.Span)
	})
	var cover func(part event.Span)
	cover = func(part event.Span) {
		size, wanted := uint32(part.Len()/sectionsInPart), lacking.Within(part)
		if size < minSection || part.Term != s.terms.Open() {
			for _, span := range delivery.Pieces(wanted, loose.Within) {
				from = append(from, s.sealer.Sealed(made, span, run.Whole))
			}
			return
		}
		for first := part.From; first < part.To; first += size {
			section := event.Span{Term: part.Term, From: first, To: first + size - 1}
			if n := wanted.Within(section).Len(); 2*n > section.Len() && loose.Covers(section) {
				from = append(from, s.sealer.Sealed(s.sections, section, run.Whole))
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
