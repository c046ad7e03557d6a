package server

import (
	"slices"
	"time"

	"lifeboat/internal/flow"
	"lifeboat/internal/planner"
)

// The kinds of traffic that share a medium. The lanes that go down are the first of them.
const (
	liveOutboxes = laneCount + iota // the few writes of a phone that has just connected, or a large one
	outboxes                        // backlogs
	tail                            // the history that few phones hold, and that resent writes wait for
	history
	lengthy // whatever would hold the channel for seconds on behalf of one phone
	kindCount
)

// A transfer that needs more airtime than this is lengthy.
const lengthyAfter = 2 * time.Second

// weights is how the kinds share a full channel. Exposed data goes first: the tail and the outboxes have one copy or
// few. Then come the charts in use, the backlog's copies, and the history that has dozens.
var (
	weights = [kindCount]float64{
		prompt: 4096, liveOutboxes: 1024, express: 1024, reading: 512, tail: 512, outboxes: 256, bulk: 1, routine: 1.0 / 8, lengthy: 1.0 / 8,
	}
	historyWeights = map[planner.Stage]float64{planner.Tail: 12, planner.Opened: 48, planner.InUse: 12, planner.Older: 1.0 / 12, planner.Large: 1.0 / 12, planner.Spare: 1.0 / 8}
)

// A medium is paced by itself: the radio, the phones that are far off behind a link of their own, or the mirrors' cable.
type medium struct {
	flow.Pacer
	turns flow.Turns
	// stuck is set when the planner has had nothing for this medium, until something changes.
	stuck bool
}

// transferring is every transfer that is under way.
type transferring struct {
	air, far, cable medium
	anyFar          bool
	uploads         []*upload // the oldest first
	downloads       []*download
	lastTransfer    uint32
}

func (t *transferring) mediumOf(h *holder) *medium {
	if h.Wired {
		return &t.cable
	}
	if h.link.Far() {
		return &t.far
	}
	return &t.air
}

func (t *transferring) nextTransfer() uint32 {
	t.lastTransfer++
	return t.lastTransfer
}

// wake has the planner asked again.
func (t *transferring) wake() {
	t.air.stuck = false
	t.far.stuck = false
	t.cable.stuck = false
}

// pump sends what need not wait, and then fills each medium.
func (s *Server) pump() {
	s.wasWorking = s.working()
	for lane := range laneCount {
		s.startParcels(lane)
	}
	s.fillMedium(&s.air)
	if s.anyFar {
		s.fillMedium(&s.far)
	}
	if slices.ContainsFunc(s.mirrors, func(h *holder) bool { return h.session != nil }) {
		s.fillMedium(&s.cable)
	}
}

func (s *Server) fillMedium(m *medium) {
	shares := weights
	shares[history] = historyWeights[s.planner.Stage()]
	if (s.wasWorking || len(s.backlog) > 0 && s.paced(bulk) > 0) && m != &s.cable {
		shares[routine] = 0 // periodic copies wait for a rebuild to end, and for its backlog to be safe
	}
	offer := func(kind int) time.Duration { return s.request(m, kind) }
	for m.Room(s.now.Mono) && m.turns.Next(shares[:], offer) {
	}
}

// request makes one request of a kind, if it can, and returns its airtime. It goes on with a transfer that is under way
// before it starts another, but leaves slow phones' until the fast ones have had their turn.
func (s *Server) request(m *medium, kind int) time.Duration {
	if airtime := s.goOn(m, kind, false); airtime > 0 {
		return airtime
	}
	if kind == tail || kind == history {
		if airtime := s.goOn(m, kind, true); airtime > 0 {
			return airtime // the planner has found no better holder
		}
		return s.askHistory(m, kind)
	}
	if (kind == liveOutboxes || kind == outboxes || kind == lengthy) && m != &s.cable {
		if airtime := s.askOutbox(m, kind); airtime > 0 {
			return airtime
		}
	}
	return s.goOn(m, kind, true)
}

// goOn makes the next request of a transfer of a kind, among slow phones or the others. It takes the oldest that can
// have one, but a phone that is awake before any that would have to be woken.
func (s *Server) goOn(m *medium, kind int, slow bool) time.Duration {
	for _, awake := range []bool{true, false} {
		able := func(c *session) bool {
			h := c.holder
			return h.link.Awake(s.now.Mono) == awake && s.mediumOf(h) == m && h.Slow() == slow && !c.stalled && m.Free(s.now.Mono, &h.link)
		}
		for _, u := range s.uploads {
			if u.answer != nil && u.kind == kind && able(u.session) {
				if airtime := s.readMore(u); airtime > 0 {
					return airtime
				}
			}
		}
		for _, d := range s.downloads {
			if d.kind == kind && able(d.session) {
				return s.sendMore(d)
			}
		}
	}
	return 0
}

// A transfer that brings nothing for this long, beyond what the channel's latency explains, has stalled.
const stallAfter = 600 * time.Millisecond

// A request is some bytes of a transfer that are on their way. It stays with its session until it is answered, even if
// its transfer has ended, since it takes the airtime all the same.
type request struct {
	*flow.Request
	medium   *medium
	transfer uint32
	read     *read         // if the bytes are coming up
	work     time.Duration // how long its phone may take before it sends anything
}

// watchTransfers stops relying on a phone that has gone quiet in mid-transfer, until it speaks again.
func (s *Server) watchTransfers() {
	s.wake()
	s.answers.Tidy(s.now.Mono)
	s.requested.serve(func(c *session) bool {
		if len(c.requests) == 0 {
			return true
		}
		oldest := c.requests[0]
		m := oldest.medium
		quiet := min(oldest.Quiet(s.now.Mono), s.now.Mono-c.answered)
		limit := stallAfter + 8*m.Latency() + 2*oldest.Airtime() + c.patience + oldest.work
		if !m.Overtaken(oldest.Request) {
			limit += 3 * stallAfter // it may be the channel that has stopped
		}
		if !c.stalled && min(quiet, s.now.Mono-c.heard) > limit {
			s.stall(c)
		} else if quiet > silenceLimit {
			s.drop(c) // it answers pings and not this
		}
		return false
	})
}

func (s *Server) stall(c *session) {
	c.patience = min(2*c.patience+stallAfter, silenceLimit)
	s.setStalled(c, true)
	for _, r := range c.requests {
		r.Discount()
	}
	s.endUploads(func(u *upload) bool { return u.session == c && u.piece.Holder != nil })
}

// track makes a request.
func (s *Server) track(c *session, transfer uint32, bytes int, unready bool) *request {
	m := s.mediumOf(c.holder)
	r := &request{Request: m.Ask(s.now.Mono, &c.holder.link, bytes, unready), medium: m, transfer: transfer}
	c.requests = append(c.requests, r)
	s.requested.add(c)
	return r
}

// finish ends a request that has been answered.
func (s *Server) finish(at time.Duration, c *session, r *request, spread time.Duration) {
	c.requests = slices.DeleteFunc(c.requests, func(other *request) bool { return other == r })
	c.answered = s.now.Mono
	r.medium.Done(at, r.Request, spread)
	s.rate(c.holder)
	s.wake()
}

// rate tells the planner how a holder's link compares with the best, which moves.
func (s *Server) rate(h *holder) {
	m, wasSlow := s.mediumOf(h), h.Slow()
	h.Measured = h.link.Measured()
	h.Promising = m.Promising(&h.link)
	s.anyFar = s.anyFar || m == &s.far
	h.Slowness = m.Slowness(&h.link)
	if m == &s.far {
		h.Slowness = max(h.Slowness, s.air.Slowness(&h.link)) // a slow phone that dozes can seem far
	}
	if h.Slow() && !wasSlow && h.session != nil {
		// What it has sent is kept. If it is still the best holder, it will be asked for the rest.
		s.endUploads(func(u *upload) bool { return u.session == h.session && u.piece.Holder != nil })
		s.surveyDue = s.surveyDue || s.planner.Busy()
	}
}

// endTransfers gives up on all that a session has under way. Its history is asked of whoever is then best.
func (s *Server) endTransfers(c *session) {
	s.endUploads(func(u *upload) bool { return u.session == c })
	s.endDownloads(c)
	for _, r := range c.requests {
		r.medium.Cancel(r.Request)
	}
	c.requests = nil
}
