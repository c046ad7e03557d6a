package server

import (
	"cmp"
	"sync"
	"time"

	"lifeboat/internal/codec"
	"lifeboat/internal/event"
	"lifeboat/internal/ledger"
	"lifeboat/internal/run"
	"lifeboat/internal/wire"
)

const (
	receiptPatience = 300 * time.Millisecond
	// Keepers that are full can name so slowly that they never seem to have stopped. A short index waits no longer than this.
	receiptOverdue = 5 * time.Second
	// Staff are waiting for a live write's receipt, so it does not wait for keepers, and takes the index itself.
	mostWithLive     = 2048   // entries
	carriedPerSecond = 50_000 // entries, over all live receipts
	// None goes with it while this many parcels of that lane are being paced. More would only hold up the keepers' own.
	mostPaced = 2 * event.SafeCopies
	// A receipt that must wait is looked at again after this long for each one that waits, so that thousands of
	// them take a bounded share of the server's thread.
	retryPause = 20 * time.Microsecond
)

func (s *Server) sendReceipts() {
	pause := time.Duration(len(s.debtors)) * retryPause
	crowded := s.paced(prompt) > mostPaced
	s.debtors.serve(func(c *session) bool {
		if s.now.Mono < c.owedRetry {
			return false
		}
		c.owedRetry = s.now.Mono + pause
		due := s.ledger.Held(c.owed)
		if len(due) == 0 {
			return len(c.owed) == 0
		}
		earlier := s.unnamedBefore(c, due).Minus(c.named)
		if !s.mayCarry(c, due.Len(), earlier.Len(), crowded) {
			return false
		}
		receipt := wire.Runs{Receipt: due, AckLater: c.holder.Slow() || s.keepersSuffice()}
		s.deliver(c, prompt, runsParcel(receipt, s.receiptRuns(c, due, earlier)...))
		s.flushSafe(c)
		c.named = c.named.Union(due.Union(earlier)).Intersect(s.unnamed)
		s.involve(c.holder)
		c.owed, c.pending = c.owed.Minus(due), c.pending.Union(due)
		s.unsafe, s.countDue = s.unsafe.Union(due), s.countDue || len(due.Minus(s.unsafe)) > 0
		return len(c.owed) == 0
	})
}

// receiptRuns is the index of some writes and of some earlier entries. A backlog's long stretches are sealed so that
// their author can keep one of their copies.
func (s *Server) receiptRuns(c *session, due, earlier event.Spans) []source {
	var own event.Spans
	var copies []source
	for stretch := range due.Intersect(s.backlog).OfTerm(s.term).ByPage() {
		if s.largePositions().Overlaps(stretch) {
			continue // the server decides whether there is room for a large body
		}
		if stretch.Len() > liveWrites && stretch.Len() <= wire.MaxBatch && c.holder.keeps() && !s.cfg.NoCustody {
			own = own.Extend(stretch)
			copies = append(copies, s.sealedForAuthor(stretch))
		}
	}
	return append(s.witnesses(sources{}, due.Minus(own).Union(earlier)), copies...)
}

func (s *Server) sealedForAuthor(span event.Span) source {
	read, _ := s.ledger.Reader(span)
	signer := s.signer()
	return source{runs: sync.OnceValues(func() ([]run.Run, error) {
		entries, err := read()
		if err != nil || len(entries) != span.Len() {
			return nil, cmp.Or(err, ledger.ErrStale)
		}
		return []run.Run{signer.SealForAuthor(entries, codec.Best)}, nil
	})}
}

// keepersSuffice reports whether keepers' copies are naming new entries soon enough by themselves. An author's word
// that it has the index can then wait for its next message, which saves a turn on the air for each write.
func (s *Server) keepersSuffice() bool {
	return !s.wasWorking && len(s.thick) > 0 && s.unnamed.Len() <= manyUnnamed/2
}

// mayCarry reports whether a receipt for some writes may go now, with the index of so many earlier entries.
// A long index goes only when keepers have stopped naming, and one at a time: many at once would delay the keepers,
// and so grow longer still.
func (s *Server) mayCarry(c *session, writes, earlier int, crowded bool) bool {
	switch {
	case earlier <= manyUnnamed:
	case crowded:
		return false
	case writes <= liveWrites && earlier <= mostWithLive && !c.holder.Slow():
		if s.carriedUntil > s.now.Mono {
			return false
		}
		s.carriedUntil = max(s.carriedUntil, s.now.Mono-receiptPatience) + time.Duration(earlier)*time.Second/carriedPerSecond
	case earlier <= mostWithLive && s.now.Mono-c.owedSince > receiptOverdue && s.now.Mono-s.carried > receiptPatience:
		s.carried = s.now.Mono
	case s.now.Mono-max(c.owedSince, s.carried, s.namedAt) < receiptPatience+8*s.air.Latency():
		return false
	default:
		s.carried = s.now.Mono
	}
	return true
}
