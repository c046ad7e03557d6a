package flow

import (
	"cmp"
	"time"
)

// Each message takes about this long on the air, beyond its bytes, or as long as so many more bytes would.
const (
	turnTime  = 250 * time.Microsecond
	turnBytes = 250
)

// A Network is the phones that one server reaches over one kind of medium.
type Network struct {
	// Near paces most phones. Those that are behind a long link of their own, such as a repeater, are paced apart,
	// so that near ones cannot keep them waiting.
	Near, Far *Pacer
	// Untimed, if set, reports that what arrives now says nothing of the medium, as while a drill skips time.
	Untimed func() bool

	speeds
	paths          paths
	doze           doze
	host           lateHost
	throughput     throughput
	carried        time.Duration // the airtime of every message so far, as if there were one channel
	chatter        time.Duration // of that, the messages that were too short to be paced
	sending        time.Duration // until when the server's own messages would keep that channel busy
	newestAnswered time.Duration // when the newest request that has brought anything was made
}

// NewNetwork makes a network of which nothing is known.
func NewNetwork() *Network {
	n := &Network{throughput: throughput{costs: []float64{slowestRadio}}}
	n.Near = &Pacer{Network: n}
	n.Far = &Pacer{Network: n}
	return n
}

func (n *Network) untimed() bool { return n.Untimed != nil && n.Untimed() }

// InReach is told how many phones are connected.
func (n *Network) InReach(phones int) { n.Near.channels.allowFor(phones) }

// AnyFar reports whether some phones have proved to be far away.
func (n *Network) AnyFar() bool { return n.paths.reach > farTrip }

// AllFar reports whether all have, so that they share one long link.
func (n *Network) AllFar() bool { return n.paths.allFar() }

// IsFar reports whether a link's next request is for the Far pacer.
func (n *Network) IsFar(l *Link) bool {
	return n.AllFar() || n.paths.trip(l) > farTrip && (l.Measured() || even(l.trip, n.paths.reach))
}

// Greeted notes the round trip of a phone's handshake. The phone may have moved since its last one. A long handshake is a
// proof of distance if a later request has overtaken it, or no phone has been much quicker.
func (n *Network) Greeted(now time.Duration, l *Link, took time.Duration) {
	l.trip = 0
	l.wait = 0
	l.spreads = spreads{}
	if n.untimed() {
		return
	}
	n.paths.greeted = now
	n.paths.roundTrip(l, took)
	n.paths.queued = took - n.paths.base
	if took > farTrip && !n.paths.misled {
		overtaken := n.newestAnswered > now-took/2 && !n.Near.channels.several()
		n.paths.weigh(now, l, overtaken || even(took, n.paths.base))
	}
}

// Received notes a message from a phone, whether or not it was requested.
func (n *Network) Received(now time.Duration, l *Link, bytes int) {
	l.heard = now
	n.host.read(now)
	n.carry(l, bytes)
}

// Sent notes a message to a phone, whether or not it was paced.
func (n *Network) Sent(now time.Duration, l *Link, bytes int) {
	n.sending = min(max(n.sending, now)+n.carry(l, bytes), now+time.Second)
}

// carry counts a message, and returns its airtime.
func (n *Network) carry(l *Link, bytes int) time.Duration {
	airtime := time.Duration(cmp.Or(l.cost, n.typical, ample) * float64(bytes+turnBytes))
	if n.carried += airtime; bytes < leastTimed && l.inFlight == 0 {
		n.chatter += airtime
	}
	return airtime
}

// crossed is the airtime of all that has crossed by now. What the server has just sent has yet to.
func (n *Network) crossed(now time.Duration) time.Duration { return n.carried - max(n.sending-now, 0) }
