package flow

import "time"

// History can come from any of many phones, but an outbox or a keeper's copy must cross its own phone's access point.
// Turns cannot give it precedence there, as the room is shared by all access points. So while such a transfer is
// hindered, the movable ones keep to about one sender for each channel, and those that find themselves in a crowd rest.
// Their room goes to other phones, until it falls to one that has a channel to itself.

const (
	// Movable transfers make way for this long after one that cannot move has met a crowd.
	yieldFor = 300 * time.Millisecond
	// A phone that had its channel to itself sits out so many crowded requests, since the newcomer will rest first.
	tenure = 3
	// A rest lasts so many times what the crowded request took.
	restFactor = 4
)

// timeCrowd notes whether a request took much longer than it would have alone.
func (p *Pacer) timeCrowd(now time.Duration, r *Request) {
	if r.asleep {
		return
	}
	l := r.link
	took := now - r.asked
	alone := max(r.own, p.paths.trip(l)) + r.airtime
	if took <= alone+max(alone/2, p.unit()*3/4) {
		l.crowded = 0
		l.settled = true
		return
	}
	l.crowded++
	l.settled = l.settled && l.crowded <= tenure
	if !l.settled {
		l.restUntil = now + min(restFactor*took, yieldFor)
	}
	if !r.movable {
		p.yieldUntil = now + yieldFor
	}
}

func (p *Pacer) yielding(now time.Duration) bool {
	return now < p.yieldUntil && p.channels.several() && len(p.requests) > 0
}

func (p *Pacer) resting(now time.Duration, l *Link) bool {
	return p.yielding(now) && now < l.restUntil
}

// Yields reports whether movable transfers have all the room that they may take just now.
func (p *Pacer) Yields(now time.Duration) bool {
	return p.yielding(now) && p.load(now).movable > p.channels.count
}
