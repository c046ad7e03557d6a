package server

import (
	"slices"
	"sync"
	"time"

	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/rebuild/planner"
	"lifeboat/internal/core/server/stamping/outboxes"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// afterRebuild reports whether a phone that turns up now is too late for the site to wait for its outbox.
func (s *Server) afterRebuild() bool { return s.roll.Over() && !s.wasWorking }

func (s *Server) onWaiting(c *session, m *wire.Waiting) {
	s.writes.outboxes.Waiting(c, m, s.afterRebuild())
	for u := range s.air.transfers.Uploads() {
		if u.Peer == c.Peer && uploadOf(u).isOutbox() {
			u.Awaited = true
		}
	}
}

// askOutbox asks for a batch of one kind, and returns the airtime of the request.
func (s *Server) askOutbox(m *transfer.Medium, kind transfer.Kind) time.Duration {
	if !s.writes.outboxes.Any() {
		return 0
	}
	turn := s.outboxTurn()
	turn.Kind = kind
	turn.OnMedium = func(h *client) bool { return s.mediumOf(h) == m }
	if kind != transfer.LiveOutboxes && (s.writes.replicator.NamingBehind() || m.Dozing(s.now.Mono)) {
		return 0
	}
	c := s.writes.outboxes.Next(turn)
	if c == nil {
		return 0
	}
	kind, leaveOut := s.writes.outboxes.Start(c, turn.HistoryComing())
	first, airtime := s.startUpload(&upload{Upload: transfer.Upload{Expected: s.writes.outboxes.ExpectedBytes(c)}, session: c}, kind)
	s.tellTaken(c, false)
	s.sendNow(c, &wire.AskOutbox{Read: first, Held: leaveOut, Most: s.writes.outboxes.Most(c)})
	return airtime
}

// outboxTurn says what history is still to come, for those who decide which waiting writes to ask for.
func (s *Server) outboxTurn() outboxes.Turn {
	// The last server's keepers have found this one, and said what they hold, within about this long.
	const keepersReportIn = 600 * time.Millisecond
	fetching := s.rebuild.planner
	return outboxes.Turn{
		HistoryComing: sync.OnceValue(func() bool { return fetching.Busy() || s.ledger.Behind() }),
		TailComing:    sync.OnceValue(func() bool { return fetching.Stage() == planner.Tail || s.absorbingTail() }),
		EndComing: sync.OnceValue(func() bool {
			unsurveyed := s.rebuild.fetcher.Stale() && fetching.EndMoved(s.history.Extent, s.terms.Open())
			return s.terms.SinceRoster() < keepersReportIn && s.terms.Listening() || unsurveyed || fetching.EndComing() || s.absorbingTail()
		}),
	}
}

func (s *Server) absorbingTail() bool {
	return slices.ContainsFunc(s.history.Extent, func(term event.Span) bool {
		return term.Term != s.terms.Open() && s.ledger.Absorbing(term.Last().Page())
	})
}

// unplacedComing reports whether the site is waiting for writes that no page would show a chart to lack.
func (s *Server) unplacedComing() bool {
	return s.writes.outboxes.UnplacedComing() || s.writes.holders.NewsComing()
}
