package flow

import (
	"slices"
	"time"
)

const (
	// A sender has this much airtime in flight beyond its round trip, so that its next request is in hand in time.
	inHand = 23 * time.Millisecond
	// A pacer that has had nothing to do for this long looks for more channels as often as a new one.
	idleAfter = 200 * time.Millisecond
	// So many slow phones may be being woken on one channel, while none is sending.
	slowWaking = 2
	// A request that has brought nothing for so many windows is behind messages that no pacer asked for.
	queuedWindows = 4
	// Requests that come to less of a sender than this are only keeping phones awake.
	leastSender = 0.1
)

// A Pacer is the requests that are in flight to one part of a network.
type Pacer struct {
	*Network
	requests   []*Request    // the oldest first
	latency    time.Duration // the running mean of how long they take
	asked      time.Duration // when the last request was made
	answered   time.Duration // when the newest that has brought anything was made
	arrived    time.Duration // when anything last came
	spaced     time.Duration // when the next may be made, on a long path
	yieldUntil time.Duration // when movable transfers stop making way
	channels   channels
	waits      waits
}

// Latency is how long requests have been taking.
func (p *Pacer) Latency() time.Duration { return p.latency }

// Depth is about how many requests may be in flight at once.
func (p *Pacer) Depth() int {
	return int(p.allowed(p.asked)*float64(p.trip()+p.hand())/float64(p.unit()) + 0.5)
}

// allowed is how many phones may be sending at full speed.
func (p *Pacer) allowed(now time.Duration) float64 {
	if p.AllFar() {
		return 1
	}
	path := float64(max(p.trip()-nearTrip, 0))
	hand := float64(p.hand() + nearTrip)
	inHand, onPath := p.channels.senders(now, p.trip())
	return (inHand*hand + onPath*path) / (hand + path)
}

// trip is the longest round trip that this pacer's phones are taken to have.
func (p *Pacer) trip() time.Duration {
	if p == p.Near && p.AnyFar() {
		return min(p.paths.near(), farTrip)
	}
	return p.paths.longest()
}

func (p *Pacer) hand() time.Duration { return max(inHand, 2*p.unit()) + 2*p.host.usual }

// window is the airtime in flight with which a phone fills a channel by itself. A longer trip is a less even one.
func (p *Pacer) window(l *Link) time.Duration { return p.paths.trip(l)*11/10 + p.hand() }

// A load is what is in flight.
type load struct {
	airtime time.Duration
	senders float64 // how many phones at full speed that is worth
	movable float64 // of those
	queued  float64 // of those, in requests that have long been waiting for the air
	unheard int     // requests that are left out, because their phones seem not to hear
}

func (p *Pacer) load(now time.Duration) (total load) {
	unit := p.unit()
	for _, r := range p.requests {
		if r.discounted {
			continue
		}
		if total.unheard < 3*p.mostWaking() && p.unheard(now, r) {
			total.unheard++
			continue
		}
		left := r.left(now, unit)
		share := min(float64(left)/float64(p.window(r.link)), 1)
		total.airtime += left
		total.senders += share
		if r.movable {
			total.movable += share
		}
		if r.movable && r.Quiet(now) > queuedWindows*p.window(r.link) {
			total.queued += share
		}
	}
	return total
}

// CanAsk reports whether another request may be made. While nothing at all arrives it lets one through at growing
// intervals, to learn whether the phones or the channel are to blame.
func (p *Pacer) CanAsk(now time.Duration) bool {
	if len(p.requests) == 0 {
		return true
	}
	if now < p.spaced {
		return false
	}
	timedAny := p.newestAnswered > 0 // the very first is timed alone
	if timedAny && p.hasRoom(now, p.load(now).senders) {
		return true
	}
	p.throughput.full = p.throughput.full || timedAny
	since := max(p.arrived, p.channels.began)
	last := p.requests[len(p.requests)-1]
	patience := max(max(p.trip(), p.paths.base)+p.unit()*3/2+last.patience, min((p.asked-since)/2, 2*time.Second))
	return now-max(p.asked, since) > patience+queuedWindows*p.queue(now)
}

func (p *Pacer) hasRoom(now time.Duration, senders float64) bool {
	halfRequest := float64(p.unit()/2) / float64(p.trip()+p.hand())
	return senders+halfRequest <= p.allowed(now)
}

// CanPass reports whether there would be room but for movable requests that are stuck in a queue. A crowd of apps can keep
// those waiting for seconds, and what only one phone can send must not wait until they end before it joins that queue.
func (p *Pacer) CanPass(now time.Duration) bool {
	load := p.load(now)
	return load.queued > 0 && !p.AnyFar() && p.hasRoom(now, load.senders-load.queued)
}

// Free reports whether a link may have another request in flight. It is movable if another phone could take it instead.
func (p *Pacer) Free(now time.Duration, l *Link, movable bool) bool {
	window := p.window(l)
	switch {
	case movable && p.resting(now, l):
		return false
	case movable && l.inFlight == 0 && p.queue(now) > 0 && p.load(now).movable > leastSender: // it would add a turn to every round
		return false
	case l.inFlight == 0:
		return !p.Slow(l) || p.channels.several() || p.slowTurn(now)
	case !l.Measured(), p.Slow(l), p.doze.likely(now - l.heard - p.paths.trip(l)):
		return false
	case p.AllFar():
	case p.channels.looking(now, p.trip()):
		window = window/3 + p.unit()/4 // three phones share the room, and may be on three channels
	case movable && l.crowded > 0 && p.channels.several() && !p.channels.checking(now):
		window /= 2
	}
	return l.inFlight+p.unit()/2 <= window
}

// slowTurn reports whether a slow phone may be asked. Each one that is sending adds its long turn to every hop of a
// live write, so they send one at a time.
func (p *Pacer) slowTurn(now time.Duration) bool {
	waking := 0
	for _, r := range p.requests {
		switch {
		case r.discounted || !p.Slow(r.link):
		case p.unheard(now, r):
			waking++
		case r.left(now, p.unit()) > 2*p.unit():
			return false
		}
	}
	return waking < slowWaking
}

// Overtaken reports whether a later request has been answered and this one has not. Then it is the phone that is late,
// and not the channel that is full.
func (p *Pacer) Overtaken(r *Request) bool { return r.asked < p.answered }

// Ask notes a request.
func (p *Pacer) Ask(now time.Duration, l *Link, order Order) *Request {
	if p.asked == 0 || len(p.requests) == 0 && now-p.arrived > idleAfter {
		p.channels.began = now
	}
	if p == p.Far && len(p.requests) == 0 && now-p.arrived > idleAfter {
		p.throughput.since = 0
	}
	r := &Request{
		link: l, bytes: order.Bytes, airtime: p.Airtime(l, order.Bytes), movable: order.Movable, untimed: p.untimed(),
		asked: now, ahead: p.load(now).airtime, own: l.inFlight, crossed: p.crossed(now), chatter: p.chatter,
		silence: now - l.heard, asleep: p.doze.likely(now - l.heard), unready: order.Unready || !l.Awake(now),
	}
	r.patience = r.airtime
	if !l.Awake(now) {
		r.patience = p.unit()
	}
	p.requests = append(p.requests, r)
	p.asked = now
	if p.trip() > p.hand() {
		// A whole window at once would queue for as long as the path is. This lets it out a little faster than it drains.
		p.spaced = max(p.spaced, now-p.hand()) + time.Duration(float64(r.airtime)/(1.25*p.allowed(now)))
		p.spaced = min(p.spaced, now+p.hand())
	}
	l.inFlight += r.airtime
	return r
}

// Began notes that the first of a request's bytes have come, and how many it will have in all.
func (p *Pacer) Began(now time.Duration, r *Request, bytes int) {
	p.heard(now, r)
	airtime := p.Airtime(r.link, bytes)
	r.link.inFlight += airtime - r.airtime
	r.airtime = airtime
	r.bytes = bytes
	r.began = now
}

func (p *Pacer) heard(now time.Duration, r *Request) {
	if r.began == 0 {
		r.overtaken = p.newestAnswered - r.asked
	}
	p.newestAnswered = max(p.newestAnswered, r.asked)
	p.answered = max(p.answered, r.asked)
	p.arrived = max(p.arrived, now)
	r.link.heard = now
}

// Done ends a request. The spread is how long its last bytes came after its first, at whichever end they arrived.
func (p *Pacer) Done(now time.Duration, r *Request, spread time.Duration) {
	took := now - r.asked
	p.heard(now, r)
	if r.untimed || p.untimed() {
		p.Cancel(r)
		r.regrow()
		return
	}
	if p.AllFar() {
		p.timeShared(now, r, spread)
	} else {
		p.timeBytes(now, r, spread)
	}
	p.Cancel(r)
	r.regrow()
	p.timeTrip(now, r, took-spread)
	p.timeWaking(now, r, took-spread)
	if p.Slow(r.link) {
		return
	}
	p.timeCrowd(now, r)
	if r.bytes > 2*aggregate && !p.AnyFar() {
		p.waits.note(now, min(spread-r.airtime, p.chatterSince(r)))
		p.host.note(r.airtime, spread, p.chatterSince(r))
	}
	if !r.unready || took < p.window(r.link) {
		p.latency += (took - p.latency) / 8
	}
}

// Cancel forgets a request that will never be answered.
func (p *Pacer) Cancel(r *Request) {
	p.requests = slices.DeleteFunc(p.requests, func(other *Request) bool { return other == r })
	r.link.inFlight -= r.airtime
}
