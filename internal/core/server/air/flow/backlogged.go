package flow

import "time"

// OneNearChannel reports whether every phone is taken to be close by, on the same channel.
func (p *Pacer) OneNearChannel() bool { return !p.AnyFar() && !p.channels.several() }

// Backlogged reports whether what the server has sent would keep one channel busy for longer than two senders' requests in hand.
func (n *Network) Backlogged(now time.Duration) bool { return n.sending-now > 2*inHand }
