package server

import (
	"cmp"
	"errors"
	"slices"

	"lifeboat/internal/model/event"
)

// An import takes another site's entries at their own positions. Package rescue reads the file, and decides which.

// CanContinue opens a term above one of another site's if it must, and reports whether this server can then seal that term's
// entries. It cannot if the term is ahead of the clock.
func (s *Server) CanContinue(term event.Term) bool {
	outranked, err := s.terms.Outrank(term)
	if outranked && s.terms.Open() != 0 {
		s.openTerm()
	}
	return err == nil && term < s.terms.Open()
}

// ImportInPlace seals some entries of a site that this one continues, and has them copied to phones. They must be in order.
func (s *Server) ImportInPlace(entries []event.Entry) error {
	if s.terms.Open() == 0 {
		return ErrNotStamping
	}
	var positions event.Spans
	for i := range entries {
		s.completeStamp(&entries[i])
		positions = positions.Extend(entries[i].Position.Span())
	}
	s.writes.replicator.Defer(positions)
	return s.admitInPlace(entries)
}

// ImportUndecidedEntry is ImportUndecided for an entry that keeps its position if it is accepted.
func (s *Server) ImportUndecidedEntry(e event.Entry) (err error) {
	s.completeStamp(&e)
	if e.ID, err = s.rebuild.review.Hold(&e.Event); err == nil {
		s.rebuild.review.HoldEntries([]event.Entry{e})
		s.rebuild.review.NoteImported(e.ID)
	}
	return err
}

// completeStamp adds what no export gives. A time in the future would move the site's clock on.
func (s *Server) completeStamp(e *event.Entry) {
	e.Essential = s.isEssential(e.Kind)
	e.Stamped = max(0, min(cmp.Or(e.Stamped, e.Time/1000), s.clock.Wall()/1000))
}

func (s *Server) isEssential(kind string) bool {
	return slices.ContainsFunc(s.cfg.Essential, func(other string) bool { return event.PlainName(other) == event.PlainName(kind) })
}

// PageReader returns a function, safe on any goroutine, that gives a page's known entries in order, with those that await review.
func (s *Server) PageReader(page event.Span) func() ([]event.Entry, error) {
	undecided, errUndecided := s.rebuild.review.EntriesIn(page)
	read := func() ([]event.Entry, error) { return nil, nil }
	if s.ledger.Known().Overlaps(page) {
		read, _ = s.ledger.Reader(page)
	}
	return func() ([]event.Entry, error) {
		known, err := read()
		entries := slices.Concat(known, undecided)
		slices.SortFunc(entries, func(a, b event.Entry) int { return a.Position.Compare(b.Position) })
		return entries, errors.Join(err, errUndecided)
	}
}

// EverImported is the positions of continued terms that have been admitted, or that a file has brought for review.
func (s *Server) EverImported() event.Spans {
	return s.roster.Admitted().Union(s.rebuild.review.Positions())
}
