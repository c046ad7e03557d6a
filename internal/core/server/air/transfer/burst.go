package transfer

import "time"

// A short message needs no pacing, but a site's worth of them does. In a rebuild, every app is owed a list at the same moment.
// Sent together, those would queue for seconds ahead of each write and post. Late writes are then copied between phones, and
// their receipts carry more index, so the queue would feed itself.

// notWorthPacing is the most bytes that go at once even in a burst. To pace a message costs a turn, for its phone's answer.
const notWorthPacing = 2 << 10

// InBurst reports whether a short message for a screen must be paced, since so many others are waiting for one channel.
func (s *Scheduler) InBurst(now time.Duration, p *Peer, lane Kind, bytes int) bool {
	if lane != Listing && lane != Reading || bytes <= notWorthPacing {
		return false
	}
	m := s.mediumOf(p)
	return !m.Wired && m.OneNearChannel() && (m.Backlogged(now) || s.Downloads(Listing) > m.Depth())
}
