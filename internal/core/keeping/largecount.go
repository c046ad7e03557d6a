package keeping

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/custody"
	"lifeboat/internal/core/replication"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// A shortBody is a large body that is short of copies.
type shortBody struct {
	custody.Large
	item runstore.Item
}

// shortOfCopies lists the large bodies with too few copies: the thinnest repairs first, and then the new ones.
func (l *Large) shortOfCopies(coded event.Spans) []shortBody {
	h := l.accounts.history
	album := l.accounts.album()
	copies := l.countCopies(album)
	l.given = l.given.Union(coded)
	awaited := l.replicator.Unsafe().Union(l.accounts.Leaving())
	var repairs, fresh []shortBody
	for i, it := range l.items {
		// A new write is safe only once its shares are thick, so until then it needs its copies. So does what a leaver holds.
		if copies[i] >= event.SafeCopies || album.IsSound(i) && !awaited.Covers(it.Span) {
			continue
		}
		if !h.Opened(it.Span.Term) || !h.Ledger.Holds(it.Span.First()) {
			continue
		}
		body := custody.Large{Span: it.Span, Size: int64(it.Size), Copies: copies[i]}
		body.Repair = (copies[i] > 0 || l.given.Covers(it.Span)) && !l.gathering.Covers(it.Span)
		if body.Repair {
			repairs = append(repairs, shortBody{body, it})
		} else {
			fresh = append(fresh, shortBody{body, it})
		}
	}
	slices.SortStableFunc(repairs, func(a, b shortBody) int { return a.Copies - b.Copies })
	return append(repairs, fresh...)
}

// countCopies counts each body's copies, with those that are on their way. It brings each phone's bytes up to date too.
func (l *Large) countCopies(album *custody.Album) []int {
	a := l.accounts
	copies := make([]int, len(l.items))
	var given []event.Span
	sharers := 0
	for _, h := range a.clients.All {
		phone := a.phones.Of(h)
		relied := a.ReliedOn(h)
		if relied && !phone.keepsAll {
			sharers++
		}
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
		held.bytes = held.plainBytes
		for _, holding := range held.shares {
			for i := range album.Within(holding.Spans) {
				held.bytes += album.ShareBytes(i, holding.Count)
			}
		}
		given = append(given, kept.Minus(l.given)...)
		l.busy = l.busy || len(held.coming) > 0
	}
	l.given = l.given.Union(event.SpansOf(given...))
	l.due = album.Due(a.Site(), sharers)
	return copies
}

// mayYetConfirm reports whether the bodies that were last sent to a phone are still worth waiting for.
func (l *Large) mayYetConfirm(c *clients.Session, held *largeHeld) bool {
	if c == nil || c != held.over || l.replicator.Resting(c) {
		return false
	}
	return !l.replicator.BulkOverdue(c)
}

// noteCrowded finds the new bodies that would not fit, even if every counted phone were in reach.
func (l *Large) noteCrowded(short []shortBody, takers []custody.Taker) {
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
		if !hopeless && custody.Fits(body.Large, takers) {
			custody.Place(body.Large, takers)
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
	planned int64 // the bytes that pages will come to in the planned mission
	site    custody.Site
}

func (l *Large) budgetFor(pages custody.Pages) budget {
	b := budget{site: l.accounts.Site()}
	if len(pages) > 0 {
		age := time.UnixMilli(l.accounts.clock.Present()).Sub(time.Unix(pages[0].Time, 0))
		b.planned = custody.Planned(pages.Bytes(pages.Spans()), age)
	}
	return b
}

// partOf is how much of some room is for large bodies.
func (b budget) partOf(room int64) int64 { return custody.LargeRoom(room, b.planned, b.site) }

// knownRoom is a phone's room or, until it has synced with this server, as much as it is sure to have.
func (l *Large) knownRoom(h *clients.Client) int64 {
	return cmp.Or(h.Space.Room, h.Space.Free+l.accounts.phones.Of(h).large.bytes)
}

// takers is every phone that is relied on, connected or not.
func (l *Large) takers(b budget) (takers []custody.Taker) {
	for _, h := range l.accounts.clients.All {
		if l.accounts.ReliedOn(h) {
			takers = append(takers, l.taker(h, b))
		}
	}
	return takers
}

func (l *Large) taker(h *clients.Client, b budget) custody.Taker {
	a := l.accounts
	phone := a.phones.Of(h)
	room := l.knownRoom(h)
	used := phone.large.bytes
	if !phone.keepsAll { // a newcomer's room is for its shares of the old bodies, before any new one
		used = max(used, phone.large.plainBytes+l.due)
	}
	t := custody.Taker{
		Has:  a.clients.Kept(h, h.Duty).Union(phone.large.coming),
		Left: b.partOf(room) - used,
		Free: h.Space.Free - h.Space.Owed - clients.LeastRun,
		Slow: h.Slow(),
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
	Left         []int64 // the bytes that each phone which is relied on could still take
}

// Use is that, for a history of some pages.
func (l *Large) Use(pages custody.Pages) LargeUse {
	if len(l.Positions()) == 0 || l.accounts.clients.NoCustody {
		return LargeUse{}
	}
	use := LargeUse{Items: l.items, Given: l.given, CrowdedOut: l.crowdedOut, CrowdedBytes: l.crowdedBytes}
	for _, t := range l.takers(l.budgetFor(pages)) {
		use.Left = append(use.Left, max(0, min(t.Left, t.Free)))
	}
	return use
}
