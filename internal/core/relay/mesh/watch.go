package mesh

import (
	"slices"
	"time"

	"lifeboat/internal/format/wire"
)

// This file tells a hub that is gone from a channel that is full. No wait can: on a full channel every hub is late for every
// phone at once, and if each then sent its writes again, or dialled another hub, the channel would stay full for good.
//
// So a wait only ever leads to a probe, which is a few bytes, and of which a link has one at a time. A hub is left on evidence:
//
//   - It is outrun: another phone, asked no sooner, has answered in a small part of the time that this one has been silent.
//   - It answers a probe, and has neither replied to an offer that came before that, nor still has it.
//
// All times here are by Mesh.running.

const (
	// A hub is probed once it has owed something for this long, or for twice as long as copies have lately taken.
	leastPatience = 400 * time.Millisecond
	// A part of a backlog or a picture waits its turn at the hub, and nobody is watching it.
	bulkPatience = 10 * time.Second
	// A hub is outrun once it has been silent for so many times another's round trip, and this margin for a radio that dozes.
	outrunFactor = 3
	outrunMargin = 300 * time.Millisecond
	// A phone with no other hub to ask dials one. In a crowd, phones wait for up to this much longer for each.
	doubtPerPhone = 5 * time.Millisecond
	// Staff are told that a hub is out of touch once it has been silent for this much longer than is usual.
	outOfTouchAfter = 2 * time.Second
	// On a full channel, a message may wait this long for each phone that shares it.
	queuePerPhone = 50 * time.Millisecond
	// A phone in a crowd bears with a full channel for this long before it tries a new link or subscription.
	longestJam = time.Minute
	// An honest hub has replied to a part within this time, whatever its holders do. One that keeps promising to is left.
	longestLivePart = 30 * time.Second
	longestBulkPart = 5 * time.Minute
)

// channelTimes is what a member has measured of the channel.
type channelTimes struct {
	lag   time.Duration // how long live writes have lately taken to be copied
	lagAt time.Duration // when the last was
	trip  roundTrip     // the last to any other phone
}

type roundTrip struct {
	link        *link
	began, took time.Duration
}

// noteLag lets the estimate rise at once, and fall by halves.
func (c *channelTimes) noteLag(sent, now time.Duration) { c.lag, c.lagAt = max(now-sent, c.lag/2), now }

func (c *channelTimes) noteRoundTrip(l *link, began, now time.Duration) {
	c.trip = roundTrip{link: l, began: began, took: now - began}
	c.lag = max(c.lag*7/8, 2*c.trip.took) // a write goes twice as far
}

// outruns reports whether some other phone's answer shows that a peer, which was asked at some time, should have answered too.
func (c *channelTimes) outruns(peer *link, askedAt, silence time.Duration) bool {
	t := c.trip
	return t.link != nil && t.link != peer && t.began >= askedAt && silence > outrunMargin+outrunFactor*t.took
}

func (c *channelTimes) patience() time.Duration { return max(leastPatience, 2*c.lag) }

// A watch is what a member knows of whether one of its hubs is still there.
type watch struct {
	awaited      bool // the live view has asked it something, and it has not spoken since
	awaitedSince time.Duration
	probing      bool
	probedAt     time.Duration
	outrunAt     time.Duration // zero unless it has lately been outrun
}

func (w *watch) await(now time.Duration) {
	if !w.awaited {
		w.awaited, w.awaitedSince = true, now
	}
}

// watchHubs probes a hub that is overdue, and the others if it does not answer as soon as is usual. It takes the parcels away from any that has been outrun.
func (m *Mesh) watchHubs() {
	routes := slices.DeleteFunc(m.routes(), func(l *link) bool { return l.twin != nil })
	for _, l := range routes {
		if m.overdue(l) {
			m.probe(l)
		}
		if r := l.route; r.probing && !m.outrun(l) && m.unansweredFor(l) >= m.channel.lag {
			for _, witness := range routes {
				if witness.route.probedAt < r.probedAt {
					m.probe(witness)
				}
			}
		}
	}
	for _, l := range routes {
		switch r := l.route; {
		case m.outrun(l):
			if r.outrunAt < l.spokeAt {
				r.outrunAt, m.known.changed = m.running, true
				m.abandonParcels(l)
				m.view.Renew()
			}
		case m.running-r.outrunAt > forgiveAfter:
			r.outrunAt = 0
		}
	}
}

// overdue reports whether a hub should be probed. While it keeps answering, the probes grow further apart.
func (m *Mesh) overdue(l *link) bool {
	r := l.route
	late := func(since, patience time.Duration) bool {
		return m.running-max(since, r.probedAt) > max(patience, r.probedAt-since)
	}
	if r.probing {
		return false
	}
	if r.awaited && late(r.awaitedSince, 2*m.channel.patience()) || r.asking && r.answered && late(r.askedAt, 2*m.channel.patience()) {
		return true
	}
	return slices.ContainsFunc(m.author.parcels, func(p *parcel) bool {
		if p.via != l || !p.underWay() {
			return false
		}
		if p.lane == liveLane && !m.author.copied.Covers(p.ids) {
			return late(p.sentAt, m.channel.patience())
		}
		return late(p.sentAt, bulkPatience)
	})
}

func (m *Mesh) probe(l *link) {
	r := l.route
	if r.probing || !r.answered {
		return
	}
	r.probing, r.probedAt = true, m.running
	for _, p := range m.author.parcels {
		p.probed = p.probed || p.via == l
	}
	m.send(l, &wire.Probe{})
}

// onProbed ends the link of a hub that has lost an offer.
func (m *Mesh) onProbed(l *link, answer *wire.Probed) error {
	r := l.route
	if !r.probing {
		return errOutOfTurn
	}
	r.probing = false
	m.channel.noteRoundTrip(l, r.probedAt, m.running)
	for _, p := range m.author.parcels {
		longest := longestBulkPart
		if p.lane == liveLane {
			longest = longestLivePart
		}
		if p.via == l && p.underWay() && p.probed && (!slices.Contains(answer.Pending, p.number) || r.probedAt-p.sentAt > longest) {
			l.target.demotedUntil = m.now + demotedFor
			return errLostOffer
		}
	}
	return nil
}

// unansweredFor is how long a hub that should have answered at once has said nothing. One that still sends other things is
// not gone: its answer is in the queue behind them.
func (m *Mesh) unansweredFor(l *link) time.Duration {
	switch r := l.route; {
	case r.asking && !r.answered:
		return m.running - r.askedAt
	case r.probing:
		return m.running - max(r.probedAt, l.spokeAt)
	}
	return 0
}

// doubted reports whether a hub has been silent for long enough that another is worth a dial.
func (m *Mesh) doubted(l *link) bool {
	return m.unansweredFor(l) > outrunMargin+m.channel.lag+m.spread(m.perPhone(doubtPerPhone)) || m.outrun(l)
}

// outrun reports whether a hub's silence is its own fault, and not the channel's. That stands until it speaks.
func (m *Mesh) outrun(l *link) bool {
	r := l.route
	return r.probing && (r.outrunAt >= l.spokeAt || m.channel.outruns(l, r.probedAt, m.unansweredFor(l)))
}

func (m *Mesh) inTouchWith(c *candidate) bool {
	return c.answered() && !m.outrun(c.link) && m.unansweredFor(c.link) < outOfTouchAfter+m.channel.lag
}

// viewLag is how long the live view should bear with a late hub. In a crowd it waits for one to be outrun, since a new
// subscription takes far more air than a probe.
func (m *Mesh) viewLag() time.Duration {
	if !m.inCrowd() || slices.ContainsFunc(m.links, func(l *link) bool { return l.route != nil && m.outrun(l) }) {
		return m.channel.lag
	}
	if !m.airToSpare() {
		return longestJam
	}
	return m.channel.lag + m.perPhone(queuePerPhone)
}
