package flow

import (
	"cmp"
	"time"
)

const (
	// A phone is slow if its bytes take this many times a good phone's airtime.
	slowFactor = 4
	// ample, in nanoseconds a byte, is 20 Mbit/s. No phone is slow for falling short of a higher rate than that.
	ample = 400
	// leastCost, in the same unit, is the speed at which a request is as large as it may be.
	leastCost = float64(quantum) / mostRequest
	// A spread leaves out the first packet. Wi-Fi delivers a fast phone's packets together, at least aggregate bytes
	// of them, so a spread under leastSpread says only that the phone is about as fast as that.
	packet      = 1460
	aggregate   = 6 << 10
	leastSpread = 3 * time.Millisecond
	// jitter is how much a busy host may stretch a spread. It is taken off before a phone is called slow.
	jitter = 4 * time.Millisecond
	// leastTimed is the fewest bytes whose spread says anything of a phone's speed.
	leastTimed = 2 * packet
	// remembered is about how many bytes a phone's speed is worked out from.
	remembered = 96 << 10
	farTrip    = 90 * time.Millisecond
	// awakeFor is the least time that a phone's radio listens after it has sent something.
	awakeFor = 40 * time.Millisecond
)

// A Link is what is known of the radio path to one phone. It outlives connections.
type Link struct {
	cost     float64       // nanoseconds a byte, or zero
	trip     time.Duration // the shortest round trip on its present connection
	wait     time.Duration // how long its answers take to begin, beyond what other requests explain; a running mean
	timed    time.Duration // when its speed was last measured
	heard    time.Duration // when it last sent anything
	inFlight int           // requests
	queued   bool          // its last request met a long queue, so its access point has more than it needs
}

// Measured reports whether anything is known of the link's speed.
func (l *Link) Measured() bool { return l.cost > 0 }

// Heard notes a message from the phone.
func (l *Link) Heard(now time.Duration) { l.heard = now }

// Awake reports whether the phone's radio is sure to be listening. A dozing one hears nothing until the next beacon.
func (l *Link) Awake(now time.Duration) bool { return l.heard > 0 && now-l.heard < awakeFor }

// measure takes the time between the first and last bytes of one request. A queue ahead of the request does not
// lengthen that, and neither does a phone that is slow to answer.
func (p *Pacer) measure(l *Link, bytes int, spread time.Duration) {
	if bytes < leastTimed {
		return
	}
	l.timed = p.arrived
	senders := p.senders()
	cost := p.costOf(l, bytes, spread, float64(senders))
	weight := min(max(float64(bytes)/remembered, 0.3), 1)
	l.cost = cmp.Or(l.cost, cost)
	l.cost += weight * (cost - l.cost)
	switch {
	case p.best == nil || p.best == l || l.cost < p.good:
		p.best = l
		p.good = l.cost
	case p.Slow(l):
		p.good *= 1.005 // the best phone may have left, or the whole channel slowed
	case senders == 1:
		p.good = min(p.good*1.03, l.cost) // or it was timed too kindly
	}
}

// costOf is what one spread says of a link. Stations take turns, so the spread has the other senders' turns in it too.
// But those may be on other channels, so they excuse only so much.
func (p *Pacer) costOf(l *Link, bytes int, spread time.Duration, senders float64) float64 {
	timed := float64(bytes - packet)
	cost := max(float64(spread)/timed, float64(leastSpread)/float64(max(bytes, aggregate)), leastCost)
	slow := p.slowCost()
	switch {
	case l.Measured() && !p.Slow(l):
		return max(cost/senders, min(cost, l.cost))
	case p.best == nil || cost <= slow:
		return cost
	case float64(spread-jitter)/timed <= slow:
		return slow
	}
	return max(cost/min(senders, 2), 1.25*slow)
}

func (p *Pacer) slowCost() float64 { return slowFactor * max(p.good, ample) }

// senders is how many phones have requests in flight.
func (p *Pacer) senders() int {
	links := map[*Link]bool{}
	for _, r := range p.requests {
		links[r.link] = true
	}
	return len(links)
}

// Slow reports whether a link's bytes take several times the airtime of a good one's. Such a phone holds the whole
// channel while it sends or receives, so it is used only for what no other can do.
func (p *Pacer) Slow(l *Link) bool { return l.Measured() && l.cost > p.slowCost() }

// Slowness is how many times a good link's airtime a slow one's bytes take, and 1 for any other.
func (p *Pacer) Slowness(l *Link) float64 {
	if !p.Slow(l) {
		return 1
	}
	return l.cost / max(p.good, ample)
}

// Far reports whether the round trip to a phone is so long that it must be behind a link of its own, such as a
// repeater. Such phones are best given a pacer apart, which near ones cannot keep busy.
func (l *Link) Far() bool { return l.Measured() && l.trip > farTrip }

func (l *Link) noteWait(wait time.Duration) { l.wait += (max(wait, 0) - l.wait) / 4 }

// longPath is the least airtime of a request to a phone that is very far away, and zero for any other. Such a path
// delays packets unevenly, which makes a small request seem slow. A request as long as the wait fills the path, and
// is timed truly.
func (l *Link) longPath() time.Duration {
	const veryFar = 250 * time.Millisecond
	if l.wait < veryFar {
		return 0
	}
	return l.wait
}

// Airtime is how long so many bytes would hold the channel on their way to or from a phone.
func (p *Pacer) Airtime(l *Link, bytes int) time.Duration {
	const turn = 250 * time.Microsecond
	cost := p.usualCost(l)
	if !l.Measured() {
		cost = 2 * cmp.Or(p.good, ample) // it may be slow
	} else if p.Slow(l) {
		cost = l.cost
	}
	return turn + time.Duration(cost*float64(bytes))
}

// usualCost is what a byte is taken to cost on a link that is not slow. Small differences from the best phone are
// mostly other senders' turns, and are ignored. A large one is another access point, or a channel that has slowed.
func (p *Pacer) usualCost(l *Link) float64 { return max(p.good, l.cost/2) }

// Promising reports whether a phone that has not been timed is worth trying before those that have. Where most phones
// are slow, the few fast ones have to be looked for.
func (p *Pacer) Promising(l *Link) bool { return !l.Measured() && p.good > slowFactor*ample }
