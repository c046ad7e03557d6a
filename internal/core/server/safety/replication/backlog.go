package replication

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

const (
	// LiveWrites is the most from one phone that staff can be waiting on. More are a backlog.
	LiveWrites = 16
	// While so many writes wait for copies, more of them in bulk would hold up the live ones.
	manyUnsafe = 2048
	// A backlog in many pieces takes long to count, so it sits out a round of copies for each so many.
	spansPerRound = 500
	// A keeper with no room for a whole page is sent it in blocks of so many entries, which other such keepers share.
	blockEntries = 4096
)

// NoteBacklog puts off the copies of one phone's writes, if they are many and the channel has other work.
// It asks whether the server is rebuilding only if that would settle it.
func (r *Replicator) NoteBacklog(writes event.Spans, rebuilding func() bool) {
	if writes.Len() > LiveWrites && (r.unsafe.Len() > manyUnsafe || rebuilding()) {
		r.Defer(writes)
	}
}

// Defer has the copies of some writes give way to everything that is more urgent.
func (r *Replicator) Defer(writes event.Spans) {
	r.backlog = r.backlog.Union(writes.Minus(r.history.Bare(writes))) // a blob's copies give way in any case
}

// WantsPage reports whether keepers are waiting for a page to be made, because most of it has yet to be copied.
func (r *Replicator) WantsPage(page event.Span) bool {
	return mostOf(page, r.forKeepers(r.unsafe.Within(page)))
}

func mostOf(page event.Span, set event.Spans) bool { return 2*set.Within(page).Len() > page.Len() }

// spreadBacklog gives each keeper one page of it at a time. A large backlog fits no one phone, and would keep the
// keepers of live writes busy for minutes.
func (r *Replicator) spreadBacklog(made delivery.Sources, round Round) {
	if r.now()-r.backlogSpread < time.Duration(len(r.backlog)/spansPerRound)*CopyEvery {
		return
	}
	r.backlogSpread = r.now()
	want := r.history.Ledger.Held(round.withoutLarge(r.forKeepers(r.unsafe)).Intersect(r.backlog))
	filling := r.history.Filling()
	if round.BacklogComing {
		want = want.Minus(event.Spans{filling}) // the rest of the backlog may make a page of it
	}
	for _, page := range round.Compacting {
		// Other terms' pages are made only after the rebuild, which is too long to wait.
		if page != filling && (page.Term == r.history.Term() || !round.WasRebuilding) && mostOf(page, want) {
			want = want.Minus(r.history.Loose(page)) // it is about to be a page, which need not be sent again
		}
	}
	roomy := map[event.Span]bool{}
	pages := r.copies(func(c *clients.Session, lacked event.Spans) event.Spans {
		page := lacked[0].First().Page()
		if r.othersTakeWhole(c, page, roomy) {
			return nil
		}
		if roomy[page] {
			delete(roomy, page) // this keeper is one of those with room, and is about to have less
		}
		part := page
		if it, stored := r.storedPage(page); stored && !hasRoomFor(c.Client, it) {
			part = blockOf(lacked[0].First())
		}
		return r.sendCopies(made, c, delivery.Bulk, lacked.Within(part), c.Client.Space.Free, round.PhonesFull)
	})
	pages.busy = func(c *clients.Session) bool { return !r.lanes.Idle(c, delivery.Bulk) }
	r.spread(want, pages)
}

// storedPage is a page as it is stored, unless that is too large to be sent as it is.
func (r *Replicator) storedPage(page event.Span) (_ runstore.Item, stored bool) {
	items := r.history.Runs.InPage(page)
	if i := slices.IndexFunc(items, history.IsPage); i >= 0 && items[i].Size <= largePage {
		return items[i], true
	}
	return runstore.Item{}, false
}

func hasRoomFor(h *clients.Client, it runstore.Item) bool {
	return h.Space.Free-h.Space.Owed >= int64(it.Size)+clients.LeastRun
}

// blockOf is the block of its page that a position is in.
func blockOf(at event.Position) event.Span {
	block := at.Page()
	block.From += (at.Seq - block.From) / blockEntries * blockEntries
	block.To = min(block.To, block.From+blockEntries-1)
	return block
}

// othersTakeWhole reports whether a keeper lacks the room for a page as it is stored, and plenty of fast ones have it.
// Part of a page would have to be compressed afresh, for that keeper alone.
//
// It notes in roomy whether plenty have room for each page. At a nearly full site a round tries every phone, and each try
// would otherwise visit every other.
func (r *Replicator) othersTakeWhole(c *clients.Session, page event.Span, roomy map[event.Span]bool) bool {
	const plenty = 4 * event.SafeCopies
	it, stored := r.storedPage(page)
	if !stored || hasRoomFor(c.Client, it) {
		return false
	}
	if answer, known := roomy[page]; known {
		return answer
	}
	others := 0
	for other := range r.Keepers {
		if hasRoomFor(other.Client, it) && !other.Client.Slow() && !other.Released.Overlaps(page) {
			others++
		}
		if others == plenty {
			break
		}
	}
	roomy[page] = others == plenty
	return roomy[page]
}
