package replication

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/model/event"
)

// A keeper is judged by the oldest batch that it has not confirmed. Nothing else that it sends or is sent makes it less
// late, so a phone that is frozen, or falling behind on a weak signal, cannot keep its place.

const (
	// A keeper has this long to confirm a batch, on top of what the channel and the other keepers are taking.
	keeperPatience = 300 * time.Millisecond
	// A confirmation that takes longer than this says more about its keeper than about the site.
	slowestUsualConfirmation = time.Second
	// A phone that speaks this long after a batch left, and has not confirmed it, is not going to.
	forgiveAfter = 10 * time.Second
)

// A batch is some entries that a keeper was sent together, and has not confirmed.
// The prompt lane carries their indexes, and the other lanes carry copies.
type batch struct {
	entries event.Spans
	lane    delivery.Lane
	ticket  delivery.Ticket // of its last message
	queued  time.Duration   // when it was put in the lane
	left    time.Duration   // when it was last seen waiting there, which is about when it left the server
	wasSlow bool            // the keeper was chosen though its link was known to be slow
}

// confirmations are how long the latest batches of live writes took to be confirmed, by any keeper.
type confirmations struct {
	latest [15]time.Duration
	next   int
	median time.Duration
}

func (c *confirmations) add(took time.Duration) {
	c.latest[c.next] = min(took, slowestUsualConfirmation)
	c.next = (c.next + 1) % len(c.latest)
	sorted := c.latest
	slices.Sort(sorted[:])
	c.median = sorted[len(sorted)/2]
}

// patience is how long a keeper may take to confirm a batch. It grows when every keeper is slow, as on slow disks or
// a full channel, where sending to more of them would only add to the load.
func (r *Replicator) patience() time.Duration {
	return keeperPatience + 4*r.transfers.Air().Latency() + r.confirmations.median
}

// expect starts the wait for a keeper to confirm entries that have just been put in one of its lanes.
func (r *Replicator) expect(c *clients.Session, lane delivery.Lane, entries event.Spans) {
	if len(entries) == 0 {
		return
	}
	sent := batch{entries: entries, lane: lane, ticket: r.lanes.LastTicket(c, lane), queued: r.now(), left: r.now(), wasSlow: c.Client.Slow()}
	r.keepers.Of(c).batches = append(r.unconfirmed(c), sent)
}

// confirmCopies ends the wait for some copies that a keeper has stored.
func (r *Replicator) confirmCopies(c *clients.Session, kept event.Spans) {
	batches := r.keepers.Of(c).batches
	for i := range batches {
		b := &batches[i]
		if len(b.entries) == 0 {
			continue
		}
		// Slow keepers confirm many batches at once. If others have long made those safe, that says nothing of the site.
		overtaken := r.now()-b.left > slowestUsualConfirmation && len(b.entries.Intersect(r.unsafe)) == 0
		b.entries = b.entries.Minus(kept)
		if len(b.entries) == 0 && b.lane == delivery.Express && !overtaken {
			r.confirmations.add(r.now() - b.left)
			r.peak.quickest = min(r.peak.quickest, r.confirmations.median)
		}
	}
}

// unconfirmed brings a keeper's batches up to date, and returns them, the oldest first.
func (r *Replicator) unconfirmed(c *clients.Session) []batch {
	k := r.keepers.Of(c)
	k.batches = slices.DeleteFunc(k.batches, func(b batch) bool { return r.settled(c, b) })
	for i, b := range k.batches {
		// Time in the server's queue is not held against a keeper, unless its own link has turned out to be the cause.
		provedSlow := c.Client.Slow() && !b.wasSlow
		if !provedSlow && !r.lanes.Delivered(c, b.lane, b.ticket) {
			k.batches[i].left = r.now()
		}
	}
	return k.batches
}

// settled reports whether a batch is no longer awaited. Copies are awaited even after other keepers have made them
// safe, or a frozen phone would be chosen again at once. Indexes are not, since a phone may put off confirming those.
func (r *Replicator) settled(c *clients.Session, b batch) bool {
	if b.lane == delivery.Prompt {
		return len(b.entries.Intersect(r.naming.unnamed).Minus(c.Client.Holdings.Index)) == 0
	}
	return len(b.entries) == 0 || c.LastHeard-b.left > forgiveAfter && len(b.entries.Intersect(r.unsafe)) == 0
}

// waited is how long ago the oldest batch that a keeper has not confirmed left the server, or zero.
func (r *Replicator) waited(c *clients.Session) (longest time.Duration) {
	for _, b := range r.unconfirmed(c) {
		longest = max(longest, r.now()-b.left)
	}
	return longest
}

// late reports whether what is on its way to a keeper can no longer be counted on, so that another must be sent it too.
func (r *Replicator) late(c *clients.Session) bool { return c.Stalled || r.waited(c) > r.patience() }

// behind reports whether a keeper is to be sent nothing new: it is late, or new writes would queue behind a long download
// or the runs that it is making.
func (r *Replicator) behind(c *clients.Session) bool {
	return r.late(c) || r.unanswered(c).of.Len() >= LeastWithheld || slices.ContainsFunc(r.keepers.Of(c).batches, func(b batch) bool {
		return b.lane == delivery.Express && r.now()-b.queued > r.patience()
	})
}

// Overdue reports whether the repairs or large bodies that a keeper has been sent in a lane can no longer be counted on:
// it has gone quiet in the middle of them, or has had them for a long time and not confirmed them.
func (r *Replicator) Overdue(c *clients.Session, lane delivery.Lane) bool {
	return c.Stalled || r.lanes.IdleFor(c, lane) > recopyPatience
}
