package server

import (
	"slices"
	"sync"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/custody"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/core/history"
	"lifeboat/internal/core/replication"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// Plans are made only a little ahead of sending, so that they are fresh.
	maxSyncing      = 48
	compactPatience = 20 * time.Second
	// readableFor is how long a phone keeps records readable, unless it has a rule of its own.
	readableFor = 24 * time.Hour
)

// syncing is the periodic copies.
type syncing struct {
	phonesWaiting  clients.Queue
	mirrorsWaiting clients.Queue
	compacted      time.Duration    // when a sync last had no page to wait for
	sections       delivery.Sources // of the page that is being filled
	tailCopied     int64            // when a phone last got that page, in Unix milliseconds
}

func (s *Server) wantSync(c *session, appetite *wire.Appetite) {
	h := c.Client
	if appetite.Room > h.Space.Room+h.Space.Room/4 {
		notes(h).noRoomFor = nil
	}
	state(c).appetite = appetite
	if h.Space.Room == 0 && appetite.ShareBytes == 0 && h.Keeps() && len(s.thick) > 0 {
		h.Space.Owed = appetite.Room // a newcomer's room is not for new writes before its plan has said what is left
	}
	h.Space.Room = appetite.Room
	notes(h).keepsAll = appetite.KeepAll
	notes(h).shareBytes = appetite.ShareBytes
	if h.Wired {
		s.mirrorsWaiting.Add(c)
	} else {
		s.phonesWaiting.Add(c)
	}
}

// planSyncs answers those that want a copy of what is new. Phones wait for a rebuild to end.
func (s *Server) planSyncs() {
	if len(s.phonesWaiting)+len(s.mirrorsWaiting) == 0 {
		s.compacted = s.now.Mono
		return
	}
	// Pages that are about to be made are worth a short wait, being smaller than their entries sent any other way.
	working := s.working()
	var awaited []event.Span
	if working || !s.compactor.Waiting() && !s.compactor.Running() {
		s.compacted = s.now.Mono
	} else if s.now.Mono-s.compacted < min(compactPatience, s.cfg.SyncPeriod) {
		awaited = s.compactor.Pending()
	}
	if len(awaited) > 0 && !s.cfg.NoCustody {
		return
	}
	catalogue := sync.OnceValues(func() (*custody.RunningTally, event.Spans) {
		pages, loose := s.catalogue()
		return s.runningTally(pages), loose
	})
	plan := func(c *session) bool {
		if state(c).appetite != nil && !s.timing(c) && !s.awaitsAny(c, awaited) {
			tally, loose := catalogue()
			s.planSync(c, tally, loose)
		}
		return state(c).appetite == nil
	}
	s.mirrorsWaiting.Serve(plan)
	free := maxSyncing
	if s.cfg.NoCustody && len(s.replicator.Backlog()) > 0 {
		free = event.SafeCopies + 1 // the backlog is safe when the first few end, and syncs that run together end together
	}
	for _, c := range s.lanes.Waiting(delivery.Routine) {
		if !c.Stalled {
			free--
		}
	}
	if !working && free > 0 {
		s.phonesWaiting.Serve(func(c *session) bool {
			if state(c).appetite == nil || notes(c.Client).timed.appetite == state(c).appetite {
				return plan(c) // it has its turn already
			}
			free--
			return free >= 0 && plan(c)
		})
	}
}

// awaitsAny reports whether a sync would send any of some pages that are about to be made. With custody off a phone is
// not sent a page that it has had, and the backlog is safe only once three have synced.
func (s *Server) awaitsAny(c *session, pages []event.Span) bool {
	return slices.ContainsFunc(pages, func(page event.Span) bool {
		return c.Client.Wired || len(s.history.Extent.Within(page).Minus(c.Client.Holdings.Paged)) > 0 || page.Term == s.terms.Open()
	})
}

// catalogue is what can be copied: whole pages, and the stretches that are not in one yet.
func (s *Server) catalogue() (pages custody.Pages, loose event.Spans) {
	filling, _ := s.ledger.Filling()
	settled := s.settledTest()
	for _, page := range s.runStore.Pages() {
		if page == filling {
			loose = append(loose, s.ledger.HeldIn(page)...)
			continue
		}
		for _, it := range s.runStore.InPage(page) {
			if history.IsPage(it) && (len(pages) == 0 || !pages[len(pages)-1].Span.Covers(it.Span)) {
				pages = append(pages, custody.Page{Item: it, EssentialBytes: s.essentialBytes[it.Seal], Settled: settled(it)})
			}
		}
		if s.compactor.IsPending(page) {
			loose = append(loose, s.history.Loose(page)...)
		}
	}
	return pages, event.SpansOf(loose...)
}

// planSync queues one sync: the plan, the readable pages, the tail, the shares, and the end. In a busy hour it stops
// after the plan and the shares, and is called again once those have crossed.
func (s *Server) planSync(c *session, tally *custody.RunningTally, loose event.Spans) {
	h, pages := c.Client, tally.Pages()
	window := s.windowOf(c, pages)
	if timed := notes(h).timed; timed.appetite == state(c).appetite {
		notes(h).timed = timedSync{}
		lean := s.lean(h, timed.plan)
		timed.plan.Gifts = nil
		s.finishSync(c, timed.plan, pages, window, loose, lean)
		return
	}
	var plan custody.Plan
	if s.reliedOn(h) && !s.cfg.NoCustody {
		plan = s.planCustody(c, tally)
	}
	s.sendPlan(c, plan, tally.Tally, window)
	if h.Mirror == nil && s.rushed(pages) {
		notes(h).timed = timedSync{appetite: state(c).appetite, plan: plan}
		s.timeLink(c, plan, loose)
		return
	}
	s.finishSync(c, plan, pages, window, loose, false)
}

func (s *Server) finishSync(c *session, plan custody.Plan, pages custody.Pages, window int, loose event.Spans, lean bool) {
	h := c.Client
	held := s.ledger.Held(s.history.Extent.Minus(s.history.Scattered(history.FewSpans)))
	state(c).syncing = &syncRecord{
		term: s.terms.Open(), covered: held, held: held, gaps: s.history.Extent.Minus(held), earlier: s.history.HeldEarlier(), full: !lean && !state(c).appetite.Scoped,
	}
	if lean {
		window = len(pages)
	}
	wanted := s.wantedPages(c, pages, window, plan)
	shown, asOf := loose.Minus(h.Holdings.Whole).Minus(state(c).hadTail).Minus(notes(h).noRoomFor), s.clock.Present()
	if s.cfg.NoCustody && !h.Wired {
		shown = shown.Minus(h.Holdings.Paged)
	}
	if lean {
		shown = nil
	} else if paged, ok := s.tailCanWait(h, wanted, pages); ok {
		// Only the page that is being filled is later than that. Earlier entries that are in no page yet cannot wait.
		filling, _ := s.ledger.Filling()
		shown = shown.Minus(event.Spans{filling})
		asOf = min(asOf, paged)
		state(c).syncing.covered = state(c).syncing.covered.Minus(event.Spans{filling})
	} else if h.Mirror == nil {
		s.tailCopied, state(c).hadTail = s.clock.Wall(), loose
	}
	s.sendRuns(c, wanted, shown, loose)
	s.sendShares(c, plan.Gifts)
	s.askSample(c, pages)
	synced := &wire.Synced{AsOf: asOf, Standing: string(s.stateNow()), Lean: lean, More: plan.More, Checkpoint: s.checkpoints.Give(h)}
	s.lanes.Add(c, delivery.Routine, delivery.Ready(synced))
	s.offerDirectory(c)
	state(c).appetite = nil
}

// sendRuns queues some pages and some of the tail, after any index that must be shown before them.
func (s *Server) sendRuns(c *session, pages []runstore.Item, shown, loose event.Spans) {
	made := delivery.Sources{}
	tail := s.tailSources(made, shown, loose)
	if !readsLarge(c.Client) && len(s.runStore.Large()) > 0 {
		tail = namingLarge(tail)
	}
	for _, it := range pages {
		shown = shown.Union(event.Spans{it.Span})
	}
	for _, src := range s.replicator.IndexRuns(made, s.replicator.UnnamedBefore(c, shown)) {
		s.lanes.Add(c, delivery.Routine, delivery.Runs(wire.Runs{}, src))
	}
	s.lanes.Add(c, delivery.Routine, s.sealer.StoredMessages(append(pages, s.partialPages(c.Client)...))...)
	for some := range slices.Chunk(tail, sectionsInPart) {
		s.lanes.Add(c, delivery.Routine, delivery.Runs(wire.Runs{}, some...))
	}
}

// windowOf is the first of the pages that a phone is to keep readable. Unless it has a rule of its own, that is the
// last day, within a part of its room. Without shares there is no window, since old pages have no other form.
func (s *Server) windowOf(c *session, pages custody.Pages) (first int) {
	a := state(c).appetite
	age, room := a.MaxAge, a.Room
	if a.MaxAge == 0 && !a.Scoped && !a.KeepAll && c.Client.Mirror == nil && !s.cfg.NoCustody && s.site().Codes() {
		age = int64(readableFor / time.Second)
		room /= custody.WindowPart
	} else if a.MaxAge == 0 {
		return 0
	}
	// A stamp's time can be wrong, so the window ends at the oldest page that is new enough, not the newest that is not.
	first = len(pages)
	for i, page := range slices.Backward(pages) {
		if room -= int64(page.Size); room < 0 && a.MaxAge == 0 {
			break
		}
		if page.Time >= s.clock.Wall()/1000-age {
			first = i
		}
	}
	return first
}

// planCustody stops counting a released copy or symbol before the phone is told.
func (s *Server) planCustody(c *session, tally *custody.RunningTally) custody.Plan {
	h := c.Client
	s.listSeals(c, tally.Tally)
	before := s.keeper(h, tally.Tally)
	plan := tally.Plan(before, custody.Wish{
		Room: max(0, state(c).appetite.Room-notes(h).large.bytes), Free: h.Space.Free, KeepAll: state(c).appetite.KeepAll, Lean: h.Slow(), Partial: len(notes(h).otherShares) > 0, Site: s.site(),
	})
	spare := s.planLarge(c, tally.Pages(), &plan)
	plan.Keep = s.history.LessApart(plan.Keep)
	plan.Release = s.history.LessApart(plan.Release).Union(spare)
	h.Duty = h.Duty.Minus(plan.Release).Union(plan.Keep)
	h.Unconfirmed = h.Unconfirmed.Union(plan.Keep)
	notes(h).trims = append(notes(h).trims, plan.Trims...)
	h.Space.Free = plan.Free
	h.Space.Owed = plan.Owed
	c.Released = c.Released.Union(plan.Release)
	tally.Set(h.Line, s.keeper(h, tally.Tally))
	return plan
}

// sendPlan also has a phone forget the thick pages that are before its window, whether or not its copies count.
func (s *Server) sendPlan(c *session, plan custody.Plan, tally *custody.Tally, window int) {
	h := c.Client
	m := &wire.Plan{Keep: plan.Keep, Release: plan.Release, Trims: plan.Trims}
	m.DropOthers = plan.DropOthers.Intersect(notes(h).otherShares.Spans())
	if len(notes(h).large.otherShares) > 0 {
		m.DropOthers = m.DropOthers.Union(notes(h).large.otherShares.Spans().Intersect(s.largePositions()))
	}
	// A large body must be safe in its own right, whatever the page around it.
	if apart := m.DropOthers.Intersect(s.runStore.Apart().Union(notes(h).large.otherShares.Spans())); len(apart) > 0 {
		m.DropOthers = m.DropOthers.Minus(s.Unsafe(apart))
	}
	m.Forget = tally.Thick().Intersect(tally.Pages()[:window].Spans()).Intersect(h.Holdings.Index)
	if !readsLarge(h) {
		m.Forget = m.Forget.Union(plan.Release.Intersect(s.largePositions()))
	}
	if len(m.Keep)+len(m.Release)+len(m.Trims)+len(m.DropOthers)+len(m.Forget) > 0 {
		s.send(c, m)
	}
}

// wantedPages is the pages of its duty that a phone lacks and would not decline, and the newest ones of its window
// that it has room for and has not had before, oldest first.
func (s *Server) wantedPages(c *session, pages custody.Pages, window int, plan custody.Plan) (wanted []runstore.Item) {
	h := c.Client
	duty, whole := s.history.OverApart(h.Duty), s.history.OverApart(h.Holdings.Whole)
	room := state(c).appetite.Room - state(c).appetite.ShareBytes - plan.Owed - pages.Bytes(duty) - notes(h).large.plainBytes
	free := h.Space.Free + pages.Bytes(s.history.OverApart(plan.Keep))
	for i, page := range slices.Backward(pages) {
		it := page.Item
		want := !h.Holdings.Paged.Covers(it.Span)
		if duty.Covers(it.Span) || h.Mirror != nil {
			lacked := it.Span.Len() - whole.Within(it.Span).Len()
			want = (want || lacked > 0) && (h.Mirror != nil || lacked == 0 || replication.ShareOf(it, lacked) <= free)
		} else if room -= int64(it.Size); room < 0 || i < window {
			continue
		}
		if want {
			wanted = append(wanted, it)
		}
	}
	slices.Reverse(wanted)
	return append(wanted, s.wantedLarge(h, room)...)
}

// partialPages is, for a mirror, the indexes and slices that it has not been sent on this connection.
func (s *Server) partialPages(h *holder) (items []runstore.Item) {
	if h.Mirror == nil || s.working() {
		return nil
	}
	for _, page := range s.runStore.Pages() {
		if p := s.ledger.Page(page); slices.Equal(p.Known, p.Held) && len(p.Held) <= history.FewSpans {
			continue
		}
		for _, it := range s.runStore.InPage(page) {
			if !history.IsPage(it) && !it.IsLarge() && !notes(h).given[it.Key] && !h.Holdings.Whole.Covers(it.Span) {
				notes(h).given[it.Key], items = true, append(items, it)
			}
		}
	}
	return items
}
