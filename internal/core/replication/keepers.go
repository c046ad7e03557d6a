package replication

import (
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/custody"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/model/event"
)

const (
	// A slow phone takes a late keeper's place only after this long.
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
	among  func() []*clients.Client                            // the clients that may have some
	has    func(h *clients.Client, of event.Spans) event.Spans // what one has confirmed
	coming func(c *clients.Session) event.Spans                // what is on its way to one
	send   func(c *clients.Session, lacked event.Spans) (sent event.Spans)
}

// spread sends positions to keepers until enough have them, or have them on the way.
func (r *Replicator) spread(want event.Spans, what cargo) {
	if len(want) == 0 {
		return
	}
	var sets []event.Spans
	var overdue event.Spans
	for _, h := range what.among() {
		set := what.has(h, want)
		if c := h.Session; c != nil && h.Keeps() {
			coming := want.Intersect(what.coming(c))
			if len(coming) > 0 && r.late(c) {
				overdue = overdue.Union(coming)
			} else {
				set = set.Union(coming)
			}
		}
		sets = append(sets, set)
	}
	copies := custody.LayersOf(sets, event.SafeCopies)
	short := want.Minus(copies.Top())
	for c := range r.keepersFor(short, len(overdue.Intersect(short)) > 0) {
		if len(short) == 0 || c.Client.Slow() && r.fastKeeperSoon(short, what) {
			return
		}
		if lacked := short.Minus(what.has(c.Client, short)).Minus(what.coming(c)).Minus(c.Released); len(lacked) > 0 {
			copies.Add(what.send(c, lacked))
			r.involve(c.Client)
			short = want.Minus(copies.Top())
		}
	}
}

// fastKeeperSoon reports whether a fast phone that lacks some of a set is busy or late just now. It is then quicker
// to wait for it than to have a slow phone hold the channel.
func (r *Replicator) fastKeeperSoon(set event.Spans, what cargo) bool {
	for c := range r.clients.Online {
		h := c.Client
		if !h.Measured || h.Slow() || !h.Keeps() || r.Resting(c) || max(r.now()-c.Awaited, r.waited(c)) > slowKeeperAfter {
			continue
		}
		if (r.behind(c) || !r.lanes.Idle(c, delivery.Bulk)) && len(set.Minus(what.has(h, set)).Minus(what.coming(c))) > 0 {
			return true
		}
	}
	return false
}

// Keepers yields the phones that can take a copy: first those known to be fast, then the untried, then the slow.
func (r *Replicator) Keepers(yield func(*clients.Session) bool) {
	first := int(r.now()/keeperShift) * event.SafeCopies
	for _, wanted := range []func(*clients.Client) bool{
		func(h *clients.Client) bool { return h.Measured && !h.Slow() },
		func(h *clients.Client) bool { return !h.Measured },
		(*clients.Client).Slow,
	} {
		for i := range r.clients.All {
			h := r.clients.All[(first+i)%len(r.clients.All)]
			c := h.Session
			if c == nil || !c.Fenced || !h.Keeps() || !wanted(h) || r.Resting(c) || r.behind(c) {
				continue
			}
			if !yield(c) {
				return
			}
		}
	}
}
