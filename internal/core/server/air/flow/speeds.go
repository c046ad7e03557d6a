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
	// If one phone in six is fast, so many will nearly always include one.
	fairSample = 16
	// remembered is about how many bytes a phone's speed is worked out from.
	remembered = 96 << 10
)

// speeds compares phones. It gives each the benefit of the doubt, since one that is called slow is seldom timed again.
type speeds struct {
	good    float64 // nanoseconds a byte, of the quickest phone
	best    *Link   // that phone's
	timed   int     // how many phones have been
	quick   int     // and of those, how many seemed ample at once
	typical float64 // what phones have lately turned out to cost, when they were first timed
}

// measure takes the time between the first and last bytes of one request, and how many phones were sending. A queue
// ahead of the request does not lengthen that time, and neither does a phone that is slow to answer.
// The floor is a cost that longer timings rule out going below.
func (s *speeds) measure(l *Link, bytes int, spread time.Duration, senders int, floor float64) {
	l.spreads.note(bytes, spread)
	cost := s.costOf(l, bytes, max(spread-l.jitter(), 0), float64(senders))
	if !l.Measured() {
		l.cost = cost
		s.timed++
		if cost < 2*ample {
			s.quick++
		}
		first := min(cost, slowestRadio) // or one phone that met a jam would make all the untimed ones seem as slow
		s.typical = cmp.Or(s.typical, first)
		s.typical += (first - s.typical) / 8
	}
	weight := min(max(float64(bytes)/remembered, 0.3), 1)
	if l.jitter() > 0 && cost < l.cost {
		weight = max(weight, goodTimingWeight)
	}
	l.cost += weight * (cost - l.cost)
	if s.someAreQuick() {
		floor = 0 // their longer timings include the waits behind slow phones
	}
	l.cost = max(l.cost, floor)
	switch {
	case s.best == nil:
		s.best = l
		s.good = l.cost
	case s.best == l || l.cost < s.good:
		s.best = l
		s.good = max(l.cost, s.leastGood())
	case s.Slow(l):
		s.good *= 1.005 // the best phone may have left, or the whole channel slowed
	case senders == 1:
		s.good = min(s.good*1.03, l.cost) // or it was timed too kindly
	case s.good < floor:
		s.good *= 1.03
	}
}

// costOf is what one spread says of a link. Stations take turns, so the spread has the other senders' turns in it too.
// But those may be on other channels, so they excuse only so much.
func (s *speeds) costOf(l *Link, bytes int, spread time.Duration, senders float64) float64 {
	timed := float64(bytes - packet)
	cost := max(float64(spread)/timed, float64(leastSpread)/float64(max(bytes, aggregate)), leastCost)
	slow := s.slowCost()
	switch {
	case l.Measured() && !s.Slow(l):
		return max(cost/senders, min(cost, l.cost))
	case s.best == nil || cost <= slow:
		return cost
	case float64(spread-jitter)/timed <= slow:
		return slow
	}
	return max(cost/min(senders, 2), 1.25*slow)
}

// someAreQuick reports whether more phones have seemed fast than luck explains. On a busy host a few in a hundred do.
func (s *speeds) someAreQuick() bool { return s.quick > 1 && s.quick*12 >= s.timed }

// leastGood is how far one timing may lower the best phone's cost. A lucky one must not make all the others slow.
func (s *speeds) leastGood() float64 {
	if s.someAreQuick() {
		return 0
	}
	return s.good / 3
}

func (s *speeds) slowCost() float64 { return slowFactor * max(s.good, ample) }

// Slow reports whether a link's bytes take several times the airtime of a good one's. Such a phone holds the whole
// channel while it sends or receives, so it is used only for what no other can do.
func (s *speeds) Slow(l *Link) bool { return l.Measured() && l.cost > s.slowCost() }

// Slowness is how many times a good link's airtime a slow one's bytes take, and 1 for any other.
func (s *speeds) Slowness(l *Link) float64 {
	if !s.Slow(l) {
		return 1
	}
	return l.cost / max(s.good, ample)
}

// Promising reports whether a phone is worth trying before the others. Where most phones are slow, the few fast ones
// have to be looked for: among those that have not been timed, and those that have seemed fast only once.
func (s *speeds) Promising(l *Link) bool { return s.good > slowFactor*ample && 2*l.cost < s.good }

// Searching reports whether every phone so far has been slowish, and too few have been timed to take that for the
// channel's speed.
func (s *speeds) Searching() bool { return s.good > slowFactor*ample && s.timed < fairSample }

// untimedCost is what a byte is taken to cost on a link that has not been timed. It may be slow.
func (s *speeds) untimedCost() float64 { return max(s.typical, 2*cmp.Or(s.good, ample)) }
