package server

import (
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/model/event"
)

// A Rehearsal makes a blank server fetch history as in a rebuild, beside the real one. It never opens a term, so it
// fences no phone, stamps nothing and releases nothing.
type Rehearsal struct {
	Of event.Spans // it fetches no other positions
	// Yields reports whether the real server needs the air just now.
	Yields func() bool

	saved event.Spans
}

// NewRehearsal is of some saved positions. It takes in the holes of a page that is full of them, as a real rebuild does,
// or each stretch would be planned apart.
func NewRehearsal(saved event.Spans, yields func() bool) *Rehearsal {
	r := &Rehearsal{Of: saved, Yields: yields, saved: saved}
	for _, page := range saved.Pages() {
		if part := saved.Within(page); len(part) > history.FewSpans {
			r.Of = r.Of.Union(event.Spans{part.Hull()})
		}
	}
	return r
}

// Saved is the positions that the phones should be able to bring back: all that are here, but for new writes that
// are still being copied. Those would come from their authors' outboxes, which a rehearsal leaves alone.
func (s *Server) Saved() (saved event.Spans, notYet int) {
	held := s.ledger.Held(s.history.Extent)
	saved = held.Minus(s.writes.replicator.NeverSafe()).Minus(s.upkeep.large.NeverKept())
	return saved, held.Len() - saved.Len()
}

// Connected gives the names of the phones that are answering, by their connections.
func (s *Server) Connected() map[Conn]string {
	names := map[Conn]string{}
	for c := range s.clients.Online {
		names[c.Conn] = c.Client.Member.Label
	}
	return names
}

// Transferring reports whether any long message is crossing the air, or any history is to be fetched.
func (s *Server) Transferring() bool {
	return s.wasWorking || s.air.transfers.OnAir()
}

// Rehearsed is how far a rehearsal's server has got.
type Rehearsed struct {
	Held             event.Spans // of the saved positions
	Working          bool        // more is within its reach
	WaitingForPhones int
}

// Rehearsed is for a server with a Rehearsal.
func (s *Server) Rehearsed() Rehearsed {
	s.survey()
	return Rehearsed{
		Held:             s.ledger.Held(s.cfg.Rehearsal.saved),
		Working:          s.rebuild.fetcher.Busy(),
		WaitingForPhones: s.rebuild.planner.Shortfall(),
	}
}
