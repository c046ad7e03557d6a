package replication

import (
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// CopyEvery is how often new entries go to keepers, in batches that share a seal. In a short rebuild it is half as often.
	CopyEvery = 200 * time.Millisecond
	// A keeper may have no room for a page of more bytes than this, so it is sent smaller runs.
	largePage = 2 << 20
)

// A Round is what one round of copies needs to know of the rest of the server.
type Round struct {
	Rebuilding    bool // something within reach has still to be fetched or taken in
	WasRebuilding bool // that was so at the end of the last batch of inputs
	BacklogComing bool // more outboxes are on their way
	CoreToSpare   bool // the host could compress a backlog's copies without slowing the rebuild
	PhonesFull    bool // what room is left is kept for repairs

	Large      event.Spans        // the large bodies, whose copies are made by another part
	Recent     func() event.Spans // gives the pages of the last few minutes, which syncs may not have spread
	Thick      event.Spans        // the entries that are safe as shares
	Compacting []event.Span       // the pages that are about to be made
}

func (round Round) withoutLarge(set event.Spans) event.Spans {
	if len(round.Large) == 0 {
		return set
	}
	return set.Minus(round.Large)
}

// CopiesDue reports whether it is time for SpreadCopies. It is told whether history is being fetched.
func (r *Replicator) CopiesDue(fetching bool) bool {
	every := CopyEvery
	// A batch must carry the index of those that are unconfirmed, so rounds that overlapped would feed on a jam.
	switch {
	case r.peak.longRebuild:
		every = max(rebuildCopyEvery, min(r.confirmations.median, 2*CopyEvery))
	case fetching:
		every *= 2
	case r.peak.on(r.now()):
		every = max(peakCopyEvery, r.confirmations.median)
	}
	return r.now()-r.copied >= every && len(r.unsafe)+len(r.unmirrored) > 0
}

// SpreadCopies sends new entries to every mirror, and unsafe ones to keepers: the live writes, and then the backlog.
func (r *Replicator) SpreadCopies(round Round) {
	r.copied = r.now()
	made := delivery.Sources{}
	r.copyToMirrors(made, round.Rebuilding)
	if r.clients.NoCustody {
		return
	}
	live := r.history.Ledger.Held(round.withoutLarge(r.forKeepers(r.unsafe)).Minus(r.backlog))
	r.spread(live, r.copies(func(c *clients.Session, lacked event.Spans) event.Spans {
		return r.sendCopies(made, c, delivery.Express, lacked, c.Client.Space.Free, round.PhonesFull)
	}))
	if !round.BacklogComing || round.CoreToSpare {
		r.spreadBacklog(made, round)
	}
}

// copies is the cargo of whole entries.
func (r *Replicator) copies(send func(c *clients.Session, lacked event.Spans) event.Spans) cargo {
	return cargo{
		among:  r.amongCopiers,
		has:    r.clients.Kept,
		coming: func(c *clients.Session) event.Spans { return r.keepers.Of(c).promised },
		send:   send,
	}
}

// sendCopies sends whole entries, as a stored page where that is not much more than what is wanted.
// A phone is sent only about so many bytes of them, and a mirror all. It returns what it sent.
func (r *Replicator) sendCopies(made delivery.Sources, c *clients.Session, lane delivery.Lane, set event.Spans, room int64, phonesFull bool) event.Spans {
	like := wire.Runs{Keep: c.Client.Mirror == nil, Anchored: r.anchoredFromStart()}
	var owed event.Spans
	largest := int64(largePage)
	if like.Keep {
		var bytes int64
		// A blob goes only as it is stored. Sent from here it would be bare, and the keeper could never confirm it.
		set, bytes = r.nextCopies(c.Client, r.history.Ledger.WithoutBlobs(set), room, phonesFull)
		largest = min(largest, c.Client.Space.Free)
		c.Client.Space.Free -= bytes
		owed = r.indexOwed(c, set)
		k := r.keepers.Of(c)
		k.promised = k.promised.Union(set).Intersect(r.unsafe)
	}
	// A run may bridge the gaps in the set, but not over a backlog or a large body that is not wanted.
	limit := func(page event.Span) event.Spans {
		return r.history.Ledger.HeldIn(page).Minus(r.backlog.Within(page).Union(r.history.Runs.Apart().Within(page)).Minus(set)).Union(set.Within(page))
	}
	sealed := func(part event.Spans) (from []delivery.Source) {
		for _, span := range delivery.Pieces(part, limit) {
			from = append(from, r.sealer.Sealed(made, span, run.Whole))
		}
		return from
	}
	// Each message has only the index that its own entries need. A later index would pass over entries still to be sent.
	send := func(shown event.Spans, from []delivery.Source) {
		earlier := owed.Intersect(shown.FromStart())
		owed = owed.Minus(earlier)
		r.lanes.Add(c, lane, delivery.Runs(like, append(r.IndexRuns(made, earlier), from...)...))
	}
	for _, page := range set.Pages() {
		part := set.Within(page)
		for _, it := range r.history.Runs.InPage(page) {
			if history.IsPage(it) && int64(it.Size) <= largest && 2*part.Within(it.Span).Len() > it.Span.Len() {
				// A page may be stored in parts. What comes before this one must not arrive after it.
				earlier := part.Intersect(event.Spans{it.Span}.FromStart()).Minus(event.Spans{it.Span})
				send(event.Spans{it.Span}, append(sealed(earlier), r.sealer.Stored(it)))
				part = part.Minus(earlier).Minus(it.Carries())
			}
		}
		if from := sealed(part); len(from) > 0 {
			send(part, from)
		}
	}
	if like.Keep {
		r.expect(c, lane, set.Intersect(r.unsafe))
	}
	return set
}
