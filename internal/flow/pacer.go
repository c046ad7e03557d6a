// Package flow shares radio channels whose number and rates are not known.
//
// Bytes cross only on a request, so the server decides who is on the air. Wi-Fi charges for each turn, and loses more
// to collisions with each station that is sending. So a request is several aggregates long, and a channel is best
// filled by one fast phone that always has its next request in hand. A live write must not find a long queue, so no
// more requests are in flight than keep the channel full.
//
// A Pacer counts those requests in airtime, from what each Link's bytes have been seen to cost. Its limit grows while
// some requests meet no queue, which is how it finds a second access point, and shrinks when nearly all of them do.
// Turns says which kind of traffic has the next request.
package flow

import (
	"slices"
	"time"
)

const (
	// quantum is the airtime of one request: two or three of Wi-Fi's aggregates.
	quantum = 10 * time.Millisecond
	// A slow phone pays over a millisecond for each turn, so it is asked for more at once.
	slowQuantum = 64 * time.Millisecond
	// The bounds on a request, in bytes. The least goes to a phone whose speed is not known.
	leastRequest = 4 << 10
	mostRequest  = 256 << 10

	// A phone may have moved since it was timed, so its first request after this long is a modest one.
	trustedFor   = time.Second
	staleRequest = 24 << 10
	// A slow phone sends each packet in a turn of its own, so its requests fill whole packets, with their framing.
	weakPackets = 3
	framing     = 200

	// The limit's bounds, and the queue that it aims at, in requests.
	leastDepth = 2
	startDepth = 3
	mostDepth  = 256
	queueDepth = 2.3
	// The limit follows the quickest of this many requests. A queue delays them all, and a busy host only some.
	fewRequests = 6
	// The limit shrinks more gently than it grows. With several access points, a crowded one says nothing of the rest.
	shrinkGain = 0.5

	// Requests that are overdue take no room, since their phones may be dozing. There may be this many of them.
	mostOverdue = 32
	// A pacer that has had nothing to do for this long starts again, as the channel may have slowed meanwhile.
	idleAfter = 200 * time.Millisecond
)

// A Pacer is the requests that are in flight over one kind of medium. The zero value is ready.
type Pacer struct {
	depth    float64         // the limit, in requests of a good phone; zero before the first
	requests []*Request      // the oldest first
	delays   []time.Duration // how long the last few took
	latency  time.Duration   // their running mean
	good     float64         // nanoseconds a byte, of the quickest phone
	best     *Link           // that phone's
	asked    time.Duration   // when the last request was made
	answered time.Duration   // when the newest that has brought anything was made
	arrived  time.Duration   // when anything last came
	channels channels
	paths    paths
}

// A Request is some bytes on their way to or from a phone.
type Request struct {
	link    *Link
	bytes   int
	airtime time.Duration
	asked   time.Duration
	ahead   time.Duration // the airtime that was in flight then
	began   time.Duration // when its first bytes came, or zero
	// unready is set if its time may include other work than the channel's: a phone's waking or reading, or a sync.
	unready    bool
	patience   time.Duration // the most of its airtime that can pass before its phone is heard
	discounted bool
}

// Airtime is what the request is expected to take of the channel.
func (r *Request) Airtime() time.Duration { return r.airtime }

// Discount gives up waiting for the request, so that it takes no room. It may yet be answered.
func (r *Request) Discount() { r.discounted = true }

// left is the airtime that the request has yet to take. A long one makes way for the next before it ends.
func (r *Request) left(now, unit time.Duration) time.Duration {
	if r.began == 0 || r.airtime < 2*unit {
		return r.airtime
	}
	return max(r.airtime-(now-r.began), 2*unit)
}

// Quiet is how long the request has brought nothing.
func (r *Request) Quiet(now time.Duration) time.Duration { return now - max(r.asked, r.began) }

// Latency is how long requests have been taking.
func (p *Pacer) Latency() time.Duration { return p.latency }

// Depth is how many requests the limit allows at once.
func (p *Pacer) Depth() int { return int(max(p.depth, startDepth)) }

// limit is how many requests of a good phone may be in flight now.
func (p *Pacer) limit(now time.Duration) float64 {
	if p.best == nil && p.arrived == 0 {
		return 0.5 // the first is timed alone
	}
	onThePath := float64(max(p.paths.near(), p.paths.reach) / p.unit())
	return min(max(p.depth, leastDepth), p.channels.mostDepth(now)+onThePath)
}

// unit is the airtime of a good phone's request.
func (p *Pacer) unit() time.Duration {
	return min(max(quantum, time.Duration(leastRequest*p.good)), 2*quantum)
}

// target is how long a request to the nearest phone should take.
func (p *Pacer) target() time.Duration {
	near := p.paths.near()
	return near + near/4 + time.Duration(queueDepth*float64(p.unit()))
}

// Size is how many bytes to ask of a link at once.
func (p *Pacer) Size(l *Link) int {
	switch {
	case !l.Measured():
		return leastRequest
	case p.Slow(l):
		packets := max(int(float64(max(slowQuantum, l.longPath()))/l.cost)/packet, weakPackets)
		return min(packets*packet-framing, mostRequest)
	}
	most := mostRequest
	if max(p.asked, p.arrived)-l.timed > trustedFor+l.longPath() {
		most = staleRequest
	}
	return min(max(int(float64(max(quantum, l.longPath()))/p.usualCost(l)), leastRequest), most)
}

// Free reports whether a link may have another request in flight.
func (p *Pacer) Free(now time.Duration, l *Link) bool {
	switch {
	case !l.Measured(), p.Slow(l):
		return l.inFlight == 0
	case p.channels.solo(now):
		return l.inFlight <= soloDepth
	case l.queued:
		return l.inFlight == 0
	}
	return l.inFlight < leastDepth
}

// overdue reports whether a request's phone has been silent for longer than any queue of ours explains.
func (p *Pacer) overdue(now time.Duration, r *Request) bool {
	silent := r.link.heard <= r.asked
	return silent && now-r.asked > p.target()+min(r.airtime, r.patience)+p.paths.extra(r.link)
}

// Overtaken reports whether a later request has been answered and this one has not. Then it is the phone that is late,
// and not the channel that is full.
func (p *Pacer) Overtaken(r *Request) bool { return r.asked < p.answered }

// load is the airtime in flight, and how many requests are left out of it because their phones seem not to hear.
func (p *Pacer) load(now time.Duration) (airtime time.Duration, unheard int) {
	for _, r := range p.requests {
		if r.discounted {
			continue
		}
		if unheard < mostOverdue && p.overdue(now, r) && p.Overtaken(r) {
			unheard++
		} else {
			airtime += r.left(now, p.unit())
		}
	}
	return airtime, unheard
}

// Room reports whether another request may be made. While nothing at all arrives it lets one through at growing
// intervals, to learn whether the phones or the channel are to blame.
func (p *Pacer) Room(now time.Duration) bool {
	airtime, _ := p.load(now)
	if float64(airtime) <= (p.limit(now)-0.5)*float64(p.unit()) {
		return true
	}
	since := max(p.arrived, p.channels.began)
	patience := max(p.target()+p.paths.reach+p.requests[len(p.requests)-1].patience, min((p.asked-since)/2, 2*time.Second))
	return now-max(p.asked, since) > patience
}

// Dozing reports whether so many phones are not answering that waking another would only lengthen the line.
func (p *Pacer) Dozing(now time.Duration) bool {
	_, unheard := p.load(now)
	return unheard >= mostOverdue*3/4
}

// Ask notes a request for so many bytes. It is unready if the other end has work to do before the bytes can cross.
func (p *Pacer) Ask(now time.Duration, l *Link, bytes int, unready bool) *Request {
	if p.depth == 0 || len(p.requests) == 0 && now-p.arrived > idleAfter {
		p.depth = float64(startDepth + p.paths.near()/quantum)
		p.channels.began = now
	}
	r := &Request{link: l, bytes: bytes, airtime: p.Airtime(l, bytes), asked: now, unready: unready || !l.Awake(now)}
	r.ahead, _ = p.load(now)
	r.patience = r.airtime
	if !l.Awake(now) {
		r.patience = p.unit()
	}
	p.requests = append(p.requests, r)
	p.asked = now
	l.inFlight++
	return r
}

// Began notes that the first of a request's bytes have come, and how many it will have in all.
func (p *Pacer) Began(now time.Duration, r *Request, bytes int) {
	r.began = now
	r.bytes = bytes
	r.airtime = p.Airtime(r.link, bytes)
	p.heard(now, r)
}

func (p *Pacer) heard(now time.Duration, r *Request) {
	p.answered = max(p.answered, r.asked)
	p.arrived = max(p.arrived, now)
	r.link.heard = now
	p.paths.calm(now)
}

// Done ends a request. The spread is how long its last bytes came after its first, at whichever end they arrived.
func (p *Pacer) Done(now time.Duration, r *Request, spread time.Duration) {
	p.heard(now, r)
	p.measure(r.link, r.bytes, spread)
	p.channels.note(now, time.Duration(p.good*float64(max(r.bytes-packet, 0)))) // only that much has been timed
	took := now - r.asked
	p.paths.roundTrip(r.link, took-spread)
	if !r.unready {
		r.link.noteWait(took - spread - r.ahead)
	}
	// A slow phone's turns delay every request by as much whatever the limit is.
	slow := slices.ContainsFunc(p.requests, func(r *Request) bool { return !r.discounted && p.Slow(r.link) })
	if !p.Slow(r.link) && (!slow || now < p.channels.several) && (!r.unready || took < p.target()) {
		p.adjust(now, r, took)
	}
	p.Cancel(r)
}

// Cancel forgets a request that will never be answered.
func (p *Pacer) Cancel(r *Request) {
	p.requests = slices.DeleteFunc(p.requests, func(other *Request) bool { return other == r })
	r.link.inFlight--
}

// adjust moves the limit, over one round of requests, part of the way to what would meet the target.
func (p *Pacer) adjust(now time.Duration, r *Request, took time.Duration) {
	p.latency += (took - p.latency) / 8
	extra := p.paths.extra(r.link)
	kept := max(fewRequests, int(p.depth))
	p.delays = append(p.delays[max(0, len(p.delays)+1-kept):], took-extra)
	quick := slices.Sorted(slices.Values(p.delays))[(len(p.delays)-1)/fewRequests]
	target := p.target()
	r.link.queued = took-extra > target+p.unit()
	miss := float64(target-quick) / float64(max(target, quick)+extra)
	if p.paths.lookFar(now, r.link, p.delays, p.depth <= leastDepth && quick > 2*target, extra) {
		p.depth += float64(p.paths.extra(r.link) / p.unit())
		p.delays = nil
		return
	}
	airtime, _ := p.load(now)
	if holdsBack := float64(airtime) > p.depth*float64(p.unit())/2; miss < 0 || holdsBack {
		weight := float64(r.airtime) / float64(p.unit())
		if miss < 0 {
			weight *= shrinkGain
		}
		p.depth += weight * miss
		p.depth = max(min(p.depth, p.limit(now)+1), leastDepth)
	}
}
