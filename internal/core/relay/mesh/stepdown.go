package mesh

import "time"

// A hub whose radio is too slow for its members fills the channel for everyone. No server may have measured it, or it may
// have been carried to the edge of the range since. Members cannot tell which hub is to blame, as every answer is then late.
// So a busy hub times its own holders, and steps down by calling itself slow.
const (
	// It does so once its holders have taken longer than slowAnswer for the whole of slowSpell.
	slowAnswer = 600 * time.Millisecond
	slowSpell  = 12 * time.Second
	// A hub that has never had air to spare is more likely on a narrow channel, where a move would only add handshakes. It
	// waits so many times as long, for that channel's first rush to pass.
	neverAmpleFactor = 3
	manyAnswers      = 500 // about a quarter of a minute's, on a busy site
	// If so many hubs have stepped down already, the channel is simply too narrow, and another move would only add handshakes.
	maxStepDowns = 2
)

// considerSteppingDown follows each holder's answer.
func (m *Mesh) considerSteppingDown() {
	h, spell := &m.hub, slowSpell
	if h.air.ampleAnswers < manyAnswers {
		spell *= neverAmpleFactor
	}
	switch _, better := m.countHubs(); {
	case !m.answersSlowly():
		h.air.slowSince = 0
	case h.air.slowSince == 0, better > 0: // members use the best hub, so any other is not what fills the channel
		h.air.slowSince = m.running
	case m.running-h.air.slowSince > spell && len(h.members) >= crowdSize && !m.self.Slow && m.known.steppedDown < maxStepDowns:
		m.self.Slow, h.crew.tellAt = true, 0
	}
}

// answersSlowly reports whether the hub's holders are slow. They may be less so only because the live view has given way
// to them, which on a channel that once had room is as bad a sign.
func (m *Mesh) answersSlowly() bool {
	air := &m.hub.air
	return air.lag > slowAnswer || air.lag > slowAnswer/3 && air.ampleAnswers >= manyAnswers && m.view.Narrowed()
}

// leaveSlowHub leaves a hub that was taken for a fast one, and now says that it is slow. Handshakes crawl until its members
// have gone, so the phone leaves first, and dials in its turn. If there is no better hub, it dials this one again.
func (m *Mesh) leaveSlowHub(l *link) {
	k := &m.known
	k.steppedDown++
	m.close(l)
	// Dials on the full channel failed through no fault of the other hubs. If they counted, the phones would scatter.
	for _, c := range k.candidates {
		c.failures, c.restUntil, c.freshUntil = 0, 0, 0
	}
	k.shortSince = m.now // or all would dial their second hubs together, once the gap after the first had passed
	k.handshakes, k.turnAt = 0, m.now+m.spread(m.perPhone(greetingPerPhone))
}
