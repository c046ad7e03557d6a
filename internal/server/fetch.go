package server

import (
	"slices"
	"sync"
	"time"

	"lifeboat/internal/event"
	"lifeboat/internal/flow"
	"lifeboat/internal/planner"
	"lifeboat/internal/run"
	"lifeboat/internal/stock"
	"lifeboat/internal/wire"
)

const (
	// A survey visits every holder, so there is this long between surveys for each two hundred of them.
	surveyEvery = 50 * time.Millisecond
	// Writes that may have reached the last server wait this long at most for its tail, so that few are stamped twice.
	tailPatience = 3 * time.Second
	// The site does not wait for one phone's outbox once that has been coming for this long.
	outboxPatience = 3 * time.Second
	// A set in more pieces than this is handled by its hull, or not at all.
	fewSpans = 16
)

type fetching struct {
	extent       event.Spans // every position that is known to have been stamped
	surveyDue    bool
	surveyed     time.Duration
	rated        time.Duration
	outboxes     queue
	awaitedUntil map[*holder]time.Duration // when the site stops waiting for a phone's outbox
	transfers    []*transfer
	lastTransfer uint32
	remnants     []*remnant // the oldest first
	sliceFailed  bool
	wasWorking   bool // at the last Drain; asking again for each ping would visit every waiting outbox
}

// extend notes positions that exist. Positions are dense, so all earlier ones in their terms do too.
// Those of a term whose opening has been lost cannot be checked, and so stay listed as missing.
func (s *Server) extend(claimed event.Spans) {
	claimed = slices.DeleteFunc(claimed.FromStart(), func(span event.Span) bool { return span.Term == s.term })
	s.extent = s.extent.Union(claimed.Minus(s.void))
}

func (s *Server) survey() {
	if !s.surveyDue || s.planner.Busy() && s.now.Mono-s.surveyed < surveyEvery*time.Duration(1+len(s.holders)/200) {
		return
	}
	var ready []*planner.Holder
	for _, h := range s.holders {
		if h.Ready {
			ready = append(ready, &h.Holder)
		}
	}
	s.planner.Survey(s.extent, ready)
	s.surveyDue, s.surveyed = false, s.now.Mono
}

// working reports whether anything that is within reach has still to be fetched or taken in.
func (s *Server) working() bool {
	s.survey()
	return s.term == 0 || s.planner.Busy() || s.ledger.Behind() || s.outboxesComing()
}

// outboxesComing reports whether the site is waiting for any outbox. It never waits long for one, nor for one that
// turns up after the rebuild, unless that fills a gap. Such a phone stays unheard, and only its own staff wait.
func (s *Server) outboxesComing() bool {
	return slices.ContainsFunc(s.outboxes, func(c *session) bool {
		if c.backlog <= 0 || c.holder.heard || c.stalled {
			return false
		}
		until, limited := s.awaitedUntil[c.holder]
		return !limited || s.now.Mono < until || s.ledger.Held(c.stamped).Len() < c.stamped.Len()
	})
}

// awaitOutbox limits the wait for a phone's outbox, unless it has a limit already.
func (s *Server) awaitOutbox(h *holder, patience time.Duration) {
	if s.awaitedUntil == nil {
		s.awaitedUntil = map[*holder]time.Duration{}
	}
	if _, limited := s.awaitedUntil[h]; !limited {
		s.awaitedUntil[h] = s.now.Mono + patience
	}
}

// library is the server as the planner sees it.
type library struct{ s *Server }

func (l library) Absorbing(page event.Span) bool { return l.s.ledger.Absorbing(page) }

func (l library) Has(page event.Span, level run.Parts) event.Spans {
	p := l.s.ledger.Page(page)
	has := planner.AtLevel(stock.Holdings{Index: p.Known, Essential: p.Essential, Whole: p.Held}, level)
	stamped := l.s.extent.Within(page)
	scattered := len(has) > fewSpans
	if scattered { // as essential bodies are, in thousands of pieces; only the two ends matter to the hull
		has = event.Spans{has[0], has[len(has)-1]}
	}
	need := stamped.Minus(has)
	if len(need) > 0 && (scattered || l.Absorbing(page)) {
		if scattered {
			need = stamped.Within(need.Hull())
		}
		need = need.Minus(planner.AtLevel(stock.Sum(l.s.stock.InPage(page)), level))
	}
	return event.Spans{page}.Minus(need)
}

// startUpload asks for one more thing, if there is room: live writes, the tail, then outboxes, then the rest of history.
func (s *Server) startUpload() bool {
	room := s.air.HasRoom(s.now.Mono)
	if room && s.askOutbox(s.planner.TailBusy()) {
		return true
	}
	s.rateHolders()
	piece, ok := s.planner.Next(s.lastTerm != 0, room, s.wired.HasRoom(s.now.Mono))
	if !ok {
		return room && s.askOutbox(false)
	}
	h := s.holders[slices.IndexFunc(s.holders, func(h *holder) bool { return &h.Holder == piece.Holder })]
	t := s.startTransfer(h.session, flow.Unknown)
	t.piece = piece
	ask := &wire.Ask{Grant: s.firstGrant(t), Spans: piece.Spans, Level: piece.Level}
	page := piece.Spans[0].Page()
	for _, it := range s.stock.InPage(page) {
		if it.Parts.Has(run.Paged) && piece.Spans.Overlaps(it.Span) && !it.Parts.Has(run.Whole) && (ask.Seal == 0 || it.Seal == ask.Seal) {
			ask.Seal, ask.Have = it.Seal, ask.Have|it.Parts
		}
	}
	if seal, lacking := s.ledger.Lacking(page); piece.Level == run.Sliced && seal == ask.Seal {
		ask.Lacking = lacking
	}
	s.offerRemnants(t)
	s.sendNow(h.session, ask)
	return true
}

// rateHolders keeps the planner's view of speeds fresh.
func (s *Server) rateHolders() {
	if s.planner.Busy() && s.now.Mono-s.rated >= surveyEvery {
		s.rated = s.now.Mono
		for _, h := range s.holders {
			s.rate(h)
		}
	}
}

func (s *Server) firstGrant(t *transfer) wire.Grant {
	return wire.Grant{Transfer: t.id, Bytes: t.window.Grant(s.now.Mono, t.flow, true)}
}

func (s *Server) wantOutbox(c *session) {
	if c.fenced || c.holder.Revoked {
		c.waiting = true
		if s.rollCalled && !s.wasWorking {
			s.awaitOutbox(c.holder, 0)
		}
		s.outboxes.add(c)
	}
}

// askOutbox asks the phone with the least to send, since its staff's next writes wait behind it.
func (s *Server) askOutbox(onlyLive bool) bool {
	if s.namingBehind() {
		return false
	}
	var next *session
	history := sync.OnceValue(func() bool { return s.planner.Busy() || s.ledger.Behind() })
	coming := 0 // writes; a wide window could ask for far more than keepers can name
	s.outboxes.serve(func(c *session) bool {
		switch {
		case !c.waiting && !c.sending && !c.deferred:
			return true
		case c.stalled:
		case c.sending:
			coming += min(c.backlog, wire.MaxBatch)
		case next != nil && c.backlog >= next.backlog:
		case !c.waiting && history(), c.resent && s.now.Mono-c.declared < tailPatience && s.tailComing():
		default:
			next = c
		}
		return false
	})
	if next == nil || coming > mostNamedAtOnce || onlyLive && next.backlog > liveWrites {
		return false
	}
	s.startOutbox(next, history())
	return true
}

// startOutbox leaves out, while history is coming, the stamped writes that are in pages. Where few writes become safe
// those are most of the history, and would be fetched twice, or stamped twice before their index came.
func (s *Server) startOutbox(c *session, historyComing bool) {
	s.awaitOutbox(c.holder, outboxPatience)
	held := s.ledger.Held(c.stamped) // or it would send what its backlog did not count, and be heard too soon
	var later event.Spans
	if historyComing {
		later = c.stamped.Minus(held).Intersect(c.holder.Holdings.Paged)
	} else if c.deferred {
		c.backlog += c.stamped.Minus(held).Len() // it is not heard until these have come too
	}
	c.waiting, c.sending, c.deferred = false, true, len(later) > 0
	t := s.startTransfer(c, flow.Unknown)
	s.offerRemnants(t)
	s.sendNow(c, &wire.AskOutbox{Grant: s.firstGrant(t), Held: held.Union(later)})
}

func (s *Server) tailComing() bool {
	return s.planner.TailBusy() || slices.ContainsFunc(s.extent, func(term event.Span) bool {
		return term.Term != s.term && s.ledger.Absorbing(term.Last().Page())
	})
}

// takeRuns keeps what checks against a seal, and drops the rest.
func (s *Server) takeRuns(piece planner.Piece, m *wire.Runs) planner.Outcome {
	outcome := planner.Useless
	if m == nil {
		return outcome
	}
	for _, r := range m.Runs {
		if !piece.Spans.Overlaps(r.Seal.Span()) || s.void.Overlaps(r.Seal.Span()) || r.Verify(s.roster) != nil {
			continue
		}
		if added, err := s.keep(r); added || err == nil && piece.Level == run.Sliced {
			outcome = planner.Delivered
		}
	}
	return outcome
}

// keep stores a verified run, and has the ledger absorb it.
func (s *Server) keep(r run.Run) (added bool, err error) {
	it, added, err := s.stock.Add(r)
	if err != nil {
		s.checkParts(r)
		return false, err
	}
	if added || !s.ledger.Known().Covers(it.Span) || it.Parts.Has(run.Whole) && !s.ledger.HeldIn(it.Span.Page()).Covers(it.Span) {
		s.ledger.Absorb(it)
	}
	s.reached(it.Time)
	if span := (event.Spans{it.Span}); !s.extent.Covers(it.Span) {
		s.extend(span)
		s.surveyDue = true
	}
	if page := it.Span.Page(); !slices.Contains(s.unbound, page) {
		s.unbound = append(s.unbound, page)
	}
	return added, nil
}

// absorbed follows each of the ledger's jobs.
func (s *Server) absorbed() {
	s.planner.Wake()
	s.fillsDue, s.countDue = true, true
	s.offerSecondStamps() // or, until the next Drain, a reader would be told that the site is rebuilding
}
