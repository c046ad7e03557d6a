package server

import (
	"errors"

	"lifeboat/internal/core/server/air/delivery"
)

// courier is the server as its lanes see it.
type courier struct{ s *Server }

func (r courier) Prepare(c *session) { r.s.shareRoster(c) }

func (r courier) Send(c *session, data []byte) {
	r.s.out.Durable = append(r.s.out.Durable, Send{Conn: c.Conn, Data: data})
}

func (r courier) Failed(c *session, err error) {
	s := r.s
	if damaged, ok := errors.AsType[delivery.DamagedError](err); ok {
		s.discard(*damaged.Item, damaged.Err)
	}
	// A source remembers its failure, and one that is kept would end every connection that needs it.
	s.writes.replicator.ForgetSources()
	s.upkeep.syncer.ForgetSections()
	s.drop(c)
}

func (s *Server) startDeliveries(lane delivery.Lane) {
	for _, job := range s.air.lanes.Start(lane, s.wasWorking) {
		start(s, job)
	}
}

// SetHasty says whether to send uncompressed the runs that a page will replace. It is for a harness that plays days of
// history in minutes. It is not in Config, so that no setting can turn it on.
func (s *Server) SetHasty(on bool) {
	s.air.sealer.Hasty = on
	s.upkeep.syncer.ForgetSections()
}

// SetUntimed is for a drill, which lifts its radio's limits while it skips time. While untimed is true, the server learns
// nothing of any phone's speed.
func (s *Server) SetUntimed(untimed func() bool) {
	s.air.transfers.SetUntimed(untimed)
	s.members.hubs.Untimed = untimed
}
