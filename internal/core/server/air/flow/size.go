package flow

import "time"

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
)

// unit is the airtime of a good phone's request.
func (p *Pacer) unit() time.Duration {
	least := time.Duration(leastRequest * max(p.good, p.channels.pace))
	return max(min(least, 2*quantum), p.quantum())
}

// quantum is longer on a long link that all the phones share.
func (p *Pacer) quantum() time.Duration {
	if p.AllFar() {
		return max(quantum, p.paths.reach/requestsInTrip)
	}
	return quantum
}

// cost is what a byte is taken to cost on a link. Small differences from the best phone are mostly other senders'
// turns, and are ignored. A large one is a slow phone, another access point, or a channel that has slowed.
func (p *Pacer) cost(l *Link) float64 {
	switch {
	case p.AllFar() && !p.Slow(l):
		return p.throughput.cost()
	case !l.Measured():
		return p.untimedCost()
	case p.Slow(l), l.longPath() > 0:
		return l.cost
	}
	return min(max(p.good, p.channels.pace, l.cost/2), 1.5*l.cost)
}

// Airtime is how long so many bytes would hold the channel on their way to or from a phone.
func (p *Pacer) Airtime(l *Link, bytes int) time.Duration {
	return turnTime + time.Duration(p.cost(l)*float64(bytes))
}

// Size is how many bytes to ask of a link at once.
func (p *Pacer) Size(l *Link) int { return min(p.sizeForSpeed(l), mostRequest-l.shrunk) }

// Cut notes that a connection has ended in a request. A chunk counts only when all of it has come, so a link whose
// connections carry less than one request would bring nothing, however fast it is.
func (r *Request) Cut() {
	r.link.shrunk = max(r.link.shrunk, mostRequest-max(r.bytes/2, leastRequest))
}

// regrow lets a link's requests grow again, by a part of one that has crossed.
func (r *Request) regrow() { r.link.shrunk = max(r.link.shrunk-r.bytes/4, 0) }

func (p *Pacer) sizeForSpeed(l *Link) int {
	switch {
	case !l.Measured():
		return leastRequest
	case p.Slow(l):
		airtime := max(slowQuantum, p.paths.trip(l)+l.longPath())
		packets := max(int(float64(airtime)/l.cost)/packet, weakPackets)
		return min(packets*packet-framing, mostRequest)
	}
	most := mostRequest
	if max(p.asked, p.arrived)-l.timed > trustedFor+p.paths.trip(l)+l.longPath() {
		most = staleRequest
	}
	airtime := max(p.quantum(), l.longPath())
	return min(max(int(float64(airtime)/p.cost(l)), leastRequest), most)
}
