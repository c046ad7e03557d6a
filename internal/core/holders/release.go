package holders

import (
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const releaseEvery = time.Second

// A Release is leave for one holder to drop some writes.
type Release struct {
	To  *clients.Session
	IDs stretch.Ranges
	// Times lets the holder see whether it has other writes under those ids, as it may from a clone.
	Times []wire.SumOfTimes
}

// Releases lists those that are due. The function gives the positions, among some, that still need the phones which have them.
// If reviewKeepsLeavers says so, a retiring holder is released from no more than any other.
func (b *Books) Releases(unsafe func(event.Spans) event.Spans, reviewKeepsLeavers func() bool) (due []Release) {
	if len(b.holders)+len(b.placed.lots) == 0 || b.now()-b.releasedAt < releaseEvery {
		return nil
	}
	b.releasedAt = b.now()
	b.index()
	b.placed.prune(b.history, b.carried)
	b.placed.find(b.history, b.carried)
	positions := b.placed.lots.Positions()
	safe := b.placed.lots.Among(positions.Minus(unsafe(positions))).IDs()
	for _, h := range b.holders {
		if c := h.session; c.Closed || !c.Fenced && !h.client.Member.Revoked {
			continue
		}
		if ids := b.releasable(h, safe, h.client.Member.Retiring && !reviewKeepsLeavers()); len(ids.Minus(h.released)) > 0 {
			h.released = ids
			due = append(due, Release{To: h.session, IDs: ids, Times: b.timesOf(ids.Intersect(safe).Minus(h.rivalsSeen))})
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

// timesOf leaves out a range whose writes the server cannot read.
func (b *Books) timesOf(ids stretch.Ranges) (sums []wire.SumOfTimes) {
	for _, r := range ids {
		if sum, known := b.sumOfTimes(r); known {
			sums = append(sums, wire.SumOfTimes{IDs: r, Sum: sum})
		}
	}
	return sums
}

func (b *Books) sumOfTimes(ids stretch.Range) (total int64, known bool) {
	var lots stretch.Lots
	for id, at := range b.history.HeldOf(ids) {
		lots = lots.With(id, at)
	}
	for _, lot := range lots {
		sum, err := b.history.Ledger.SumOfTimes(lot.Span())
		if err != nil {
			return 0, false
		}
		total += sum
	}
	return total, lots.IDs().Covers(ids)
}
