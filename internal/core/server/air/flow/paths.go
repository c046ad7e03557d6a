package flow

import (
	"cmp"
	"time"
)

const (
	// A round trip up to this long needs no proof.
	nearTrip = 8 * time.Millisecond
	// A longer one is proved by so many waits in a row that no queue explains. They must be even, which a busy host's
	// and a dozing phone's are not.
	proofsNeeded = 3
	evenWithin   = 1.15
	// A proof is trusted for this long, and for twice as long each time that it is made again.
	firstTrust = 4 * time.Second
	mostTrust  = 32 * time.Second
	// Phones that are further than this are paced apart.
	farTrip = 90 * time.Millisecond
	// slowestRadio, in nanoseconds a byte, is 1 Mbit/s. A phone that seems slower may only have an uneven path.
	slowestRadio = 8000
	// Handshakes that end closer together than this are one crowd.
	crowdGap = 150 * time.Millisecond
)

// paths tells a phone that is far away, as behind a repeater, from one that has met a queue. A phone's own shortest
// round trip cannot: all of them may have met the queue, which would then be allowed to grow with each new phone.
// So none counts as further than a wait that no queue could explain.
type paths struct {
	base    time.Duration // the shortest round trip seen
	greeted time.Duration // when the last handshake ended
	queued  time.Duration // how much longer than the shortest its round trip was

	reach  time.Duration // the longest round trip that has been proved, or zero
	prover *Link         // of the phone that proved it, and may yet disprove it
	proved time.Duration // when it did
	trust  time.Duration // how long that proof holds
	misled bool          // one has been disproved, so handshakes, which may include a phone's work, prove no more

	claim  time.Duration // a longer round trip, of which there are some proofs
	proofs int
}

// timeTrip learns what it can of a phone's distance from how long a request's first bytes took to come.
func (p *Pacer) timeTrip(now time.Duration, r *Request, wait time.Duration) {
	l := r.link
	repeats := even(wait, l.trip)
	p.paths.roundTrip(l, wait)
	if r.unready && !repeats {
		p.timeJitteryWait(now, r, wait)
		return // it may have waited for its phone
	}
	crossed := p.carried - r.crossed
	mostlyIdle := false
	if !p.paths.crowded(now) {
		mostlyIdle = max(crossed, r.ahead) < (now-r.asked)*3/5
		// Some of the requests that are still in flight have had turns too.
		explained := p.paths.trip(l) + max(crossed-r.airtime, r.ahead) + 2*p.load(now).airtime
		credible := min(slowestRadio/max(l.cost, p.good, ample), 1)
		l.noteWait(wait - time.Duration(credible*float64(explained)))
	}
	// With several access points, one that is overtaken may only have had a longer queue.
	overtaken := r.overtaken > wait/2 && wait > farTrip && (!p.channels.several() || wait > r.ahead)
	p.paths.weigh(now, l, repeats && (mostlyIdle || overtaken))
}

func (p *paths) roundTrip(l *Link, took time.Duration) {
	took = max(took, time.Microsecond)
	credited := l == p.prover || p.reach > farTrip && even(l.trip, p.reach)
	if credited && took < p.reach*3/4 {
		p.reach = 0
		p.misled = true
	}
	p.base = min(cmp.Or(p.base, took), took)
	l.trip = min(cmp.Or(l.trip, took), took)
}

// crowded reports whether handshakes, which are not paced, may be filling the channel.
func (p *paths) crowded(now time.Duration) bool { return now-p.greeted < crowdGap }

// HandshakesQueue reports whether they are filling it: one has just ended, and it had waited for the air.
func (n *Network) HandshakesQueue(now time.Duration) bool {
	return n.paths.crowded(now) && n.paths.queued > 2*inHand && !n.AnyFar()
}

// weigh takes a phone's round trip, and whether its last wait was as long, for no queue's fault.
func (p *paths) weigh(now time.Duration, l *Link, proof bool) {
	if now-p.proved > p.trust && !p.allFar() {
		p.reach = 0
	}
	if l.trip < p.longest() || even(l.trip, p.longest()) {
		return
	}
	if !proof || !even(l.trip, p.claim) {
		p.claim = l.trip
		p.proofs = 0
	}
	if proof {
		p.proofs++
	}
	if p.proofs == proofsNeeded {
		p.prove(now, l)
	}
}

func (p *paths) prove(now time.Duration, prover *Link) {
	again := p.reach == 0 && now-p.proved < 2*p.trust
	if again {
		p.trust = min(2*p.trust, mostTrust)
	} else {
		p.trust = firstTrust
	}
	p.reach = min(prover.trip, p.claim)
	p.prover = prover
	p.proved = now
	p.proofs = 0
}

func even(a, b time.Duration) bool { return float64(max(a, b)) <= evenWithin*float64(min(a, b)) }

// allFar reports whether no round trip has ever been much shorter than a long one that is proved. Then it is the server that is
// far away, as behind a satellite. That proof does not run out, since one quicker answer from any phone ends it.
func (p *paths) allFar() bool { return p.reach > farTrip && even(p.base, p.reach) }

// near is the round trip to the nearest phone.
func (p *paths) near() time.Duration { return min(p.base, max(nearTrip, p.reach)) }

// longest is the longest round trip that any phone is taken to have.
func (p *paths) longest() time.Duration { return max(p.near(), p.reach) }

// trip is what a phone's round trip is taken to be, with no queue.
func (p *paths) trip(l *Link) time.Duration { return min(cmp.Or(l.trip, p.base), p.longest()) }
