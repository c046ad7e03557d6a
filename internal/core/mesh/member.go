package mesh

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/core/live"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	presentEvery  = 30 * time.Second
	answerTimeout = 8 * time.Second
	// A hub is left once so many offers in a row have come to nothing.
	maxStrikes = 3
	// Fewer are forgiven after this long. Authors then come back to one hub, whose batches serve them all.
	forgiveAfter = time.Minute
)

// A route is what a member knows of one of its hubs.
type route struct {
	hub      wire.Hub
	crew     []event.PhoneID
	answered bool // it has named a crew

	told    wire.Present  // what this phone last said of itself
	dueAt   time.Duration // when it must say so again
	putOff  bool          // that time has been moved once
	asking  bool          // the answer has not come
	askedAt time.Duration // by Mesh.running

	strikes  int
	struckAt time.Duration // by Mesh.running; zero if never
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
		return cmp.Or(cmp.Compare(a.route.struckAt, b.route.struckAt), a.route.hub.Compare(b.route.hub))
	})
	return routes
}

// reportPresence tells each hub of any change in this phone, and now and then that it is still there.
func (m *Mesh) reportPresence() {
	for _, l := range m.routes() {
		r := l.route
		if r.strikes < maxStrikes && m.running-r.struckAt > forgiveAfter {
			r.struckAt = 0
		}
		if r.dueAt != 0 && m.now-r.dueAt > live.StoodStill && !r.putOff && m.needsHubs() {
			// If many phones have stood still together, their reports would fill the channel for half a second.
			r.dueAt, r.putOff = m.now+m.spread(min(m.perPhone(spreadPerPhone), presentEvery/2)), true
		}
		tooLong := 0
		if l.twin == nil || len(m.hub.members) > 1 { // an idle hub has no use for its own room, which takes some work to find
			tooLong = m.tooLong()
		}
		changed := !r.told.Self.Equal(m.self) || r.told.TooLong != tooLong
		if r.asking || !changed && (m.now < r.dueAt || !m.needsHubs()) {
			continue
		}
		r.told = wire.Present{Self: m.self, TooLong: tooLong, Holders: m.author.tally.holders()}
		r.asking, r.askedAt, r.putOff = true, m.running, false
		r.dueAt = m.now + presentEvery - m.spread(presentEvery/4)
		m.send(l, new(r.told))
	}
}

func (m *Mesh) fromHub(l *link, message wire.Message) error {
	switch message := message.(type) {
	case *wire.Crew:
		return m.onCrew(l, message)
	case *wire.Forwards:
		m.onForwards(l, message)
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
		m.noteLag(2 * (m.running - r.askedAt)) // an offer goes twice as far, to the holders
		m.judgeHub(l)
	}
	m.known.changed = m.known.changed || !r.answered
	r.crew, r.answered, r.asking = crew.Holders, true, false
	if l.target != nil {
		l.target.failures = 0
	}
	if len(crew.Hubs) > 0 && crew.Hubs[0].Phone == l.peer {
		r.hub = crew.Hubs[0]
		m.rerank(r.hub)
		m.Discovered(crew.Hubs[1:])
	}
	m.author.tally.notePresence(m.now, crew.Here, crew.Away)
	m.followCrew(l)
	if r.hub.Slow && !wasSlow && l.target != nil {
		m.leaveSlowHub(l)
	}
	return nil
}

// unansweredFor is how long a hub that owes an answer has said nothing. One that still sends other things is not gone:
// its answer is in the queue behind them.
func (m *Mesh) unansweredFor(l *link) time.Duration {
	switch r := l.route; {
	case !r.asking:
		return 0
	case !r.answered:
		return m.running - r.askedAt
	default:
		return m.running - max(r.askedAt, l.spokeAt)
	}
}

// strike notes that an offer through a hub has come to nothing. The next goes through another, if there is one.
func (m *Mesh) strike(l *link) {
	r := l.route
	r.strikes++
	r.struckAt = m.running
	if !m.jammed() {
		m.view.Renew()
	}
	r.dueAt = 0 // if it does not answer that either, the link is closed
}

// judgeHub follows a hub's answer. If that came in good time, a full channel is not why its offers came to nothing.
func (m *Mesh) judgeHub(l *link) {
	if r := l.route; m.jammed() && 2*(m.running-r.askedAt) > livePatience {
		r.strikes, r.struckAt = 0, 0
	} else if r.strikes >= maxStrikes && l.target != nil {
		l.target.demotedUntil = m.now + demotedFor
		m.known.changed = true
	}
}
