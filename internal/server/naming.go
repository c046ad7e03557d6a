package server

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/event"
	"lifeboat/internal/run"
	"lifeboat/internal/wire"
)

const (
	// While more entries than this have an index on too few phones, a few keepers are sent it and receipts wait
	// for them. Otherwise every phone in a storm would be sent the index of every other's backlog.
	manyUnnamed = 48
	// Keepers are sent the index as soon as there is that much, and otherwise this often while it is outstanding.
	witnessEvery = 50 * time.Millisecond
	// Only the oldest are sent, so that a keeper who takes a late one's place has a bounded amount to catch up on.
	mostNamedAtOnce = 1 << 15
	// Outboxes stop waiting for keepers that have made no progress for this long. There may be too few of them.
	namingPatience = 2 * time.Second
)

// naming gets the index of each new entry on to enough phones before a later position is shown to any,
// so that a write whose reply dies with the server leaves a hole that can be named.
type naming struct {
	unnamed     event.Spans    // this server's entries whose index too few phones have
	namers      shortlist      // of that
	namedAt     time.Duration  // when that last shrank
	oldest      event.Position // the first of that
	oldestSince time.Duration  // when it became the first
	witnessed   sources        // the indexes that keepers have been sent, while receipts may need them too
	witnessedAt time.Duration
	witnessedTo event.Spans // what was unnamed then
}

func namedOn(h *holder, of event.Spans) event.Spans {
	if !h.keeps() {
		return nil
	}
	return of.Intersect(h.Holdings.Index)
}

// unnamedBefore is what a session must be given the index of before it is shown some positions: every earlier
// entry of their terms whose index too few phones have, and that it has not been given already.
func (s *Server) unnamedBefore(c *session, shown event.Spans) event.Spans {
	return s.unnamed.Intersect(shown.FromStart()).Minus(shown).Minus(c.holder.Holdings.Index)
}

// witnesses is the index of a set of positions, in runs that are already sealed where those fit well.
func (s *Server) witnesses(made sources, set event.Spans) (from []source) {
	if set.Len() > manyUnnamed {
		for _, key := range slices.SortedFunc(maps.Keys(s.witnessed), func(a, b sourceKey) int { return event.CompareSpans(a.span, b.span) }) {
			if key.span.Term == s.term && key.span.Len() > manyUnnamed && 5*set.Within(key.span).Len() > 4*key.span.Len() {
				from, set = append(from, s.witnessed[key]), set.Minus(event.Spans{key.span})
			}
		}
	}
	for _, span := range pieces(set, s.ledger.Known().Within) {
		from = append(from, s.sealed(made, span, run.Witness))
	}
	return from
}

func (s *Server) spreadIndexes() {
	if len(s.unnamed) > 0 && s.unnamed[0].First() != s.oldest {
		s.oldest = s.unnamed[0].First()
		s.oldestSince = s.now.Mono
	}
	maps.DeleteFunc(s.witnessed, func(key sourceKey, _ source) bool { return key.span.Term != s.term || !s.unnamed.Overlaps(key.span) })
	if s.unnamed.Len() <= manyUnnamed || s.now.Mono-s.witnessedAt < witnessEvery && s.unnamed.Minus(s.witnessedTo).Len() <= manyUnnamed {
		return
	}
	s.witnessedAt, s.witnessedTo = s.now.Mono, s.unnamed
	oldest := s.unnamed[0].First().Span()
	oldest.To += min(mostNamedAtOnce-1, event.MaxSeq-oldest.To)
	s.spread(s.unnamed.Within(oldest), cargo{among: s.amongNamers, has: namedOn, coming: func(c *session) event.Spans { return c.named }, send: s.sendIndex})
}

func (s *Server) sendIndex(c *session, set event.Spans) event.Spans {
	set = set.Union(s.unnamedBefore(c, set).Minus(c.named))
	s.deliver(c, prompt, runsParcel(wire.Runs{}, s.witnesses(s.witnessed, set)...))
	c.named = c.named.Union(set).Intersect(s.unnamed)
	return set
}

// namingBehind reports whether keepers are still working through so much index that more outboxes should wait.
// Only the oldest entry shows progress: full phones go on naming live writes while they drop a backlog's index.
func (s *Server) namingBehind() bool {
	return s.unnamed.Len() > 2*mostWithLive && s.now.Mono-s.oldestSince < namingPatience
}
