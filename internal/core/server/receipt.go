package server

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/core/delivery"
	"lifeboat/internal/core/ledger"
	"lifeboat/internal/core/transfer"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	receiptPatience = 300 * time.Millisecond
	// Keepers that are full can name so slowly that they never seem to have stopped. A short index waits no longer than this.
	receiptOverdue = 5 * time.Second
	// Staff are waiting for a live write's receipt, so it does not wait for keepers, and takes the index itself.
	mostWithLive     = 2048   // entries
	carriedPerSecond = 50_000 // entries, over all live receipts
	// None goes with it while this many deliveries of that lane are being paced. More would only hold up the keepers' own.
	mostPaced = 2 * event.SafeCopies
	// A receipt that must wait is looked at again after this long for each one that waits, so that thousands of
	// them take a bounded share of the server's thread.
	retryPause = 20 * time.Microsecond
)

func (s *Server) sendReceipts() {
	pause := time.Duration(len(s.debtors)) * retryPause
	crowded := s.transfers.Downloads(transfer.Prompt) > mostPaced
	s.debtors.Serve(func(c *session) bool {
		if s.now.Mono < state(c).owedRetry {
			return false
		}
		state(c).owedRetry = s.now.Mono + pause
		due := s.ledger.Held(state(c).owed)
		if len(due) == 0 {
			return len(state(c).owed) == 0
		}
		earlier := s.unnamedBefore(c, due).Minus(state(c).named)
		if !s.mayCarry(c, due.Len(), earlier.Len(), crowded) {
			return false
		}
		s.lanes.Add(c, delivery.Prompt, s.receipt(c, due, earlier))
		state(c).fresh = state(c).fresh.Minus(due)
		s.flushSafe(c)
		state(c).named = state(c).named.Union(due.Union(earlier)).Intersect(s.unnamed)
		s.involve(c.Client)
		state(c).owed, state(c).pending = state(c).owed.Minus(due), state(c).pending.Union(due)
		s.unsafe, s.countDue = s.unsafe.Union(due), s.countDue || len(due.Minus(s.unsafe)) > 0
		return len(state(c).owed) == 0
	})
}

// receipt has the index of some writes and of some earlier entries. A backlog's long stretches go as outlines.
func (s *Server) receipt(c *session, due, earlier event.Spans) delivery.Message {
	own := s.outlined(c, due)
	like := wire.Runs{Receipt: due, AckLater: c.Client.Slow() || s.keepersSuffice()}
	indexes := delivery.Runs(like, s.indexRuns(delivery.Sources{}, due.Minus(event.SpansOf(slices.Clone(own)...)).Union(earlier))...)
	if len(own) == 0 {
		return indexes
	}
	var outlines []func() (run.Outline, error)
	for _, stretch := range own {
		outlines = append(outlines, s.outline(stretch))
	}
	return delivery.Message{Build: func() (wire.Message, error) {
		built, err := indexes.Build()
		if err != nil {
			return nil, err
		}
		m := built.(*wire.Runs)
		for _, build := range outlines {
			outline, err := build()
			if err != nil {
				return nil, err
			}
			m.Outlines = append(m.Outlines, outline)
		}
		return m, nil
	}}
}

// outlined is the stretches of some writes that their author can make into runs, and keep as one of their copies.
// They were stamped from this session's own batches, so its outbox has exactly their bytes.
func (s *Server) outlined(c *session, due event.Spans) (own []event.Span) {
	if !c.Client.Keeps() || s.cfg.NoCustody {
		return nil
	}
	for stretch := range due.Intersect(state(c).fresh).Intersect(s.backlog).ByPage() {
		// The server decides whether there is room for a large body.
		if stretch.Len() > liveWrites && stretch.Len() <= wire.MaxBatch && !s.largePositions().Overlaps(stretch) {
			own = append(own, stretch)
		}
	}
	return own
}

// outline returns a function that may run on any goroutine.
func (s *Server) outline(stretch event.Span) func() (run.Outline, error) {
	read, _ := s.ledger.Reader(stretch)
	signer := s.sealer.Signer()
	return func() (run.Outline, error) {
		entries, err := read()
		if err != nil || len(entries) != stretch.Len() {
			return run.Outline{}, cmp.Or(err, ledger.ErrStale)
		}
		return signer.Outline(entries), nil
	}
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
	case writes <= liveWrites && earlier <= mostWithLive && !c.Client.Slow():
		if s.carriedUntil > s.now.Mono {
			return false
		}
		s.carriedUntil = max(s.carriedUntil, s.now.Mono-receiptPatience) + time.Duration(earlier)*time.Second/carriedPerSecond
	case earlier <= mostWithLive && s.now.Mono-state(c).owedSince > receiptOverdue && s.now.Mono-s.carried > receiptPatience:
		s.carried = s.now.Mono
	case s.now.Mono-max(state(c).owedSince, s.carried, s.namedAt) < receiptPatience+8*s.transfers.Air().Latency():
		return false
	default:
		s.carried = s.now.Mono
	}
	return true
}
