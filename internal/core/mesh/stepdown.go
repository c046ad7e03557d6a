package mesh

import "time"

// A hub whose radio is too slow for its members fills the channel for everyone. No server may have measured it, or it may
// have been carried to the edge of the range since. Members cannot tell which hub is to blame, as every answer is then late.
// So a busy hub times its own holders, and steps down by calling itself slow.
const (
	// It does so once every batch for slowSpell has taken longer than slowAnswer. A good hub is that busy for about five
	// seconds, as 180 phones dial it.
	slowAnswer = 600 * time.Millisecond
	slowSpell  = 10 * time.Second
	// A hub with fewer members than this is not what fills the channel.
	busyMembers = 24
	// If so many hubs have stepped down already, the channel is simply too narrow, and another move would only add handshakes.
	maxStepDowns = 2
)

// timeBatch notes that a holder has answered its oldest batch, and steps down if it is time to.
func (m *Mesh) timeBatch(holder *link) {
	h, s := &m.hub, holder.seat
	if len(s.batches) == 0 {
		return
	}
	sent := s.batches[0]
	s.batches = s.batches[1:]
	if holder.twin == nil {
		h.answeredTo, h.lag = max(h.answeredTo, sent), max(m.running-sent, h.lag*7/8)
	}
	if m.running-sent > slowAnswer && h.slowSince != 0 && len(h.members) >= busyMembers {
		h.congestedUntil = max(h.congestedUntil, m.now+min(m.running-sent, lateAfter))
	}
	_, better := m.countHubs()
	switch {
	case holder.twin != nil: // that answer did not cross the air
	case m.running-sent <= slowAnswer:
		h.slowSince = 0
	case h.slowSince == 0, better > 0: // members use the best hub, so any other is not what fills the channel
		h.slowSince = m.running
	case m.running-h.slowSince > slowSpell && len(h.members) >= busyMembers && !m.self.Slow && m.known.steppedDown < maxStepDowns:
		m.self.Slow = true
		h.crew.told, h.crew.tellAt = nil, 0 // so that every member hears at once
	}
}

// leaveSlowHub leaves a hub that was taken for a fast one, and now says that it is slow. No handshake gets through until
// its members have gone, so the phone leaves first, and dials in its turn. If there is no better hub, it dials this one again.
func (m *Mesh) leaveSlowHub(l *link) {
	k := &m.known
	k.steppedDown++
	m.close(l)
	// Dials on the full channel failed through no fault of the other hubs. If they counted, the phones would scatter.
	for _, c := range k.candidates {
		c.failures, c.restUntil, c.freshUntil = 0, 0, 0
	}
	k.handshakes, k.turnAt = 0, m.now+m.spread(m.perPhone(greetingPerPhone))
	m.jam.since = m.running // the next hub has a backlog to clear
}
