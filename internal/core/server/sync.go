package server

import (
	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/safety/sharebook"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// This file joins packages keeping and syncs to the other parts.

// DefaultAbsentAfter is described in package sharebook.
const DefaultAbsentAfter = sharebook.DefaultAbsentAfter

// syncHost is the server as its syncer sees it.
type syncHost struct{ s *Server }

func (o syncHost) Send(c *session, plan *wire.Plan) { o.s.send(c, plan) }

// SendCounts goes before the checkpoint that they belong to.
func (o syncHost) SendCounts(c *session, indexed event.Spans, room int64) {
	s := o.s
	if h := c.Client; h.Mirror == nil {
		s.sendParts(c, s.checkpoints.Tally().Owed(h.Member.Phone, s.directory.offers.Of(h).Counts, indexed, room))
	}
}

func (o syncHost) Standing() string { return string(o.s.stateNow()) }

func (o syncHost) End(c *session, last *wire.Synced) {
	s := o.s
	s.upkeep.syncer.Ending(c, last.AsOf)
	if c.Client.Mirror != nil {
		s.sendPile(c)
		s.tellMirror(c)
	}
	last.Checkpoint = s.checkpoints.Give(c.Client)
	s.air.lanes.Add(c, delivery.Routine, delivery.Ready(last))
	s.directory.publisher.Offer(c, s.now.Mono)
}

// tendShares is the shares' part in a census of copies.
func (s *Server) tendShares() sharebook.Census {
	census := s.upkeep.accounts.TakeCensus()
	if len(s.writes.replicator.Unsafe().Intersect(s.upkeep.accounts.Thick())) > 0 {
		s.writes.replicator.Recount()
	}
	start(s, s.upkeep.accounts.Measure(census.Tally.Pages(), s.fileCache))
	if !s.working() && !s.upkeep.compactor.Running() {
		for c := range s.clients.Online {
			s.upkeep.shares.ListSeals(c, census.Tally)
		}
	}
	s.upkeep.shares.TendCoders(census)
	return census
}

func (s *Server) onMeasured(m sharebook.Measured) {
	if m.Err != nil {
		s.discard(m.Item, m.Err)
	}
	start(s, s.upkeep.accounts.FinishMeasuring(m))
}

func (s *Server) spreadLarge() {
	if s.upkeep.large.Due(s.rebuild.planner.Busy() || s.ledger.Behind()) {
		s.upkeep.large.Spread(s.rebuild.fetcher.CodedLarge(), s.awaitingReports() || s.fetchingPictures())
		s.upkeep.large.TellElsewhere(s.writes.receipts.Pending)
	}
	s.findPictures()
}

// eraseRevoked tells each revoked phone that is connected what it may erase, once the rebuild has had what it needs.
func (s *Server) eraseRevoked() {
	for _, c := range s.clients.Seated() {
		h := c.Client
		if !h.Member.Revoked || h.Mirror != nil || !c.Reported || s.working() {
			continue
		}
		if erase := s.upkeep.shares.ReleaseRevoked(c); erase != nil {
			s.send(c, erase)
		}
	}
}
