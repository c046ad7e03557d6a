package flow

import (
	"cmp"
	"time"
)

// A long path may delay each packet differently, and the time between a request's two chunks is then mostly that
// difference. Taken for airtime, it makes a phone slow, so that its requests shrink and seem slower still.

const (
	// No radio's rate changes by so many times from one request to another.
	jitterFactor = 8
	// On such a path a good timing says more than a bad one, so it has at least this weight.
	goodTimingWeight = 0.75
)

// spreads is the extremes of one connection's, in nanoseconds a byte. A queue ahead of a request changes neither.
type spreads struct {
	best  float64
	worst float64 // of the long ones
}

func (s *spreads) note(bytes int, spread time.Duration) {
	cost := float64(max(spread, leastSpread)) / float64(bytes-packet)
	s.best = min(cmp.Or(s.best, cost), cost)
	if spread >= unevenWait {
		s.worst = max(s.worst, cost)
	}
}

// jittery reports whether they have been longer than a radio explains, and also far shorter.
func (s *spreads) jittery() bool { return s.worst > max(slowestRadio, jitterFactor*s.best) }

// jitter is how much of a spread on this link may be its path's doing.
func (l *Link) jitter() time.Duration {
	if !l.spreads.jittery() {
		return 0
	}
	return l.longPath() / 2
}

// timeJitteryWait learns from a request that may have waited for its phone. On such a path nearly all may have, since
// no answer comes while the phone is sure to be awake. The airtime that was ahead of it is known to be overstated.
func (p *Pacer) timeJitteryWait(now time.Duration, r *Request, wait time.Duration) {
	if l := r.link; l.spreads.jittery() && l.trip >= unevenWait && !p.paths.crowded(now) {
		l.noteWait(wait - max(p.carried-r.crossed-r.airtime, r.ahead)/4)
	}
}
