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
	manyUnnamed     = 48
	receiptPatience = 300 * time.Millisecond
	// Staff are waiting for a live write's receipt, so it soon goes anyway, with the index.
	livePatience     = 20 * time.Millisecond
	mostWithLive     = 2048   // entries
	carriedPerSecond = 50_000 // entries, over all live receipts
)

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

func (s *Server) sendReceipts() {
	s.debtors.serve(func(c *session) bool {
		due := s.ledger.Held(c.owed)
		if len(due) == 0 {
			return len(c.owed) == 0
		}
		earlier := s.unnamedBefore(c, due).Minus(c.named)
		if !s.mayCarry(c, due.Len(), earlier.Len()) {
			return false
		}
		s.deliver(c, express, runsParcel(wire.Runs{Receipt: due}, s.witnesses(sources{}, due.Union(earlier))...))
		c.named = c.named.Union(due.Union(earlier)).Intersect(s.unnamed)
		c.owed, c.pending = c.owed.Minus(due), c.pending.Union(due)
		s.unsafe, s.countDue = s.unsafe.Union(due), s.countDue || len(due.Minus(s.unsafe)) > 0
		return len(c.owed) == 0
	})
}

// mayCarry reports whether a receipt for some writes may go now, with the index of so many earlier entries.
// Long indexes go one at a time: many at once would delay the keepers, and so grow longer still.
func (s *Server) mayCarry(c *session, writes, earlier int) bool {
	waited := s.now.Mono - c.owedSince
	switch {
	case earlier <= manyUnnamed:
		return true
	case writes <= fewSpans && earlier <= mostWithLive && !c.holder.Slow():
		if waited >= livePatience && s.carriedUntil <= s.now.Mono {
			s.carriedUntil = max(s.carriedUntil, s.now.Mono-receiptPatience) + time.Duration(earlier)*time.Second/carriedPerSecond
			return true
		}
		return false
	case min(waited, s.now.Mono-s.carried) < receiptPatience+8*s.air.Latency():
		return false
	}
	s.carried = s.now.Mono
	return true
}

// namingBehind reports whether keepers are still working through so much index that more outboxes should wait.
func (s *Server) namingBehind() bool {
	return s.unnamed.Len() > 2*mostWithLive && s.now.Mono-s.namedAt < receiptPatience
}
