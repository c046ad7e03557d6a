package flow

import (
	"cmp"
	"slices"
	"time"
)

// longPath is a round trip at which the window's start and growth are noticeably slow.
const longPath = 100 * time.Millisecond

// paths tells a phone that is far away, as behind a repeater, from one that has met a queue. A phone's own shortest
// round trip cannot: all of them may have met the queue, which would then be allowed to grow with each new phone.
// So none counts as further than a path that stayed long with next to nothing in flight.
type paths struct {
	base    time.Duration // the shortest round trip seen
	reach   time.Duration // the longest that has been proved
	witness *Speed        // of the phone that proved it, and may yet disprove it
	greeted time.Duration // when the last handshake ended
	late    int           // grants in a row
}

// Greeted notes the round trip of a phone's handshake. The phone may have moved since its last one.
func (w *Window) Greeted(now time.Duration, s *Speed, took time.Duration) {
	s.trip, w.greeted = 0, now
	w.roundTrip(s, took)
}

func (w *Window) roundTrip(s *Speed, took time.Duration) {
	took = max(took, time.Microsecond)
	w.base, s.trip = min(cmp.Or(w.base, took), took), min(cmp.Or(s.trip, took), took)
	w.latency += (took - w.latency) / 8
	s.delay += (took - s.trip - s.delay) / 4
	if s == w.witness {
		w.reach = min(w.reach, took)
	}
}

// lookFar proves a path by several grants in a row that are late for no other reason: the window is at its smallest
// and takes little of the airtime, no handshake has just filled the channel, and they are too even for a busy host.
func (w *Window) lookFar(now time.Duration, s *Speed, quickest, extra time.Duration) {
	trip, own := quickest+extra, time.Duration(minLimit*w.typical)
	recent := w.samples[max(0, len(w.samples)-fewGrants):]
	if w.limit > minLimit || quickest < max(w.target()+own, 3*own) || now-w.greeted < 2*trip || slices.Max(recent)-quickest > trip/4 {
		w.late = 0
	} else if w.late++; w.late >= fewGrants {
		w.reach, w.witness = trip, s
	}
}

// extra is how much longer than the nearest phone's a phone's round trip is, with no queue.
func (p *paths) extra(s *Speed) time.Duration { return max(0, min(s.trip, p.reach)-p.base) }
