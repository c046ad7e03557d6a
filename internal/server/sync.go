package server

import (
	"slices"
	"sync"
	"time"

	"lifeboat/internal/custody"
	"lifeboat/internal/event"
	"lifeboat/internal/stock"
	"lifeboat/internal/wire"
)

const (
	// A phone that has been silent for longer than a shift off is not relied on when others are released.
	absenceLimit = 16 * time.Hour
	// Plans are made only a little ahead of sending, so that they are fresh.
	maxSyncing   = 48
	bindPatience = 20 * time.Second
)

// syncing is the periodic copies.
type syncing struct {
	phonesWaiting  queue
	mirrorsWaiting queue
	bound          time.Duration // when a sync last had no page to wait for
	sections       sources       // of the page that is being filled
	tailCopied     int64         // when a phone last got that page, in Unix milliseconds
}

func (s *Server) wantSync(c *session, appetite *wire.Appetite) {
	h := c.holder
	if appetite.Room > h.room+h.room/4 {
		h.noRoomFor = nil
	}
	c.appetite = appetite
	h.room = appetite.Room
	if h.Wired {
		s.mirrorsWaiting.add(c)
	} else {
		s.phonesWaiting.add(c)
	}
}

// planSyncs answers those that want a copy of what is new. Phones wait for a rebuild to end.
func (s *Server) planSyncs() {
	if len(s.phonesWaiting)+len(s.mirrorsWaiting) == 0 {
		s.bound = s.now.Mono
		return
	}
	// Pages that are about to be made are worth a short wait, being smaller than their entries sent any other way.
	working := s.working()
	if working || len(s.inPress)+len(s.unbound) == 0 {
		s.bound = s.now.Mono
	} else if s.now.Mono-s.bound < min(bindPatience, s.cfg.SyncPeriod) {
		return
	}
	catalogue := sync.OnceValues(s.catalogue)
	plan := func(c *session) bool {
		if c.appetite != nil {
			pages, loose := catalogue()
			s.planSync(c, pages, loose)
			c.appetite = nil
		}
		return true
	}
	s.mirrorsWaiting.serve(plan)
	free := maxSyncing
	for _, c := range s.queued[routine] {
		if !c.stalled {
			free--
		}
	}
	if !working && free > 0 {
		s.phonesWaiting.serve(func(c *session) bool {
			if c.appetite != nil {
				free--
			}
			return free >= 0 && plan(c)
		})
	}
}

// catalogue is what can be copied: whole pages, and the stretches that are not in one yet.
func (s *Server) catalogue() (pages []stock.Item, loose event.Spans) {
	filling, _ := s.ledger.Filling()
	for _, page := range s.stock.Pages() {
		if page == filling {
			loose = append(loose, s.ledger.HeldIn(page)...)
			continue
		}
		for _, it := range s.stock.InPage(page) {
			if isPage(it) && (len(pages) == 0 || !pages[len(pages)-1].Span.Covers(it.Span)) {
				pages = append(pages, it)
			}
		}
		if slices.Contains(s.unbound, page) || slices.Contains(s.inPress, page) {
			loose = append(loose, s.loose(page)...)
		}
	}
	return pages, event.SpansOf(loose...)
}

func (s *Server) planSync(c *session, pages []stock.Item, loose event.Spans) {
	h := c.holder
	if h.keeps() && !s.cfg.NoCustody {
		s.planCustody(c, pages)
	}
	wanted := s.wantedPages(c, pages)
	shown, asOf := loose.Minus(h.Holdings.Whole).Minus(c.hadTail).Minus(h.noRoomFor), s.present()
	if paged, ok := s.tailCanWait(h, wanted, pages); ok {
		shown, asOf = nil, min(asOf, paged)
	} else if h.mirror == nil {
		s.tailCopied, c.hadTail = s.wall(), loose
	}
	made := sources{}
	tail := s.tailSources(made, shown, loose)
	for _, it := range wanted {
		shown = shown.Union(event.Spans{it.Span})
	}
	for _, src := range s.witnesses(made, s.unnamedBefore(c, shown)) {
		s.deliver(c, routine, runsParcel(wire.Runs{}, src))
	}
	for _, it := range append(wanted, s.partialPages(h)...) {
		s.deliver(c, routine, runsParcel(wire.Runs{}, s.stored(it)))
	}
	for some := range slices.Chunk(tail, sectionsInPart) {
		s.deliver(c, routine, runsParcel(wire.Runs{}, some...))
	}
	s.deliver(c, routine, ready(&wire.Synced{AsOf: asOf, Standing: string(s.stateNow())}))
}

// planCustody stops counting a released copy before the phone is told.
func (s *Server) planCustody(c *session, pages []stock.Item) {
	h := c.holder
	others := func(yield func(custody.Keeper) bool) {
		for _, other := range s.holders {
			if other != h && s.reliedOn(other) && !yield(other.keeper()) {
				return
			}
		}
	}
	keep, release := custody.Plan(pages, h.keeper(), c.appetite.Room, others)
	if len(keep)+len(release) > 0 {
		h.duty, c.released = h.duty.Minus(release).Union(keep), c.released.Union(release)
		h.unconfirmed = h.unconfirmed.Union(keep)
		custody.Each(pages, release, func(i int) { h.free += int64(pages[i].Size) })
		s.send(c, &wire.Plan{Keep: keep, Release: release})
	}
}

func (h *holder) keeper() custody.Keeper {
	return custody.Keeper{Ward: h.Ward, Duty: h.duty, Whole: h.Holdings.Whole.Minus(h.unconfirmed)}
}

// wantedPages is the pages of its duty that a phone lacks and would not decline, and the newest ones that it has room for and has not
// had before, oldest first.
func (s *Server) wantedPages(c *session, pages []stock.Item) (wanted []stock.Item) {
	h, room := c.holder, c.appetite.Room
	custody.Each(pages, h.duty, func(i int) { room -= int64(pages[i].Size) })
	for _, it := range slices.Backward(pages) {
		want := !h.Holdings.Paged.Covers(it.Span)
		if h.duty.Covers(it.Span) || h.mirror != nil {
			lacked := it.Span.Len() - h.Holdings.Whole.Within(it.Span).Len()
			want = (want || lacked > 0) && (h.mirror != nil || lacked == 0 || shareOf(it, lacked) <= h.free)
		} else if room -= int64(it.Size); room < 0 || c.appetite.MaxAge > 0 && it.Time < s.wall()/1000-c.appetite.MaxAge {
			continue
		}
		if want {
			wanted = append(wanted, it)
		}
	}
	slices.Reverse(wanted)
	return wanted
}

// partialPages is, for a mirror, the indexes and slices that it has not been sent on this connection.
func (s *Server) partialPages(h *holder) (items []stock.Item) {
	if h.mirror == nil || s.working() {
		return nil
	}
	for _, page := range s.stock.Pages() {
		if p := s.ledger.Page(page); slices.Equal(p.Known, p.Held) && len(p.Held) <= fewSpans {
			continue
		}
		for _, it := range s.stock.InPage(page) {
			if !isPage(it) && !h.given[it.Key] && !h.Holdings.Whole.Covers(it.Span) {
				h.given[it.Key], items = true, append(items, it)
			}
		}
	}
	return items
}
