package reclaim

import (
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

const (
	releaseEvery = time.Second
	// A release, its proof and the holder's next list each name every range. So a holder with more than a few is released
	// less often, by this much for each, up to spreadReleaseEvery.
	shortList       = 32
	releasePerRange = 50 * time.Millisecond
	// Spread copies are on every phone, and each release brings a proof and a new list. So they go in batches, this far apart,
	// and for so many holders at a time.
	spreadReleaseEvery   = 10 * time.Second
	spreadReleasesAtOnce = 16
)

// A Release is leave for one holder to drop some writes.
type Release struct {
	To *clients.Session
	// IDs is for its first copies, and Spread for its spread ones.
	IDs, Spread stretch.Ranges
	// Unproved is those of them under which the holder may have other writes, as it may from a clone.
	Unproved stretch.Ranges
}

// Safety is what releases go by.
type Safety struct {
	// Unsafe gives the positions, among some, that still need the phones which have them.
	Unsafe func(event.Spans) event.Spans
	// Unspread gives those, among some safe ones, that would stand a raid less well if a phone dropped its spread copies.
	Unspread func(*clients.Client, event.Spans) event.Spans
	// If ReviewKeepsLeavers says so, a retiring holder is released from no more than any other.
	ReviewKeepsLeavers func() bool
}

// Releases lists those that are due.
func (b *Books) Releases(safety Safety) (due []Release) {
	if len(b.holders)+len(b.placed.lots) == 0 || b.now()-b.releasedAt < releaseEvery {
		return nil
	}
	b.releasedAt = b.now()
	b.index()
	b.placed.prune(b.history, b.carried)
	b.placed.find(b.history, b.carried)
	positions := b.placed.lots.Positions()
	positions = positions.Minus(safety.Unsafe(positions))
	safe := b.placed.lots.Among(positions).IDs()
	batches := 0
	for _, h := range b.holders {
		if c := h.session; c.Closed || !c.Fenced && !h.client.Member.Revoked || b.now() < h.dueAt {
			continue
		}
		ids := b.releasable(h, safe, h.client.Member.Retiring && !safety.ReviewKeepsLeavers())
		r := Release{To: h.session, IDs: ids.Intersect(h.first), Spread: ids.Intersect(h.list.Spread)}
		news := len(r.IDs.Minus(h.released)) > 0
		if !news && (len(r.Spread.Minus(h.spreadGone)) == 0 || b.now() < h.spreadDueAt || batches >= spreadReleasesAtOnce) {
			continue
		}
		if len(r.Spread) > 0 {
			r.Spread = r.Spread.Minus(b.placed.lots.Among(safety.Unspread(h.client, positions)).IDs())
			h.spreadDueAt = b.now() + spreadReleaseEvery
			batches++
		}
		if news || len(r.Spread.Minus(h.spreadGone)) > 0 {
			h.released, h.spreadGone = r.IDs, r.Spread
			r.Unproved = r.IDs.Union(r.Spread).Intersect(safe).Minus(h.rivalsSeen)
			due = append(due, r)
			h.dueAt = b.now() + min(time.Duration(len(h.list.IDs)-shortList)*releasePerRange, spreadReleaseEvery)
		}
	}
	return due
}

// releasable leaves with a holder the writes that wait for review, such as the second of two rivals. Only this server has
// those, and its replacement will want them again. A leaver need not keep one that has been rejected.
func (b *Books) releasable(h *holder, safe stretch.Ranges, leaving bool) stretch.Ranges {
	if leaving {
		var rejected stretch.Ranges
		for id := range h.list.IDs.Intersect(b.forReview.Minus(b.placed.ids)).All() {
			if b.history.Roster.Rejected(id) {
				rejected.Add(id)
			}
		}
		return h.list.IDs.Intersect(safe.Union(rejected)).Minus(h.list.Rivals.Minus(h.rivalsSeen))
	}
	return h.list.IDs.Intersect(safe).Minus(h.list.Rivals.Minus(h.rivalsSeen)).Minus(h.differing)
}
