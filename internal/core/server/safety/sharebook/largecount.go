package sharebook

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// A shortBody is a large body that is short of copies.
type shortBody struct {
	shareplan.Large
	item runstore.Item
}

// shortOfCopies lists the large bodies with too few copies: the thinnest repairs first, and then the new ones.
// It also lists those that would have too few without the copies that their phones have no room for.
func (l *Large) shortOfCopies(coded event.Spans, album *shareplan.Album) (short, misplaced []shortBody) {
	h := l.accounts.history
	copies, excess := l.countCopies(album)
	l.given = l.given.Union(coded)
	awaited := l.replicator.Unsafe().Union(l.accounts.Leaving())
	var repairs, fresh []shortBody
	for i, it := range l.items {
		// A new write is safe only once its shares are thick, so until then it needs its copies. So does what a leaver holds.
		if copies[i]-excess[i] >= event.SafeCopies || album.IsSound(i) && !awaited.Covers(it.Span) {
			continue
		}
		if !h.Opened(it.Span.Term) || !h.Ledger.Holds(it.Span.First()) {
			continue
		}
		body := shareplan.Large{Span: it.Span, Size: int64(it.Size), Copies: copies[i]}
		if copies[i] >= event.SafeCopies {
			body.Copies -= excess[i]
			misplaced = append(misplaced, shortBody{body, it})
			continue
		}
		body.Repair = (copies[i] > 0 || l.given.Covers(it.Span)) && !l.gathering.Covers(it.Span)
		if body.Repair {
			repairs = append(repairs, shortBody{body, it})
		} else {
			fresh = append(fresh, shortBody{body, it})
		}
	}
	slices.SortStableFunc(repairs, func(a, b shortBody) int { return a.Copies - b.Copies })
	return append(repairs, fresh...), misplaced
}

// countCopies counts each body's copies, with those that are on their way, and how many of them are in excess of their
// phones' room. It brings each phone's bytes up to date too.
func (l *Large) countCopies(album *shareplan.Album) (copies, excess []int) {
	a := l.accounts
	copies, excess = make([]int, len(l.items)), make([]int, len(l.items))
	var given []event.Span
	site := a.Site()
	sharers, _ := a.clients.Answered(a.takesShares)
	for _, h := range a.clients.All {
		phone := a.phones.Of(h)
		relied := a.ReliedOn(h)
		held := &phone.large
		kept := a.clients.Kept(h, h.Duty).Intersect(l.positions)
		if len(held.coming) > 0 && h.Session != held.over {
			held.cutOff = held.coming
		}
		if !l.mayYetConfirm(h.Session, held) {
			held.coming = nil
		}
		held.coming = held.coming.Minus(kept)
		comingCounts := len(held.coming) == 0 || !h.Session.Stalled
		held.plainBytes = 0
		for i := range album.Within(kept.Union(held.coming)) {
			held.plainBytes += int64(l.items[i].Size)
			if relied && (comingCounts || kept.Covers(l.items[i].Span)) {
				copies[i]++
			}
		}
		held.bytes = held.plainBytes + album.FirmBytes(held.shares, site, sharers)
		held.excess = nil
		if relied && h.Space.Room != 0 {
			held.excess = album.FirstBytes(kept, held.bytes-l.budget.mostOf(h.Space.Room))
		}
		for i := range album.Within(held.excess) {
			excess[i]++
		}
		if h.Member.Retiring { // its copies count no longer, but they show that these may be saved
			kept = h.Duty.Intersect(h.Holdings.Whole).Intersect(l.positions)
		}
		given = append(given, kept.Minus(l.given)...)
		l.busy = l.busy || len(held.coming) > 0
	}
	l.given = l.given.Union(event.SpansOf(given...))
	l.due = album.Due(site, sharers)
	return copies, excess
}

// mayYetConfirm reports whether the bodies that were last sent to a phone are still worth waiting for.
func (l *Large) mayYetConfirm(c *clients.Session, held *largeHeld) bool {
	if c == nil || c != held.over || l.replicator.Resting(c) {
		return false
	}
	return !l.replicator.Overdue(c, delivery.Blobs)
}

// noteCrowded finds the new bodies that would not fit, even if every counted phone were in reach.
func (l *Large) noteCrowded(short []shortBody, takers []shareplan.Taker) {
	l.crowdedOut = nil
	l.crowdedBytes = 0
	if len(takers) < event.SafeCopies {
		return // it is phones that are lacking, not room
	}
	smallest := int64(math.MaxInt64) // of those with no copy that have not fitted
	for _, body := range short {
		if body.Repair {
			continue
		}
		hopeless := body.Copies == 0 && body.Size >= smallest
		if !hopeless && shareplan.Fits(body.Large, takers) {
			shareplan.Place(body.Large, takers)
			continue
		}
		if body.Copies == 0 {
			smallest = min(smallest, body.Size)
		}
		l.crowdedOut = l.crowdedOut.Extend(body.Span)
		l.crowdedBytes += body.Size
	}
}

// A budget is what decides how much of a phone's room is for large bodies.
type budget struct {
	pages shareplan.Growth
	site  shareplan.Site
}

func (l *Large) budgetFor(pages shareplan.Pages) budget {
	b := budget{site: l.accounts.Site()}
	if len(pages) > 0 {
		age := time.UnixMilli(l.accounts.clock.Present()).Sub(time.Unix(pages[0].Time, 0))
		b.pages = shareplan.Growth{Bytes: pages.Bytes(pages.Spans()), Elapsed: age}
	}
	return b
}

// partOf is how much of some room is for large bodies.
func (b budget) partOf(room int64) int64 { return shareplan.LargeRoom(room, b.pages, b.site) }

// mostOf is how much of it they may fill for now, before they are in the way of any record.
func (b budget) mostOf(room int64) int64 {
	return max(b.partOf(room), shareplan.LargeLoan(room, b.pages, b.site))
}

// knownRoom is a phone's room or, until it has synced with this server, as much as it is sure to have.
func (l *Large) knownRoom(h *clients.Client) int64 {
	return cmp.Or(h.Space.Room, h.Space.Free+l.accounts.phones.Of(h).large.bytes)
}

// takers is every phone that is relied on, connected or not.
func (l *Large) takers(b budget) (takers []shareplan.Taker) {
	for _, h := range l.accounts.clients.All {
		if l.accounts.ReliedOn(h) {
			takers = append(takers, l.taker(h, b))
		}
	}
	return takers
}

func (l *Large) taker(h *clients.Client, b budget) shareplan.Taker {
	a := l.accounts
	phone := a.phones.Of(h)
	room := l.knownRoom(h)
	used := phone.large.bytes
	if !phone.keepsAll { // a newcomer's room is for its shares of the old bodies, before any new one
		used = max(used, phone.large.plainBytes+l.due)
	}
	t := shareplan.Taker{
		Has:  a.clients.Kept(h, h.Duty).Union(phone.large.coming),
		Left: b.partOf(room) - used,
		Free: h.Space.Free - h.Space.Owed - clients.LeastRun,
		Slow: h.Slow(),
		Ward: words.WardKey(h.Member.Ward),
	}
	if h.Session != nil {
		t.Has = t.Has.Union(h.Session.Released)
		t.CutOff = phone.large.cutOff
		t.Begun = h.Session.Peer.Resumable(a.clock.Now.Mono)
	}
	if b.site.Unheard > 0 { // what seems to need repair may be on the phones that have yet to come
		t.Free = min(t.Free, t.Left+room/replication.ReserveShare)
	}
	if a.phonesFull {
		t.Left = min(t.Left, 0)
	}
	return t
}

// LargeUse is how the phones' room for large bodies is used. It is zero while there are none, or no custody.
type LargeUse struct {
	Items        []runstore.Item
	Given        event.Spans // those that a phone has been seen to keep
	CrowdedOut   event.Spans
	CrowdedBytes int64
	Elsewhere    event.Spans // those of the crowded out that a mirror keeps
	Left         []int64     // the bytes that each phone which is relied on could still take
	// PartOf is how much of any phone's room is for large bodies.
	PartOf func(room int64) int64
}

// Use is that, for a history of some pages.
func (l *Large) Use(pages shareplan.Pages) LargeUse {
	if len(l.Positions()) == 0 || l.accounts.clients.NoCustody {
		return LargeUse{}
	}
	use := LargeUse{Items: l.items, Given: l.given, CrowdedOut: l.crowdedOut, CrowdedBytes: l.crowdedBytes, Elsewhere: l.Elsewhere()}
	b := l.budgetFor(pages)
	use.PartOf = b.partOf
	for _, t := range l.takers(b) {
		use.Left = append(use.Left, max(0, min(t.Left, t.Free)))
	}
	return use
}
