package flow

import (
	"cmp"
	"slices"
	"time"
)

// paths tells a phone that is far away, as behind a repeater, from one that has met a queue. A phone's own shortest
// round trip cannot: all of them may have met the queue, which would then be allowed to grow with each new phone.
// So none counts as further than a path that stayed long with next to nothing in flight.
type paths struct {
	base    time.Duration // the shortest round trip seen
	reach   time.Duration // the longest that has been proved
	witness *Link         // of the phone that proved it, and may yet disprove it
	greeted time.Duration // when the last handshake ended
	crowd   int           // handshakes in quick succession, up to that one
	late    int           // requests in a row
}

// Greeted notes the round trip of a phone's handshake. The phone may have moved since its last one.
func (p *Pacer) Greeted(now time.Duration, l *Link, took time.Duration) {
	l.trip = 0
	l.wait = 0
	p.paths.calm(now)
	p.paths.crowd++
	p.paths.greeted = now
	p.paths.roundTrip(l, took)
}

// calm notes that a crowd of handshakes is over, if it is.
func (p *paths) calm(now time.Duration) {
	const apart = 150 * time.Millisecond
	if now-p.greeted > apart {
		p.crowd = 0
	}
}

// near is the round trip to the nearest phone. When a server starts, all its phones shake hands at once, and even the
// shortest of those trips may be mostly queue.
func (p *paths) near() time.Duration {
	const few, usual = 4, 6 * time.Millisecond
	if p.crowd > few {
		return min(p.base, usual)
	}
	return p.base
}

func (p *paths) roundTrip(l *Link, took time.Duration) {
	took = max(took, time.Microsecond)
	p.base = min(cmp.Or(p.base, took), took)
	l.trip = min(cmp.Or(l.trip, took), took)
	if l == p.witness {
		p.reach = min(p.reach, took)
	}
}

// lookFar proves a path by several requests in a row that are late for no other reason. The caller says whether they
// are late with the limit at its lowest. No handshake may just have filled the channel, and the delays must be too even
// for a busy host.
func (p *paths) lookFar(now time.Duration, l *Link, delays []time.Duration, late bool, extra time.Duration) (proved bool) {
	recent := delays[max(0, len(delays)-fewRequests):]
	trip := slices.Min(recent) + extra
	even := slices.Max(recent)-slices.Min(recent) < trip/4
	if !late || !even || now-p.greeted < 2*trip {
		p.late = 0
		return false
	}
	p.late++
	if p.late < fewRequests/2 {
		return false
	}
	p.reach = trip
	p.witness = l
	p.late = 0
	return true
}

// extra is how much longer than the nearest phone's a phone's round trip is, with no queue.
func (p *paths) extra(l *Link) time.Duration { return max(0, min(l.trip, p.reach)-p.base) }
