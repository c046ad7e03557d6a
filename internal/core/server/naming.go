package server

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/delivery"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// While more entries than this have an index on too few phones, a few keepers are sent it and receipts wait
	// for them. Otherwise every phone in a storm would be sent the index of every other's backlog.
	manyUnnamed = 48
	// Keepers are sent the index as soon as there is that much, and otherwise this often while it is outstanding.
	sendIndexEvery = 50 * time.Millisecond
	// Only the oldest are sent, so that a keeper who takes a late one's place has a bounded amount to catch up on.
	mostNamedAtOnce = 1 << 15
	// Outboxes stop waiting for keepers that have made no progress for this long. There may be too few of them.
	namingPatience = 2 * time.Second
	// An API write of up to this many bytes goes whole with its index, unless there are more than so many of them.
	// A receipt that staff are waiting for then grows by a few milliseconds at most.
	largestWithIndex = 2 << 10
	mostWithIndex    = 32
)

// naming gets the index of each new entry on to enough phones before a later position is shown to any,
// so that a write whose reply dies with the server leaves a hole that can be named.
type naming struct {
	unnamed      event.Spans      // entries whose index too few phones have
	accounted    event.Spans      // positions of earlier terms that are in that set, or are known not to need it
	outside      event.Spans      // API writes with short bodies, of which some may be in that set
	indexHolders shortlist        // of the unnamed
	namedAt      time.Duration    // when that last shrank
	oldest       event.Position   // the first of that
	oldestSince  time.Duration    // when it became the first
	sentIndexes  delivery.Sources // the indexes that keepers have been sent, while receipts may need them too
	indexSentAt  time.Duration
	indexSentTo  event.Spans // what was unnamed then
}

func namedOn(h *holder, of event.Spans) event.Spans {
	if !h.Keeps() {
		return nil
	}
	return of.Intersect(h.Holdings.Index)
}

// unnamedBefore is what a session must be given the index of before it is shown some positions: every earlier
// entry of their terms whose index too few phones have, and that it has not been given already.
func (s *Server) unnamedBefore(c *session, shown event.Spans) event.Spans {
	if c.Client.Mirror == nil {
		s.inheritUnnamed(shown)
	}
	return s.unnamed.Intersect(shown.FromStart()).Minus(shown).Minus(c.Client.Holdings.Index)
}

// inheritUnnamed takes up the naming that an earlier server, or this one before a restart, did not finish. The end of
// its term may be on this disk alone, and a phone that was shown part of that would prove the rest to exist.
func (s *Server) inheritUnnamed(shown event.Spans) {
	fresh := shown.Minus(shown.OfTerm(s.term)).FromStart().Minus(s.accounted)
	if len(fresh) == 0 {
		return
	}
	// Whoever showed a phone a position named all before it.
	for _, h := range s.clients.All {
		if h.Mirror == nil {
			s.accounted = s.accounted.Union(h.Holdings.Index.FromStart()).Union(h.Shares.Spans().FromStart())
		}
	}
	fresh = fresh.Minus(s.accounted).Intersect(s.ledger.Known())
	s.accounted = s.accounted.Union(fresh)
	// Naming is never further behind than this. Until a phone that was awake is heard, more can seem to be.
	left := mostNamedAtOnce
	for _, span := range slices.Backward(fresh) {
		if left == 0 {
			break
		}
		n := min(span.Len(), left)
		span.From = span.To + 1 - uint32(n)
		s.unnamed = s.unnamed.Union(event.Spans{span})
		left -= n
	}
}

// indexRuns is the index of a set of positions, in runs that are already sealed where those fit well.
func (s *Server) indexRuns(made delivery.Sources, set event.Spans) (from []delivery.Source) {
	from = s.outsideBodies(made, set)
	if set.Len() > manyUnnamed {
		for _, key := range slices.SortedFunc(maps.Keys(s.sentIndexes), func(a, b delivery.Key) int { return event.CompareSpans(a.Span, b.Span) }) {
			if key.Span.Term == s.term && key.Span.Len() > manyUnnamed && 5*set.Within(key.Span).Len() > 4*key.Span.Len() {
				from, set = append(from, s.sentIndexes[key]), set.Minus(event.Spans{key.Span})
			}
		}
	}
	for _, span := range delivery.Pieces(set, s.ledger.Known().Within) {
		from = append(from, s.sealer.Sealed(made, span, run.Naming))
	}
	return from
}

// noteOutside notes a write that the API has just had stamped.
func (s *Server) noteOutside(at event.Position, body []byte) {
	if len(body) <= largestWithIndex {
		s.outside = s.outside.Union(event.Spans{at.Span()}).Intersect(s.unnamed)
	}
}

// outsideBodies is the API writes among some unnamed positions, whole. No outbox has those. If the server died after
// their index had reached a phone and before their copies had, the next would say gaps with every phone heard.
func (s *Server) outsideBodies(made delivery.Sources, set event.Spans) (from []delivery.Source) {
	set = set.Intersect(s.outside).Intersect(s.unnamed)
	if set.Len() > mostWithIndex {
		return nil
	}
	for span := range set.ByPage() {
		from = append(from, s.sealer.Sealed(made, span, run.Whole))
	}
	return from
}

func (s *Server) spreadIndexes() {
	if len(s.unnamed) > 0 && s.unnamed[0].First() != s.oldest {
		s.oldest = s.unnamed[0].First()
		s.oldestSince = s.now.Mono
	}
	maps.DeleteFunc(s.sentIndexes, func(key delivery.Key, _ delivery.Source) bool {
		return key.Span.Term != s.term || !s.unnamed.Overlaps(key.Span)
	})
	if s.unnamed.Len() <= manyUnnamed || s.now.Mono-s.indexSentAt < sendIndexEvery && s.unnamed.Minus(s.indexSentTo).Len() <= manyUnnamed {
		return
	}
	s.indexSentAt, s.indexSentTo = s.now.Mono, s.unnamed
	oldest := s.unnamed[0].First().Span()
	oldest.To += min(mostNamedAtOnce-1, event.MaxSeq-oldest.To)
	s.spread(s.unnamed.Within(oldest), cargo{among: s.amongIndexHolders, has: namedOn, coming: func(c *session) event.Spans { return state(c).named }, send: s.sendIndex})
}

func (s *Server) sendIndex(c *session, set event.Spans) event.Spans {
	set = set.Union(s.unnamedBefore(c, set).Minus(state(c).named))
	s.lanes.Add(c, delivery.Prompt, delivery.Runs(wire.Runs{}, s.indexRuns(s.sentIndexes, set)...))
	state(c).named = state(c).named.Union(set).Intersect(s.unnamed)
	return set
}

// namingBehind reports whether keepers are still working through so much index that more outboxes should wait.
// Only the oldest entry shows progress: full phones go on naming live writes while they drop a backlog's index.
func (s *Server) namingBehind() bool {
	return s.unnamed.Len() > 2*mostWithLive && s.now.Mono-s.oldestSince < namingPatience
}
