package server

import (
	"time"

	"lifeboat/internal/core/custody"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/model/event"
)

const (
	// A keeper that has not answered for this long is not relied on, and another gets a copy too.
	keeperPatience = 300 * time.Millisecond
	// A slow phone takes its place only after this long.
	slowKeeperAfter = 1500 * time.Millisecond
	// The same phones are keepers for a while. Their reports stay short, and each new one must first be sent every
	// index that is outstanding.
	keeperShift = 10 * time.Second
	// A phone that had no room for a copy is left alone for longer each time, so that offers do not fill the channel.
	minRest = 5 * time.Second
	maxRest = time.Minute
)

// A cargo is something that keepers are sent: indexes, or whole entries.
type cargo struct {
	among  func() []*holder
	has    func(h *holder, of event.Spans) event.Spans
	coming func(c *session) event.Spans
	send   func(c *session, lacked event.Spans) (sent event.Spans)
}

// spread sends positions to keepers until enough have them, or have them on the way.
func (s *Server) spread(want event.Spans, what cargo) {
	if len(want) == 0 {
		return
	}
	var sets []event.Spans
	for _, h := range what.among() {
		set := what.has(h, want)
		if c := h.Session; c != nil && h.Keeps() {
			if coming := want.Intersect(what.coming(c)); len(coming) > 0 && !s.late(c) {
				set = set.Union(coming)
			}
		}
		sets = append(sets, set)
	}
	copies := custody.LayersOf(sets, event.SafeCopies)
	short := want.Minus(copies.Top())
	for c := range s.keepers {
		if len(short) == 0 || c.Client.Slow() && s.fastKeeperSoon(short, what) {
			return
		}
		if lacked := short.Minus(what.has(c.Client, short)).Minus(what.coming(c)).Minus(c.Released); len(lacked) > 0 {
			copies.Add(what.send(c, lacked))
			s.involve(c.Client)
			short = want.Minus(copies.Top())
		}
	}
}

// fastKeeperSoon reports whether a fast phone that lacks some of a set is busy or late just now. It is then quicker
// to wait for it than to have a slow phone hold the channel.
func (s *Server) fastKeeperSoon(set event.Spans, what cargo) bool {
	for c := range s.clients.Online {
		h := c.Client
		if !h.Measured || h.Slow() || !h.Keeps() || s.now.Mono < state(c).fullUntil || s.now.Mono-c.Awaited > slowKeeperAfter {
			continue
		}
		if (s.late(c) || !s.lanes.Idle(c, delivery.Bulk)) && len(set.Minus(what.has(h, set)).Minus(what.coming(c))) > 0 {
			return true
		}
	}
	return false
}

// late reports whether a session has been sent something and is slow to answer.
func (s *Server) late(c *session) bool {
	if c.Stalled || !s.lanes.Idle(c, delivery.Prompt) || !s.lanes.Idle(c, delivery.Express) || s.now.Mono-c.Awaited <= keeperPatience+4*s.transfers.Air().Latency() {
		return c.Stalled
	}
	copies := state(c).promised.Intersect(s.unsafe)
	if !s.lanes.Idle(c, delivery.Bulk) {
		copies = copies.Minus(s.backlog) // they may not have been sent yet
	}
	return len(copies) > 0 || len(state(c).named.Intersect(s.unnamed).Minus(c.Client.Holdings.Index)) > 0
}

// keepers yields the phones that can take a copy: first those known to be fast, then the untried, then the slow.
func (s *Server) keepers(yield func(*session) bool) {
	first := int(s.now.Mono/keeperShift) * event.SafeCopies
	for _, wanted := range []func(*holder) bool{
		func(h *holder) bool { return h.Measured && !h.Slow() },
		func(h *holder) bool { return !h.Measured },
		(*holder).Slow,
	} {
		for i := range s.clients.All {
			h := s.clients.All[(first+i)%len(s.clients.All)]
			if c := h.Session; c != nil && c.Fenced && s.now.Mono >= state(c).fullUntil && h.Keeps() && wanted(h) && !s.late(c) && !yield(c) {
				return
			}
		}
	}
}
