package mesh

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	presentEvery    = 30 * time.Second
	presentPerPhone = 600 * time.Millisecond // in a crowd, so that reports take a hundredth of the air at most
	answerTimeout   = 8 * time.Second
	// A hub that has let the phone down is forgiven after this long. Authors then come back to one hub, whose batches serve them all.
	forgiveAfter = time.Minute
)

// A route is what a member knows of one of its hubs.
type route struct {
	hub      wire.Hub
	crew     []event.PhoneID
	answered bool // it has named a crew

	busy, shortOfAir bool // as it said then

	told    wire.Present  // what this phone last said of itself
	dueAt   time.Duration // when it must say so again
	putOff  bool          // that time has been moved once
	asking  bool          // the answer has not come
	askedAt time.Duration // by Mesh.running

	watch
	refusals map[refusalKey]*refusal
}

// routes lists the links to hubs, in the order in which they are used: by rank, unless one has let the phone down more lately.
func (m *Mesh) routes() (routes []*link) {
	for _, l := range m.links {
		if l.route != nil {
			routes = append(routes, l)
		}
	}
	slices.SortStableFunc(routes, func(a, b *link) int {
		return cmp.Or(cmp.Compare(a.route.outrunAt, b.route.outrunAt), a.route.hub.Compare(b.route.hub))
	})
	return routes
}

// reportPresence tells each hub of any change in this phone, and now and then that it is still there.
func (m *Mesh) reportPresence() {
	for _, l := range m.routes() {
		r := l.route
		if r.told.Idle && m.standsIn() && !r.putOff || r.dueAt != 0 && m.now-r.dueAt > live.StoodStill && !r.putOff {
			// Phones lose their server together, and may stand still together. Their reports would fill the channel for half a second.
			r.dueAt, r.putOff = m.now+m.spread(m.perPhone(presentPerPhone)/2), true
		}
		tooLong := r.told.TooLong
		if m.standsIn() && (l.twin == nil || len(m.hub.members) > 1) || m.now >= r.dueAt { // it takes some work to find
			tooLong = m.tooLong()
		}
		changed := l.twin != nil && r.told.Idle == m.standsIn() || !r.told.Self.Equal(m.self) || r.told.TooLong != tooLong
		if r.asking || !changed && m.now < r.dueAt {
			continue
		}
		r.told = wire.Present{Self: m.self, TooLong: tooLong, Holders: m.author.tally.holders(), Idle: !m.standsIn()}
		r.asking, r.askedAt, r.putOff = true, m.running, false
		every := m.presentInterval(r.told.Idle)
		if m.author.stuck { // the answer may name a better crew
			every = presentEvery
		}
		r.dueAt = m.now + every - m.spread(every/4)
		m.send(l, new(r.told))
	}
}

func (m *Mesh) presentInterval(idle bool) time.Duration {
	if idle {
		return idlePresentEvery
	}
	return max(presentEvery, m.perPhone(presentPerPhone))
}

func (m *Mesh) fromHub(l *link, message wire.Message) error {
	switch message := message.(type) {
	case *wire.Crew:
		return m.onCrew(l, message)
	case *wire.Forwards:
		m.onForwards(l, message)
	case *wire.ServerFound:
		m.out.SeekServer = m.out.SeekServer || m.serverless()
		m.serverFoundTo = m.now + time.Minute
		m.view.HubFoundServer(l.viewRoute().Link)
	case *wire.Probed:
		return m.onProbed(l, message)
	case *wire.Replies:
		for _, reply := range message.Replies {
			m.onReply(l, reply)
		}
	default:
		return errOutOfTurn
	}
	return nil
}

func (m *Mesh) onCrew(l *link, crew *wire.Crew) error {
	if len(crew.Holders) > crewSize || max(len(crew.Hubs), len(crew.Here), len(crew.Away)) > wire.MaxNamed {
		return errMalformed
	}
	r := l.route
	wasSlow := r.hub.Slow
	if r.asking && l.twin == nil {
		m.channel.noteRoundTrip(l, r.askedAt, m.running)
	}
	m.known.changed = m.known.changed || !r.answered
	r.crew, r.answered, r.asking = m.inOrderOfUse(crew, l.peer), true, false
	r.busy, r.shortOfAir = crew.Busy, crew.ShortOfAir
	if l.target != nil {
		l.target.failures = 0
	}
	if len(crew.Hubs) > 0 && crew.Hubs[0].Phone == l.peer {
		r.hub = crew.Hubs[0]
		m.rerank(r.hub)
		m.Discovered(crew.Hubs[1:])
	}
	m.author.tally.notePresence(m.now, crew.Here, crew.Away)
	if r.hub.Slow && !wasSlow && l.target != nil {
		m.leaveSlowHub(l)
	}
	return nil
}
