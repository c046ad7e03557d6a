package syncs

import (
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/model/event"
)

// A Record is what one of a phone's syncs was to bring it up to. A page that is full of holes counts as one gap, or
// the record of each phone would take 40 MB while six weeks have only their essentials.
type Record struct {
	Covered event.Spans
	AsOf    int64 // the time that the phone was told it is up to, in Unix milliseconds

	term    event.Term  // any later one is this server's own, unless Overtaken has been called
	held    event.Spans // all that the server had at the time
	gaps    event.Spans // what the server lacked, or could not read, at the time
	earlier int         // how many entries of other terms the server had at the time
	full    bool        // it left out no plain copies, and the phone keeps every chart of them
}

func newRecord(h *history.History, full bool) *Record {
	held := h.Ledger.Held(h.Extent.Minus(h.Scattered(history.FewSpans)))
	return &Record{Covered: held, term: h.Term(), held: held, gaps: h.Extent.Minus(held), earlier: h.HeldEarlier(), full: full}
}

// LastSync is the last of a phone's syncs whose end it has reported.
func (s *Syncer) LastSync(h *clients.Client) Record { return s.phones.Of(h).synced }

// Ending notes the time that a sync's last message states.
func (s *Syncer) Ending(c *clients.Session, asOf int64) {
	if syncing := s.sessions.Of(c).syncing; syncing != nil {
		syncing.AsOf = asOf
	}
}

// Ended takes a client's report that a sync has ended. Its holdings must have been brought up to date first.
func (s *Syncer) Ended(c *clients.Session) {
	p := s.phones.Of(c.Client)
	asked := s.sessions.Of(c)
	if len(asked.hadTail) > 0 && !s.NoCustody {
		p.noRoomFor = asked.hadTail.Minus(c.Client.Holdings.Whole)
	}
	if asked.syncing != nil {
		p.synced = *asked.syncing
		asked.syncing = nil
	}
}

// Overtaken notes that another server has had the phones. Each may have synced with it, and it may have had more.
func (s *Syncer) Overtaken(h *clients.Client) { s.phones.Of(h).synced.full = false }

// Complete reports whether a phone with some whole entries has had everything up to the sync. It has not if the sync was
// lean or has been overtaken, or if gaps that the server had then have since been filled. It is told History.HeldEarlier.
func (r Record) Complete(h *history.History, whole event.Spans, heldEarlier int) bool {
	if !r.full {
		return false
	}
	// The ledger only gains, so the same number of entries are the same entries.
	if r.term == h.Term() && heldEarlier == r.earlier && len(r.gaps.OfTerm(r.term)) == 0 {
		return true
	}
	// The server may not even have known that those of earlier terms were missing.
	missed := r.gaps
	for _, span := range h.Extent.Minus(r.held) {
		if span.Term < r.term {
			missed = missed.Union(event.Spans{span})
		}
	}
	return len(missed) == 0 || h.Ledger.CountHeld(missed.Minus(whole)) == 0
}
