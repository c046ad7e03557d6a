package sharebook

import (
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
)

// Shares of large bodies go in a sync, since a phone in a pocket sleeps once that has ended. They take only idle air, and the
// phone's next copy of the records waits behind them. So a sync is given no more of them than will soon have crossed.

const (
	// mostQueued bounds those that wait for the air, for all phones together.
	mostQueued = 16 << 20
	// leastRation is what a phone may be sent however long that queue is. It is enough for the newest bodies.
	leastRation = 64 << 10
	// longestRation is the airtime that one phone's may take.
	longestRation = 5 * time.Second
)

// queuedShares is the shares of large bodies in a session's last sync.
type queuedShares struct {
	bytes int64
	last  delivery.Ticket
}

func (s *Shares) noteQueued(c *clients.Session, bytes int64) {
	s.sessions.Of(c).large = queuedShares{bytes: s.queued(c) + bytes, last: s.lanes.LastTicket(c, delivery.Routine)}
}

func (s *Shares) queued(c *clients.Session) int64 {
	if q := s.sessions.Of(c).large; !s.lanes.Delivered(c, delivery.Routine, q.last) {
		return q.bytes
	}
	return 0
}

// ration is how many bytes of them a phone may be sent now, and whether the air is so busy that it should not come straight back.
func (s *Shares) ration(c *clients.Session) (bytes int64, busy bool) {
	left := int64(mostQueued)
	if s.AirWanted() {
		left = 0
	}
	for _, other := range s.lanes.Waiting(delivery.Routine) {
		if !other.Stalled {
			left -= s.queued(other)
		}
	}
	bytes = max(left, leastRation)
	inTime := float64(longestRation) / float64(s.Airtime(c, int(bytes)))
	return int64(float64(bytes) * min(inTime, 1)), left <= leastRation
}
