package server

import (
	"slices"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/core/history"
	"lifeboat/internal/model/event"
)

const (
	// More writes than this from one phone are not what staff are waiting on.
	liveWrites = 16
	// The last writes of a backlog are live ones if they were made since the server started, and this lately.
	liveFor = 15 * time.Second
	// While so many writes wait for copies, more of them in bulk would hold up the live ones.
	manyUnsafe = 2048
	// A backlog in many pieces takes long to count, so it sits out a round of copies for each so many.
	spansPerRound = 500
)

// noteBacklog puts off the copies of one phone's writes, if they are many and the channel has other work.
func (s *Server) noteBacklog(writes event.Spans) {
	if writes.Len() > liveWrites && (s.unsafe.Len() > manyUnsafe || s.working()) {
		s.backlog = s.backlog.Union(writes)
	}
}

// isLive reports whether one of a batch's writes was made just now, and only had to wait behind the backlog.
// A wrong clock costs nothing but the order of copies.
func (s *Server) isLive(events []event.Event, i int) bool {
	age := time.Duration(s.clock.Present()-events[i].Time) * time.Millisecond
	return len(events)-i <= liveWrites && age >= -listenFor && age <= min(liveFor, s.now.Mono-s.listening+listenFor)
}

// spreadBacklog gives each keeper one page of it at a time. A large backlog fits no one phone, and would keep the
// keepers of live writes busy for minutes.
func (s *Server) spreadBacklog(made delivery.Sources) {
	if s.now.Mono-s.backlogSpread < time.Duration(len(s.backlog)/spansPerRound)*copyEvery {
		return
	}
	s.backlogSpread = s.now.Mono
	want := s.ledger.Held(s.withoutLarge(s.unsafe).Intersect(s.backlog))
	filling, _ := s.ledger.Filling()
	if s.backlogComing() {
		want = want.Minus(event.Spans{filling}) // the rest of the backlog may make a page of it
	}
	for _, page := range s.compactor.Pending() {
		// Other terms' pages are made only after the rebuild, which is too long to wait.
		if page != filling && (page.Term == s.term || !s.wasWorking) && want.Overlaps(page) {
			want = want.Minus(s.history.Loose(page)) // it is about to be a page, which need not be sent again
		}
	}
	s.spread(want, s.copies(func(c *session, lacked event.Spans) event.Spans {
		page := lacked[0].First().Page()
		if !s.lanes.Idle(c, delivery.Bulk) || s.othersTakeWhole(c, page) {
			return nil
		}
		return s.sendCopies(made, c, delivery.Bulk, lacked.Within(page), c.Client.Space.Free)
	}))
}

// othersTakeWhole reports whether a keeper lacks the room for a page as it is stored, and plenty of fast ones have it.
// Part of a page would have to be compressed afresh, for that keeper alone.
func (s *Server) othersTakeWhole(c *session, page event.Span) bool {
	const plenty = 4 * event.SafeCopies
	items := s.runStore.InPage(page)
	i := slices.IndexFunc(items, history.IsPage)
	if i < 0 || items[i].Size > largePage {
		return false
	}
	hasRoom := func(h *holder) bool { return h.Space.Free-h.Space.Owed >= int64(items[i].Size)+clients.LeastRun }
	if hasRoom(c.Client) {
		return false
	}
	others := 0
	for other := range s.keepers {
		if hasRoom(other.Client) && !other.Client.Slow() && !other.Released.Overlaps(page) {
			others++
		}
		if others == plenty {
			return true
		}
	}
	return false
}
