package flow

import (
	"cmp"
	"slices"
	"time"
)

// When the server itself is far away, as behind a satellite, every phone's bytes cross one long link. Spreads say little of
// it: its jitter flatters some, and the other senders' turns lengthen the rest. So its speed is taken from what the requests
// bring in a round trip. A window has room for about two fifths more than that, so an estimate that is too low grows by itself.

const (
	// The link's speed is the best of so many round trips.
	tripsRemembered = 5
	// So many requests fill a round trip. With smaller ones, dozens of answers would be begun before the first had given its
	// size, and would then wait until their phones dropped them.
	requestsInTrip = 6
	// After a round trip that has brought so many times the best before it, the next is asked for so many times more.
	grewBy, hopedFor = 1.15, 1.5
)

// throughput is what the requests on that link have brought.
type throughput struct {
	since   time.Duration // when this round trip began, which is when a request ended; zero after a pause
	bytes   int
	full    bool      // the pacer has been out of room in it, so it shows the most that the link can do
	growing bool      // the last round trip brought clearly more than any before
	costs   []float64 // nanoseconds a byte, in each of the last that did, or that beat them
}

// note takes a request that has just ended.
func (t *throughput) note(now, trip time.Duration, bytes int) {
	t.bytes += bytes
	took := now - t.since
	if took < trip && t.since > 0 {
		return
	}
	if cost := float64(took) / float64(max(t.bytes, 1)); t.since > 0 && (t.full || cost < slices.Min(t.costs)) {
		t.growing = cost < slices.Min(t.costs)/grewBy
		t.costs = append(t.costs[max(0, len(t.costs)+1-tripsRemembered):], cost)
	}
	t.since, t.bytes, t.full = now, 0, false
}

// cost is what a byte is taken to cost. While the link keeps bringing more, it is taken to have more yet.
func (t *throughput) cost() float64 {
	cost := slices.Min(t.costs)
	if t.growing {
		cost /= hopedFor
	}
	return max(cost, leastCost)
}

// timeShared is timeBytes for that link. A phone is slower than the link only by what the other senders' turns cannot explain.
func (p *Pacer) timeShared(now time.Duration, r *Request, spread time.Duration) {
	p.throughput.note(now, p.paths.reach, r.bytes)
	l := r.link
	if r.bytes < leastTimed {
		return
	}
	l.timed = now
	own := max(float64(spread)/float64(r.bytes-packet)/float64(p.senders()), leastCost)
	p.good = p.throughput.cost()
	if !l.Measured() {
		p.timed++
	}
	l.cost = (cmp.Or(l.cost, min(own, p.good)) + own) / 2
}

// Promising reports whether a phone is worth trying before the others. None is, if all share one link.
func (n *Network) Promising(l *Link) bool { return !n.AllFar() && n.speeds.Promising(l) }

// Searching reports whether fast phones are to be looked for.
func (n *Network) Searching() bool { return !n.AllFar() && n.speeds.Searching() }
