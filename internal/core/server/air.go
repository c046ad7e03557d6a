package server

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/rebuild/planner"
	"lifeboat/internal/core/server/stamping/terms"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
)

// historyWeights is history's share of a full channel, beside the weights in package transfer. The charts in use come
// before the backlog's copies, and those before the history that has dozens.
var historyWeights = map[planner.Stage]float64{
	planner.Tail: 12, planner.Unlisted: 12, planner.Opened: 48, planner.InUse: 12, planner.Older: 1.0 / 12, planner.Large: 1.0 / 12, planner.Spare: 1.0 / 8,
	planner.Pictures: 1.0 / 32,
}

// New pictures have one copy or few, so they go before a rebuild's old ones. They all but stop while records are fetched.
const (
	blobsWeight          = 1.0 / 16
	blobsWeightInRebuild = 1.0 / 256
)

// carrier is the server as its transfers see it.
type carrier struct{ s *Server }

// An outboxSearch is a look for waiting writes of one kind, among the phones on one medium.
type outboxSearch struct {
	medium *transfer.Medium
	kind   transfer.Kind
}

func sessionOf(p *transfer.Peer) *session { return p.Owner.(*session) }

func (t carrier) Send(p *transfer.Peer, m wire.Message, durable bool) {
	if durable {
		t.s.send(sessionOf(p), m)
	} else {
		t.s.sendNow(sessionOf(p), m)
	}
}

func (t carrier) Start(m *transfer.Medium, kind transfer.Kind) time.Duration {
	if kind == transfer.Tail || kind == transfer.History {
		return t.s.askHistory(m, kind)
	}
	if kind == transfer.Blobs {
		return t.s.askBlob(m)
	}
	// A search visits every phone with an outbox, and what one has not found, no other in the same Fill can.
	search := outboxSearch{m, kind}
	if slices.Contains(t.s.air.fruitless, search) {
		return 0
	}
	airtime := t.s.askOutbox(m, kind)
	if airtime == 0 {
		t.s.air.fruitless = append(t.s.air.fruitless, search)
	}
	return airtime
}

func (t carrier) Abandoned(abandoned *transfer.Upload, cut bool) {
	u := uploadOf(abandoned)
	switch {
	case u.blob != nil:
		t.s.writes.blobs.Cut(*u.blob)
	case u.carried != nil:
		t.s.writes.holders.Reset(u.session)
	case u.isHistory():
		outcome := planner.Abandoned
		if cut {
			outcome = planner.Cut
		}
		for _, piece := range u.pieces {
			t.s.rebuild.planner.Done(piece, outcome)
		}
	}
}

func (t carrier) Downloading(p *transfer.Peer, lane transfer.Kind, last bool) {
	c := sessionOf(p)
	c.Awaited = t.s.now.Mono
	if last {
		t.s.air.lanes.Downloaded(c, lane)
		t.s.startDeliveries(lane)
	}
}

func (s *Server) mediumOf(h *client) *transfer.Medium {
	return s.air.transfers.MediumOf(&h.Link, h.Wired)
}

func (s *Server) airtimeTo(c *session, bytes int) time.Duration {
	return s.mediumOf(c.Client).Airtime(&c.Client.Link, bytes)
}

// pump sends what need not wait, and then fills each medium.
func (s *Server) pump() {
	s.wasWorking = s.working()
	for lane := range delivery.LaneCount {
		s.startDeliveries(lane)
	}
	if s.cfg.Rehearsal != nil && s.cfg.Rehearsal.Yields() || s.ahead() {
		return
	}
	s.askHolders()
	// Periodic copies wait for a rebuild to end, and for its backlog to be safe.
	hold := s.wasWorking || len(s.writes.replicator.Backlog()) > 0 && s.air.transfers.Downloads(transfer.Bulk) > 0
	hold = hold || s.writes.replicator.Crowded()
	s.air.fruitless = s.air.fruitless[:0]
	priorities := transfer.Priorities{History: s.historyWeight(), Blobs: blobsWeight, HoldRoutine: hold}
	if s.rebuild.planner.Busy() {
		priorities.Blobs = blobsWeightInRebuild
	}
	s.air.transfers.Fill(s.now.Mono, priorities)
}

// historyWeight is nothing while the first handshakes are queueing for the air, since no write is stamped until they end.
func (s *Server) historyWeight() float64 {
	crowdExpected := s.terms.SinceRoster() < terms.ListenFor && wire.LongestStagger(s.roster.Size()) > 0
	if crowdExpected && s.air.transfers.Air().HandshakesQueue(s.now.Mono) {
		return 0
	}
	if s.listAwaitsBacklog() {
		return 0
	}
	return historyWeights[s.rebuild.planner.Urgency()]
}

// ahead reports whether the air has outrun the disk. What comes in waits in memory, so no more is asked for.
func (s *Server) ahead() bool {
	return s.cfg.DiskBehind != nil && s.cfg.DiskBehind() || s.ledger.Overfull()
}

// noteSent tells the transfers of messages that are about to take airtime.
func (s *Server) noteSent(sends []Send) {
	for _, send := range sends {
		if c := s.sessions[send.Conn]; c != nil && c.Peer != nil {
			s.air.transfers.Sent(s.now.Mono, c.Peer, len(send.Data))
		}
	}
}

// watchTransfers stops relying on a phone that has gone quiet in mid-transfer, until it speaks again.
func (s *Server) watchTransfers() {
	stalled, dead := s.air.transfers.Watch(s.now.Mono)
	for _, p := range stalled {
		s.setStalled(sessionOf(p), true)
	}
	for _, p := range dead {
		s.drop(sessionOf(p))
	}
}

func (s *Server) onGot(now clock.Now, c *session, m *wire.Got) {
	if s.air.transfers.Got(now.Mono, c.Peer, m) {
		c.Awaited = s.now.Mono
		s.rate(c.Client)
	}
}

// rate tells the planner how a client's link compares with the best, which moves.
func (s *Server) rate(h *client) {
	m := s.mediumOf(h)
	wasSlow, wasMeasured := h.Slow(), h.Measured
	h.Measured = h.Link.Measured()
	h.Promising = m.Promising(&h.Link)
	h.Distant = h.Link.Distant()
	h.Slowness = s.air.transfers.Air().Slowness(&h.Link) // a mirror too is held against the phones
	if h.Slow() && !wasSlow && h.Session != nil {
		// What it has sent is kept. If it is still the best holder, it will be asked for the rest.
		s.endUploads(func(u *upload) bool { return u.session == h.Session && u.isHistory() })
		// A holder that is slow from the first has sent little. Later timings may only have met a crowd of handshakes.
		s.endUploads(func(u *upload) bool {
			return u.session == h.Session && u.carried != nil && !wasMeasured && s.writes.holders.QuickerHolderHas(u.carried)
		})
		if s.rebuild.planner.Busy() {
			s.rebuild.fetcher.Resurvey()
		}
	}
}
