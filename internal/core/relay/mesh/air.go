package mesh

import (
	"slices"
	"time"
)

// When the air is short, first copies go first, then the live view, and then further copies. Every batch of copies is answered,
// so a hub can time the channel by those. It takes many late writes to show a queue: a few may only have a slow holder or link.

const (
	// The channel is full once so many new writes have waited so long for any holder but the hub.
	queuedOffers = 8
	queuedAfter  = 350 * time.Millisecond
	// Air counts as short for a while after a queue. That doubles if the next comes soon after, as it does on a narrow channel.
	leastShortFor = 5 * time.Second
	mostShortFor  = 80 * time.Second
	// A hub is busy while it has passed on so many new writes within busyOver. Their fifth and sixth copies would take about
	// a fiftieth of a 20 Mbit/s channel, and three times that at a site's peak.
	busyOffers = 200
	busyOver   = 10 * time.Second
	// Once there is air again, authors come back to their further copies one by one, within this long for each phone.
	resumePerPhone = 100 * time.Millisecond
)

// air is what a hub has measured of its channel. Its times are by Mesh.running.
type air struct {
	crossings    []*crossing     // the oldest first
	begun        []time.Duration // when the last few did, the oldest first
	answeredTo   time.Duration   // when the newest batch was sent that any has answered
	lag          time.Duration   // how long holders have lately taken, the slow ones too
	queuedAt     time.Duration   // when new writes last waited for the air
	shortUntil   time.Duration
	shortFor     time.Duration
	ampleAnswers int           // how many holders have given while air was not short
	slowSince    time.Duration // when the present run of slow answers began; zero if the last was prompt
}

// A crossing is a live offer's time on the air, until the first of its other holders has answered.
type crossing struct {
	since time.Duration
	over  bool
}

func (a *air) beginCrossing(now time.Duration) *crossing {
	a.begun = append(a.begun[max(0, len(a.begun)+1-busyOffers):], now)
	a.crossings = append(slices.DeleteFunc(a.crossings, func(c *crossing) bool { return c.over }), &crossing{since: now})
	return a.crossings[len(a.crossings)-1]
}

func (a *air) busy(now time.Duration) bool {
	return len(a.begun) == busyOffers && now-a.begun[0] < busyOver
}

func (c *crossing) end() {
	if c != nil {
		c.over = true
	}
}

// queued reports whether new writes are waiting for the air.
func (a *air) queued(now time.Duration) bool {
	late := 0
	for _, c := range a.crossings {
		if !c.over && now-c.since > queuedAfter {
			late++
		}
	}
	return late >= queuedOffers && a.lag > queuedAfter
}

func (a *air) noteShort(now time.Duration) {
	switch {
	case a.shortFor == 0 || now > a.shortUntil+mostShortFor/4:
		a.shortFor = leastShortFor
	case now > a.shortUntil:
		a.shortFor = min(2*a.shortFor, mostShortFor)
	}
	a.shortUntil = now + a.shortFor
}

// justQueued reports whether there has been a queue in the last few seconds.
func (a *air) justQueued(now time.Duration) bool {
	return a.queuedAt != 0 && now-a.queuedAt < leastShortFor
}

// timeBatch notes that a holder has answered its oldest batch.
func (m *Mesh) timeBatch(holder *link) {
	s, a := holder.seat, &m.hub.air
	if len(s.batches) == 0 {
		return
	}
	sent := s.batches[0]
	if m.congested() {
		a.queuedAt = m.running
		a.noteShort(m.running)
	} else if m.running < a.shortUntil && m.view.Backlogged() { // there is no queue only because the view is giving way
		a.noteShort(m.running)
	}
	if s.batches = s.batches[1:]; holder.twin != nil {
		return
	}
	m.channel.trip = roundTrip{link: holder, began: sent, took: m.running - sent} // it may show that this phone's own hub is gone
	a.lag, a.answeredTo = max(m.running-sent, a.lag*15/16), max(a.answeredTo, sent)
	if m.running > a.shortUntil {
		a.ampleAnswers++
	}
	m.considerSteppingDown()
}

// congested reports whether this hub's copies are being held up just now. The live view gives way to them.
func (m *Mesh) congested() bool {
	return m.inCrowd() && m.hub.air.queued(m.running)
}

// jammed is congested for a member: it is in a crowd, and its own new writes are waiting long to be copied.
func (m *Mesh) jammed() bool {
	c, p := &m.channel, m.inFlight(liveLane)
	lately := c.lag > jammedLag && m.running-c.lagAt < 4*jammedLag
	return m.inCrowd() && !m.airToSpare() && (lately || p != nil && m.running-p.sentAt > jammedLag)
}

func (m *Mesh) hubShortOfAir() bool { return m.running < m.hub.air.shortUntil || m.congested() }

// airToSpare reports whether the phone may send what can wait: whether neither it nor any of its hubs is short of air.
func (m *Mesh) airToSpare() bool {
	for _, l := range m.links {
		if l.route != nil && l.twin == nil && l.route.shortOfAir {
			return false
		}
	}
	return !m.hubShortOfAir()
}

// mayAddCopies reports whether an author may ask for more copies than make a write safe from one loss.
func (m *Mesh) mayAddCopies() bool {
	busy := slices.ContainsFunc(m.links, func(l *link) bool { return l.route != nil && l.route.busy })
	return m.serverless() && m.airToSpare() && !busy && (!m.inCrowd() || m.now-m.author.shortAt > m.spread(m.perPhone(resumePerPhone)))
}
