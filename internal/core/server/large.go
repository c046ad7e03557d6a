package server

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/custody"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/core/replication"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// largeBodies gets each large body, such as a photo, on to three phones, while they have room for that.
type largeBodies struct {
	items     []runstore.Item // the run store's, when positions was worked out
	positions event.Spans
	// given is those that a phone has been seen to keep. Such a one may have been called safe, so it is always repaired.
	given event.Spans
	// crowdedOut is those that no phone keeps, and that too few have room for.
	crowdedOut   event.Spans
	crowdedBytes int64
	due          int64 // what each phone is to have in shares of them
	spreadAt     time.Duration
	busy         bool // the last round sent some, or had to put some off
}

// largeHeld is one phone's large bodies.
type largeHeld struct {
	bytes      int64 // of its copies, those that it is being sent, and its shares
	plainBytes int64
	coming     event.Spans // sent, and not yet confirmed
	over       *session

	shares, otherShares share.Holdings // as for pages
}

func (s *Server) largePositions() event.Spans {
	l, items := &s.large, s.runStore.Large()
	if len(items) != len(l.items) || len(items) > 0 && &items[0] != &l.items[0] {
		l.items = items
		l.positions = nil
		for _, it := range items {
			l.positions = l.positions.Extend(it.Span)
		}
		l.busy = true
	}
	return l.positions
}

// spreadLarge sends the large bodies that are short of copies, repairs first. It waits for a rebuild to end.
func (s *Server) spreadLarge() {
	l := &s.large
	if len(s.largePositions()) == 0 {
		l.crowdedOut = nil
		return
	}
	pause := replication.CensusEvery * time.Duration(1+len(s.clients.All)/500)
	if l.busy {
		pause = replication.CopyEvery
	}
	if s.now.Mono-l.spreadAt < pause || s.cfg.NoCustody || s.planner.Busy() || s.ledger.Behind() {
		return
	}
	l.spreadAt = s.now.Mono
	l.busy = false
	short := s.shortOfCopies()
	pages, _ := s.catalogue()
	planned, site := s.planned(pages), s.site()
	l.noteCrowded(short, s.takersAmong(s.reliedOn, planned, site))

	sessions := slices.Collect(s.replicator.Keepers)
	sessions = slices.DeleteFunc(sessions, func(c *session) bool { return !s.lanes.Idle(c, delivery.Bulk) || len(notes(c.Client).large.coming) > 0 })
	takers := make([]custody.Taker, len(sessions))
	for i, c := range sessions {
		takers[i] = s.taker(c.Client, planned, site)
	}
	deliveries := make([][]runstore.Item, len(sessions))
	for _, body := range short {
		// A phone that has not been heard may have it, or have the room for it.
		if l.crowdedOut.Covers(body.Span) || !s.replicator.Unsafe().Covers(body.Span) && s.awaitingReports() {
			continue
		}
		for _, i := range custody.Place(body.Large, takers) {
			deliveries[i] = append(deliveries[i], body.item)
			if bytesOf(deliveries[i]) >= replication.RecopyBytes {
				takers[i].Free = 0
			}
		}
	}
	made := delivery.Sources{}
	for i, items := range deliveries {
		s.sendLarge(made, sessions[i], items)
	}
}

// A shortBody is a large body that is short of copies.
type shortBody struct {
	custody.Large
	item runstore.Item
}

// shortOfCopies counts every phone's large bodies, and lists those with too few copies, the thinnest repairs first.
func (s *Server) shortOfCopies() []shortBody {
	l := &s.large
	copies := make([]int, len(l.items))
	album := s.album(s.reliedOn)
	var given []event.Span
	keepers := 0
	for _, h := range s.clients.All {
		if s.reliedOn(h) && !notes(h).keepsAll {
			keepers++
		}
		held := &notes(h).large
		kept := s.clients.Kept(h, h.Duty).Intersect(l.positions)
		if c := h.Session; c == nil || c != held.over || s.replicator.Resting(c) || s.lanes.Idle(c, delivery.Bulk) && s.now.Mono-c.Awaited > replication.RecopyPatience {
			held.coming = nil
		}
		held.coming = held.coming.Minus(kept)
		held.bytes = 0
		counts := s.reliedOn(h) && (len(held.coming) == 0 || !h.Session.Stalled)
		for i := range album.Within(kept.Union(held.coming)) {
			held.bytes += int64(l.items[i].Size)
			if counts || s.reliedOn(h) && kept.Covers(l.items[i].Span) {
				copies[i]++
			}
		}
		held.plainBytes = held.bytes
		for _, holding := range held.shares {
			for i := range album.Within(holding.Spans) {
				held.bytes += album.ShareBytes(i, holding.Count)
			}
		}
		given = append(given, kept.Minus(l.given)...)
		l.busy = l.busy || len(held.coming) > 0
	}
	l.given = l.given.Union(event.SpansOf(given...)).Union(s.fetcher.CodedLarge())

	l.due = album.Due(s.site(), keepers)

	var repairs, others []shortBody
	for i, it := range l.items {
		// A new write is safe only once its shares are thick, so until then it needs its copies.
		if copies[i] >= event.SafeCopies || album.IsSound(i) && !s.replicator.Unsafe().Covers(it.Span) {
			continue
		}
		// No phone could check an entry of a term whose opening is lost.
		if _, opened := s.roster.ServerOf(it.Span.Term); !opened || !s.ledger.Holds(it.Span.First()) {
			continue
		}
		body := custody.Large{Span: it.Span, Size: int64(it.Size), Copies: copies[i], Repair: copies[i] > 0 || l.given.Covers(it.Span)}
		if body.Repair {
			repairs = append(repairs, shortBody{body, it})
		} else {
			others = append(others, shortBody{body, it})
		}
	}
	slices.SortStableFunc(repairs, func(a, b shortBody) int { return a.Copies - b.Copies })
	return append(repairs, others...)
}

// noteCrowded finds the new bodies that would not fit, even if every counted phone were in reach.
func (l *largeBodies) noteCrowded(short []shortBody, takers []custody.Taker) {
	l.crowdedOut = nil
	l.crowdedBytes = 0
	if len(takers) < event.SafeCopies {
		return // it is phones that are lacking, not room
	}
	smallest := int64(-1) // of those that have not fitted
	for _, body := range short {
		if body.Repair {
			continue
		}
		if smallest < 0 || body.Size < smallest {
			if len(custody.Place(body.Large, takers)) > 0 {
				continue
			}
			smallest = body.Size
		}
		l.crowdedOut = l.crowdedOut.Extend(body.Span)
		l.crowdedBytes += body.Size
	}
}

// planned is the bytes that pages will come to in the planned mission.
func (s *Server) planned(pages custody.Pages) int64 {
	if len(pages) == 0 {
		return 0
	}
	return custody.Planned(pages.Bytes(pages.Spans()), time.UnixMilli(s.clock.Present()).Sub(time.Unix(pages[0].Time, 0)))
}

func (s *Server) takersAmong(counts func(*holder) bool, planned int64, site custody.Site) (takers []custody.Taker) {
	for _, h := range s.clients.All {
		if counts(h) {
			takers = append(takers, s.taker(h, planned, site))
		}
	}
	return takers
}

// knownRoom is a phone's room or, until it has synced with this server, as much as it is sure to have.
func knownRoom(h *holder) int64 { return cmp.Or(h.Space.Room, h.Space.Free+notes(h).large.bytes) }

func (s *Server) taker(h *holder, planned int64, site custody.Site) custody.Taker {
	room, used := knownRoom(h), notes(h).large.bytes
	if !notes(h).keepsAll { // a newcomer's room is for its shares of the old bodies, before any new one
		used = max(used, notes(h).large.plainBytes+s.large.due)
	}
	t := custody.Taker{
		Has: s.clients.Kept(h, h.Duty).Union(notes(h).large.coming), Left: custody.LargeRoom(room, planned, site) - used,
		Free: h.Space.Free - h.Space.Owed - clients.LeastRun, Slow: h.Slow(),
	}
	if h.Session != nil {
		t.Has = t.Has.Union(h.Session.Released)
	}
	if site.Unheard > 0 { // what seems to need repair may be on the phones that have yet to come
		t.Free = min(t.Free, t.Left+room/replication.ReserveShare)
	}
	if s.phonesFull {
		t.Left = min(t.Left, 0)
	}
	return t
}

// sendLarge sends large bodies as they are stored, after any index that must be shown before them.
func (s *Server) sendLarge(made delivery.Sources, c *session, items []runstore.Item) {
	if len(items) == 0 {
		return
	}
	var spans []event.Span
	for _, it := range items {
		spans = append(spans, it.Span)
	}
	h, set := c.Client, event.SpansOf(spans...)
	from := s.replicator.IndexRuns(made, s.replicator.UnnamedBefore(c, set))
	for _, it := range items {
		s.lanes.Add(c, delivery.Bulk, delivery.Runs(wire.Runs{Keep: true}, append(from, s.sealer.Stored(it))...))
		from = nil
	}
	h.Space.Free -= bytesOf(items)
	notes(h).large.bytes += bytesOf(items)
	notes(h).large.plainBytes += bytesOf(items)
	notes(h).large.coming = set
	notes(h).large.over = c
	c.Awaited = s.now.Mono
	s.large.busy = true
}

func bytesOf(items []runstore.Item) (bytes int64) {
	for _, it := range items {
		bytes += int64(it.Size)
	}
	return bytes
}
