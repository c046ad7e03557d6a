package syncs

import (
	"slices"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// plan queues one sync: the plan, the readable pages, the tail, the shares, and the end. In a busy hour, or if it is long, it
// stops after the plan and the shares, and is called again once those have crossed.
func (s *Syncer) plan(r *round, c *clients.Session) {
	h := c.Client
	p := s.phones.Of(h)
	appetite := s.sessions.Of(c).appetite
	pages := r.tally.Pages()
	window := s.windowOf(h, appetite, pages, r.site)
	if s.begun(c) {
		plan := p.begun.plan
		lean := p.begun.timed && s.chooseLean(h, plan)
		p.begun = begunSync{}
		plan.Gifts = nil
		s.finish(r, c, plan, window, lean)
		return
	}
	plan := s.Shares.Plan(c, appetite, r.tally, r.site)
	if m := s.Shares.Announce(h, plan, r.tally.Tally, window); m != nil {
		s.Host.Send(c, m)
	}
	begun := begunSync{appetite: appetite, plan: plan, at: s.Clock.Now.Mono}
	if h.Mirror == nil && !s.NoCustody && r.site.Codes() {
		wanted, _ := s.wantedPages(h, appetite, pages, window, plan)
		begun.timed, begun.long = s.rushed(pages), isLong(wanted, plan) && !h.Wired
	}
	switch {
	case begun.timed:
		p.begun = begun
		s.timeLink(r, c, plan)
	case begun.long:
		p.begun = begun
		s.Shares.Send(c, plan.Gifts)
	default:
		s.finish(r, c, plan, window, false)
	}
}

// finish queues all that follows the plan.
func (s *Syncer) finish(r *round, c *clients.Session, plan shareplan.Plan, window int, lean bool) {
	h := c.Client
	asked := s.sessions.Of(c)
	pages := r.tally.Pages()
	asked.syncing = newRecord(s.History, !lean && !asked.appetite.Scoped)
	if lean {
		window = len(pages)
	}
	wanted, large := s.wantedPages(h, asked.appetite, pages, window, plan)
	tail := s.lacked(c, r.loose)
	if s.NoCustody && !h.Wired {
		tail = tail.Minus(h.Holdings.Paged)
	}
	asOf := s.Clock.Present()
	if lean {
		tail = nil
	} else if paged, ok := s.tailCanWait(h, wanted, pages); ok {
		// Only the page that is being filled is later than that. Earlier entries that are in no page yet cannot wait.
		filling := event.Spans{s.History.Filling()}
		tail = tail.Minus(filling)
		asked.syncing.Covered = asked.syncing.Covered.Minus(filling)
		asOf = min(asOf, paged)
	} else if h.Mirror == nil {
		s.tailCopied = s.Clock.Wall()
		asked.hadTail = r.loose
	}
	if !lean {
		wanted = append(s.refillPages(h, asked.appetite, pages, wanted), wanted...)
	}
	s.sendRuns(r, c, wanted, tail)
	if !lean {
		s.nameUnpaged(r, c)
	}
	s.Shares.Send(c, plan.Gifts)
	s.sendLarge(c, large)
	s.Shares.AskSample(c, pages)
	s.Host.SendCounts(c, h.Holdings.Index.Union(tail), asked.appetite.CountRoom)
	if anchored := s.Replicator.NewlyAnchored(c, s.Shares.Unsafe); len(anchored) > 0 && h.Mirror == nil {
		s.Lanes.Add(c, delivery.Routine, delivery.Ready(&wire.Anchored{Positions: anchored}))
	}
	s.Host.End(c, &wire.Synced{Standing: r.standing, AsOf: asOf, Lean: lean, More: plan.More})
	asked.appetite = nil
}

// lacked is those of the loose entries that a session lacks, and has not turned down for want of room.
func (s *Syncer) lacked(c *clients.Session, loose event.Spans) event.Spans {
	lacked := loose.Minus(c.Client.Holdings.Whole)
	named := s.Large.Positions().Union(s.History.Bare(lacked)).Intersect(c.Client.Holdings.Index) // the tail would only name those again
	return lacked.Minus(named).Minus(s.sessions.Of(c).hadTail).Minus(s.phones.Of(c.Client).noRoomFor)
}

// sendRuns queues some pages and some of the tail, after any index that must be shown before them.
func (s *Syncer) sendRuns(r *round, c *clients.Session, pages []runstore.Item, tail event.Spans) {
	made := delivery.Sources{}
	p := s.phones.Of(c.Client)
	resuming := c.Peer.Resumable(s.Clock.Now.Mono) > 0
	p.noteTailEnd(tail, resuming)
	sections := s.tailSources(made, tail, r.loose, p.tailEnds)
	if len(s.History.Runs.Large()) > 0 {
		sections = namingLarge(sections)
	}
	shown := slices.Clone(tail)
	for _, it := range pages {
		shown = append(shown, it.Span)
	}
	for _, index := range s.Replicator.IndexAhead(made, c, event.SpansOf(shown...)) {
		s.Lanes.Add(c, delivery.Routine, delivery.Runs(wire.Runs{}, index))
	}
	if c.Client.Mirror != nil { // in a rebuild too, since the sync's end tells it that it has all that the server has
		pages = append(pages, s.takePartialPages(c.Client)...)
	}
	s.Lanes.Add(c, delivery.Routine, s.Sealer.StoredMessages(pages)...)
	together := sectionsInPart
	if resuming {
		together = 1 // only a message that is the same again can go on after a cut, and the last section grows with each write
	}
	for some := range slices.Chunk(sections, together) {
		s.Lanes.Add(c, delivery.Routine, delivery.Runs(wire.Runs{}, some...))
	}
}

// sendLarge queues some large bodies behind all the records of a sync.
func (s *Syncer) sendLarge(c *clients.Session, large []runstore.Item) {
	var shown event.Spans
	for _, it := range large {
		shown = shown.Extend(it.Span)
	}
	for _, index := range s.Replicator.IndexAhead(delivery.Sources{}, c, shown) {
		s.Lanes.Add(c, delivery.Routine, delivery.Runs(wire.Runs{}, index))
	}
	s.Lanes.Add(c, delivery.Routine, s.Sealer.StoredMessages(large)...)
}

// nameUnpaged queues the indexes of the large bodies that no page names. A rebuild that lacked both could not tell whose
// chart is short of one.
func (s *Syncer) nameUnpaged(r *round, c *clients.Session) {
	asked := s.sessions.Of(c)
	lacked := r.unpaged.Minus(c.Client.Holdings.Index).Minus(asked.hadNames)
	asked.hadNames = asked.hadNames.Union(lacked)
	if len(lacked) == 0 {
		return
	}
	var bodies []delivery.Source // their own seals say that they are large
	for _, it := range s.History.Runs.Large() {
		if lacked.Covers(it.Span) && s.History.Opened(it.Span.Term) && s.History.Opened(it.Signer) {
			bodies = append(bodies, s.Sealer.Stored(it))
		}
	}
	made := delivery.Sources{}
	for span := range s.History.Bare(lacked).ByPage() {
		if s.History.Opened(span.Term) {
			bodies = append(bodies, s.Sealer.Sealed(made, span, run.Whole))
		}
	}
	earlier := s.Replicator.IndexAhead(made, c, lacked)
	for _, index := range append(earlier, namingLarge(bodies)...) {
		s.Lanes.Add(c, delivery.Routine, delivery.Runs(wire.Runs{}, index))
	}
}
