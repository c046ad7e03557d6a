package replication

import (
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/model/event"
)

const (
	// A slow phone takes a late keeper's place only after this long.
	slowKeeperAfter = 1500 * time.Millisecond
	// Once a keeper has been late for this long, a phone of any ward will do. Every other ward may have lost its
	// access point, and trying each of their phones in turn would keep staff waiting.
	otherWardPatience = 700 * time.Millisecond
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
	busy   func(c *clients.Session) bool // whether one must finish something else first; nil if none need
}

// spread sends positions to keepers until enough have them, or have them on the way, in enough wards.
func (r *Replicator) spread(want event.Spans, what cargo) {
	if len(want) == 0 {
		return
	}
	placed, overdue := r.placementOfCargo(want, what)
	short := placed.short(want)
	var awaited event.Spans // a busy phone of another ward can take these soon
	for c, part := range placed.offers(short, r.keepersFor(short, len(overdue.Intersect(short)) > 0)) {
		if c.Client.Slow() && r.fastKeeperSoon(placed.short(short), what) {
			return
		}
		lacked := part.Minus(what.has(c.Client, part)).Minus(what.coming(c)).Minus(c.Released)
		crowded := placed.crowded(c.Client, lacked)
		lacked = lacked.Minus(crowded.Intersect(awaited))
		switch {
		case len(lacked) == 0:
		case what.busy == nil || !what.busy(c):
			placed.add(c.Client, what.send(c, lacked))
			r.involve(c.Client)
		case !c.Client.Slow() && r.now()-c.Awaited < slowKeeperAfter:
			awaited = awaited.Union(lacked.Minus(crowded))
		}
	}
}

// placementOfCargo is where some positions have been sent, and those of them that a keeper is late with.
func (r *Replicator) placementOfCargo(want event.Spans, what cargo) (placed *Placement, overdue event.Spans) {
	var holdings []holding
	var longOverdue event.Spans
	for _, h := range what.among() {
		held := holding{phone: h, sure: what.has(h, want)}
		if c := h.Session; c != nil && h.Keeps() {
			coming := want.Intersect(what.coming(c))
			if len(coming) > 0 && r.late(c) {
				held.late = coming
				overdue = overdue.Union(coming)
				if r.waited(c) > r.patience()+otherWardPatience {
					longOverdue = longOverdue.Union(coming)
				}
			} else {
				held.sure = held.sure.Union(coming)
			}
		}
		holdings = append(holdings, held)
	}
	placed = r.placementOf(holdings)
	placed.anywhere = longOverdue
	return placed, overdue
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
