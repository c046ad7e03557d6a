package server

import (
	"iter"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/custody"
	"lifeboat/internal/event"
	"lifeboat/internal/run"
	"lifeboat/internal/wire"
)

const (
	// New entries go to keepers in batches, which share a seal. In a rebuild the batches are twice as long.
	copyEvery = 200 * time.Millisecond
	// Indexes go to keepers as soon as there are many, and otherwise this often while some are still unnamed.
	witnessEvery = 50 * time.Millisecond
	// A count of copies visits every phone, so there is this long between counts for each hundred of them.
	countPause = 500 * time.Microsecond
	// A keeper that has not answered for this long is not relied on, and another gets a copy too.
	keeperPatience = 300 * time.Millisecond
	// A phone that had no room for a copy is left alone for longer each time, so that offers do not fill the channel.
	minRest = 5 * time.Second
	maxRest = time.Minute
	// The same phones keep the tail for a while, so that their reports stay short.
	keeperShift = 10 * time.Second
)

// copying gets each new entry on to enough phones.
type copying struct {
	unsafe      event.Spans // writes that somebody is waiting to hear are safe
	unnamed     event.Spans // this server's entries whose index too few phones have
	unmirrored  event.Spans
	backlog     event.Spans   // stamped in a rebuild; its copies wait for the end
	witnessed   sources       // the indexes that keepers have been sent, while receipts may need them too
	namedAt     time.Duration // when unnamed last shrank
	turn        int           // of the next keeper of an index
	witnessedAt time.Duration
	witnessedTo event.Spans // what was unnamed then
	counted     time.Duration
	countDue    bool
	copied      time.Duration
}

// kept is those of some positions that a phone can be relied on to keep.
func (s *Server) kept(h *holder, of event.Spans) event.Spans {
	if !h.keeps() {
		return nil
	}
	if !s.cfg.NoCustody {
		of = of.Intersect(h.duty).Minus(h.unconfirmed)
	}
	return of.Intersect(h.Holdings.Whole)
}

func namedOn(h *holder, of event.Spans) event.Spans {
	if !h.keeps() {
		return nil
	}
	return of.Intersect(h.Holdings.Index)
}

// countCopies tells authors which of their writes are safe.
func (s *Server) countCopies() {
	if !s.countDue || s.now.Mono-s.counted < time.Duration(len(s.holders)/100)*countPause {
		return
	}
	s.countDue, s.counted = false, s.now.Mono
	named, kept := make(custody.Layers, max(1, min(event.SafeCopies, s.roster.Phones()))), make(custody.Layers, event.SafeCopies)
	for _, h := range s.holders {
		named.Add(namedOn(h, s.unnamed))
		kept.Add(s.kept(h, s.unsafe))
	}
	if len(named.Top()) > 0 {
		s.unnamed, s.namedAt = s.unnamed.Minus(named.Top()), s.now.Mono
	}
	safe := s.ledger.Held(kept.Top())
	if len(safe) == 0 {
		return
	}
	s.unsafe = s.unsafe.Minus(safe)
	for _, h := range s.holders {
		if c := h.session; c != nil && len(c.pending) > 0 {
			if own := c.pending.Intersect(safe); len(own) > 0 {
				c.pending = c.pending.Minus(own)
				s.deliver(c, express, ready(&wire.Safe{Positions: own}))
			}
		}
	}
}

func (s *Server) spreadCopies() {
	made := sources{}
	maps.DeleteFunc(s.witnessed, func(key sourceKey, _ source) bool { return key.span.Term != s.term || !s.unnamed.Overlaps(key.span) })
	if s.unnamed.Len() > manyUnnamed && (s.now.Mono-s.witnessedAt >= witnessEvery || s.unnamed.Minus(s.witnessedTo).Len() > manyUnnamed) {
		s.witnessedAt, s.witnessedTo = s.now.Mono, s.unnamed
		// One keeper cannot take the index of what ten channels bring in, so each batch goes to the next three.
		s.spread(s.unnamed, s.turn, namedOn, func(c *session) *event.Spans { return &c.named }, func(c *session, set event.Spans) {
			s.turn += 7
			s.deliver(c, express, runsParcel(wire.Runs{}, s.witnesses(s.witnessed, set.Union(s.unnamedBefore(c, set).Minus(c.named)))...))
		})
	}
	every := copyEvery
	if s.planner.Busy() {
		every *= 2
	}
	if s.now.Mono-s.copied < every || len(s.unsafe)+len(s.unmirrored) == 0 {
		return
	}
	if s.copied = s.now.Mono; !s.working() {
		s.backlog = nil
	}
	for _, c := range s.seated() {
		if c.holder.mirror != nil && c.fenced && !c.stalled {
			s.sendCopies(made, c, s.unmirrored.Minus(s.backlog), false)
		}
	}
	s.unmirrored = nil
	if want := s.ledger.Held(s.unsafe.Minus(s.backlog)); !s.cfg.NoCustody && len(want) > 0 {
		s.spread(want, int(s.now.Mono/keeperShift)*event.SafeCopies, s.kept, func(c *session) *event.Spans { return &c.promised }, func(c *session, set event.Spans) {
			s.sendCopies(made, c, set, true)
		})
	}
}

// spread sends positions to keepers until enough have them, or have them on the way.
func (s *Server) spread(want event.Spans, first int, has func(*holder, event.Spans) event.Spans, coming func(*session) *event.Spans, send func(*session, event.Spans)) {
	copies := make(custody.Layers, event.SafeCopies)
	for _, h := range s.holders {
		set := has(h, want)
		if c := h.session; c != nil && len(*coming(c)) > 0 && h.keeps() && !s.late(c) {
			set = set.Union(want.Intersect(*coming(c)))
		}
		copies.Add(set)
	}
	short := want.Minus(copies.Top())
	for c := range s.keepers(first) {
		if len(short) == 0 {
			return
		}
		if set := short.Minus(has(c.holder, short)).Minus(*coming(c)).Minus(c.released); len(set) > 0 {
			send(c, set)
			*coming(c) = coming(c).Union(set).Intersect(s.unsafe.Union(s.unnamed))
			copies.Add(set)
			short = want.Minus(copies.Top())
		}
	}
}

// late reports whether a session has been sent something and is slow to answer.
func (s *Server) late(c *session) bool {
	if l := &c.lanes[express]; c.stalled || l.busy || l.ready != nil || len(l.parcels) > 0 {
		return c.stalled
	}
	owing := len(c.promised.Intersect(s.unsafe)) > 0 || len(c.named.Intersect(s.unnamed).Minus(c.holder.Holdings.Index)) > 0
	return owing && s.now.Mono-c.awaited > keeperPatience+4*s.air.Latency()
}

// keepers yields the phones that can take a copy: first those known to be fast, then the untried, then the slow.
func (s *Server) keepers(first int) iter.Seq[*session] {
	return func(yield func(*session) bool) {
		for _, wanted := range []func(*holder) bool{
			func(h *holder) bool { return h.Measured && !h.Slow() },
			func(h *holder) bool { return !h.Measured },
			(*holder).Slow,
		} {
			for i := range s.holders {
				h := s.holders[(first+i)%len(s.holders)]
				if c := h.session; c != nil && c.fenced && s.now.Mono >= c.fullUntil && h.keeps() && wanted(h) && !s.late(c) && !yield(c) {
					return
				}
			}
		}
	}
}

// sendCopies sends whole entries, as a stored page where that is not much more than what is wanted.
func (s *Server) sendCopies(made sources, c *session, set event.Spans, keep bool) {
	earlier := s.unnamedBefore(c, set).Minus(c.named)
	if c.holder.mirror != nil {
		earlier = nil
	}
	from := s.witnesses(made, earlier)
	c.named = c.named.Union(earlier).Union(set).Intersect(s.unnamed)
	for _, page := range set.Pages() {
		part := set.Within(page)
		for _, it := range s.stock.InPage(page) {
			if it.Parts.Has(run.Whole|run.Paged) && 2*part.Within(it.Span).Len() > it.Span.Len() {
				s.deliver(c, express, runsParcel(wire.Runs{Keep: keep}, append(slices.Clip(from), s.stored(it))...))
				from, part = nil, part.Minus(event.Spans{it.Span})
			}
		}
		limit := func(page event.Span) event.Spans { return s.ledger.HeldIn(page).Minus(s.backlog) }
		for _, span := range pieces(part, limit) {
			from = append(from, s.sealed(made, span, run.Whole))
		}
		if len(from) > 0 {
			s.deliver(c, express, runsParcel(wire.Runs{Keep: keep}, from...))
			from = nil
		}
	}
}
