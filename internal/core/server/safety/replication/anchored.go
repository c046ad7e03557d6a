package replication

import (
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// An entry is *anchored* once its author has stored its receipt, or it is safe. Until then, other phones' indexes are all that
// ties its position to its write. If they were dropped and the server died, the author would send the write again, it would get
// a second position, and the first would be a gap for ever. So a full phone drops only an index that it has been told is anchored.

// mostAnchoredSpans bounds what a sync says of that. To say less is always safe.
const mostAnchoredSpans = 256

// anchor notes that some entries no longer depend on other phones' indexes.
func (r *Replicator) anchor(set event.Spans) {
	if earlier := set.Minus(r.stampedHere); len(earlier) > 0 {
		r.anchoredEarlier = r.anchoredEarlier.Union(earlier)
	}
	if len(r.adrift.Intersect(set)) > 0 {
		r.adrift = r.adrift.Minus(set)
	}
}

// anchoredFromStart is the open term's entries before the first that is not anchored. It is short enough to go with any receipt.
func (r *Replicator) anchoredFromStart() event.Spans {
	term := r.history.Term()
	stamped := r.history.Extent.OfTerm(term)
	for _, span := range r.adrift {
		if span.Term == term {
			return stamped.Minus(event.Spans{{Term: term, From: span.From, To: event.MaxSeq}})
		}
	}
	return stamped
}

// NewlyAnchored is the anchored positions that no sync of this session has told of yet. The caller must send them.
// What was stamped before this server started is anchored only if its author has declared it, or it is safe or written off.
func (r *Replicator) NewlyAnchored(c *clients.Session, unsafe func(event.Spans) event.Spans) event.Spans {
	k := r.keepers.Of(c)
	doubted := r.history.Extent.Minus(r.stampedHere).Minus(r.anchoredEarlier).Minus(r.history.Roster.WrittenOff())
	if len(doubted) > 0 {
		r.anchor(doubted.Minus(unsafe(doubted)))
	}
	untold := r.history.Extent.Minus(r.adrift).Minus(doubted.Minus(r.anchoredEarlier)).Minus(k.toldAnchored)
	untold = untold[:min(len(untold), mostAnchoredSpans)]
	k.toldAnchored = k.toldAnchored.Union(untold)
	return untold
}

// Acknowledged anchors those of a session's own writes whose receipts it has now stored.
func (t *Receipts) Acknowledged(c *clients.Session, ack *wire.Ack) {
	pending := t.authors.Of(c).pending
	for _, held := range ack.Runs {
		t.replicator.anchor(pending.Intersect(held.Span))
	}
}
