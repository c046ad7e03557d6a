package server

import (
	"slices"
	"time"

	"lifeboat/internal/core/custody"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/core/history"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// New entries go to keepers in batches, which share a seal. In a rebuild the batches are twice as long.
	copyEvery = 200 * time.Millisecond
	// A count of copies visits every phone, so there is this long between counts for each hundred of them.
	countPause = 500 * time.Microsecond
	// Every phone has some of the backlog, and few have any one live write. So the backlog is counted apart, and less often.
	backlogCountPause = 10 * countPause
	// A keeper may have no room for a page of more bytes than this, so it is sent smaller runs.
	largePage = 2 << 20
)

// copying gets each new entry on to enough phones.
type copying struct {
	unsafe      event.Spans // writes that somebody is waiting to hear are safe
	unmirrored  event.Spans
	backlog     event.Spans // writes that came in bulk; their copies give way to everything that is more urgent
	copiers     shortlist   // of unsafe
	liveCopiers shortlist   // of those of it that are not in the backlog
	counted     time.Duration
	countDue    bool
	copied      time.Duration

	backlogSpread   time.Duration
	backlogCounted  time.Duration
	backlogCountDue bool
}

// countCopies tells authors which of their writes are safe.
func (s *Server) countCopies() {
	hundreds := len(s.clients.All) / 100
	s.backlogCountDue = s.backlogCountDue || s.countDue
	all := s.backlogCountDue && s.now.Mono-s.backlogCounted >= time.Duration(hundreds)*backlogCountPause
	if !all && (!s.countDue || s.now.Mono-s.counted < time.Duration(hundreds)*countPause) {
		return
	}
	s.countDue = false
	s.counted = s.now.Mono
	list, unsafe := &s.copiers, s.unsafe
	if all {
		s.backlogCountDue = false
		s.backlogCounted = s.now.Mono
	} else {
		list = &s.liveCopiers
		unsafe = unsafe.Minus(s.backlog)
	}
	var indexes, wholes []event.Spans
	for _, h := range s.amongIndexHolders() {
		indexes = append(indexes, namedOn(h, s.unnamed))
	}
	for _, h := range s.copiersOf(list, unsafe) {
		wholes = append(wholes, s.clients.Kept(h, unsafe))
	}
	named := custody.LayersOf(indexes, max(1, min(event.SafeCopies, s.roster.Phones())))
	kept := custody.LayersOf(wholes, event.SafeCopies)
	if len(named.Top()) > 0 {
		s.unnamed, s.namedAt = s.unnamed.Minus(named.Top()), s.now.Mono
	}
	safe := s.ledger.Held(kept.Top()).Union(s.safeInShares(unsafe))
	if len(safe) == 0 {
		return
	}
	s.unsafe, s.backlog = s.unsafe.Minus(safe), s.backlog.Minus(safe)
	for _, h := range s.clients.All {
		if c := h.Session; c != nil && len(state(c).pending) > 0 {
			if own := state(c).pending.Intersect(safe); len(own) > 0 {
				state(c).pending = state(c).pending.Minus(own)
				s.noteSafe(c, own)
			}
		}
	}
}

func (s *Server) spreadCopies() {
	made, every := delivery.Sources{}, copyEvery
	if s.planner.Busy() {
		every *= 2
	}
	if s.now.Mono-s.copied < every || len(s.unsafe)+len(s.unmirrored) == 0 {
		return
	}
	working := s.working()
	if s.copied = s.now.Mono; working {
		s.unmirrored = s.unmirrored.Minus(s.backlog) // mirrors get it when they sync
	}
	for _, c := range s.clients.Seated() {
		if c.Client.Mirror != nil && c.Fenced && !c.Stalled {
			s.sendCopies(made, c, delivery.Express, s.unmirrored, 0)
		}
	}
	if s.unmirrored = nil; s.cfg.NoCustody {
		return
	}
	s.spread(s.ledger.Held(s.withoutLarge(s.unsafe).Minus(s.backlog)), s.copies(func(c *session, lacked event.Spans) event.Spans {
		return s.sendCopies(made, c, delivery.Express, lacked, c.Client.Space.Free)
	}))
	if !s.backlogComing() || s.coreToSpare() {
		s.spreadBacklog(made)
	}
}

// copies is the cargo of whole entries.
func (s *Server) copies(send func(c *session, lacked event.Spans) event.Spans) cargo {
	return cargo{among: s.amongCopiers, has: s.clients.Kept, coming: func(c *session) event.Spans { return state(c).promised }, send: send}
}

// sendCopies sends whole entries, as a stored page where that is not much more than what is wanted.
// A phone is sent only about so many bytes of them, and a mirror all. It returns what it sent.
func (s *Server) sendCopies(made delivery.Sources, c *session, lane delivery.Lane, set event.Spans, room int64) event.Spans {
	like := wire.Runs{Keep: c.Client.Mirror == nil}
	var from []delivery.Source
	largest := int64(largePage)
	if like.Keep {
		var bytes int64
		set, bytes = s.fitting(c.Client, set, room)
		largest = min(largest, c.Client.Space.Free)
		c.Client.Space.Free -= bytes
		from = s.indexRuns(made, s.unnamedBefore(c, set).Minus(state(c).named))
		state(c).promised = state(c).promised.Union(set).Intersect(s.unsafe)
	}
	limit := func(page event.Span) event.Spans {
		return s.ledger.HeldIn(page).Minus(s.backlog.Within(page).Union(s.runStore.Apart().Within(page)).Minus(set))
	}
	for _, page := range set.Pages() {
		part := set.Within(page)
		for _, it := range s.runStore.InPage(page) {
			if history.IsPage(it) && int64(it.Size) <= largest && 2*part.Within(it.Span).Len() > it.Span.Len() {
				s.lanes.Add(c, lane, delivery.Runs(like, append(slices.Clip(from), s.sealer.Stored(it))...))
				from, part = nil, part.Minus(it.Carries())
			}
		}
		for _, span := range delivery.Pieces(part, limit) {
			from = append(from, s.sealer.Sealed(made, span, run.Whole))
		}
		if len(from) > 0 {
			s.lanes.Add(c, lane, delivery.Runs(like, from...))
			from = nil
		}
	}
	return set
}
