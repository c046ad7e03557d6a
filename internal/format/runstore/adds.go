package runstore

import (
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// Adds reports whether an item of another store may have something that this one lacks.
func (s *Store) Adds(it Item) bool {
	held := s.Holdings()
	switch {
	case held.Whole.Covers(it.Span):
		return false
	case it.Parts.Has(run.Whole):
		return !held.Index.Covers(it.Span) || len(event.SpansOf(it.Carries()...).Minus(held.Whole)) > 0
	}
	return !slices.ContainsFunc(s.InPage(it.Span.Page()), func(own Item) bool { return own.replaces(it) })
}
