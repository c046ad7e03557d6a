package radio

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
)

// ErrOffline is the answer to a dial from a station whose radio is off.
var ErrOffline = errors.New("network is unreachable")

// A link is one station's part of a connection. The station is its near end. Its far end is a host's real socket, or
// the link of another station.
type link struct {
	network   *Network
	station   *Station // nil until it is attached
	channel   *Channel
	slowMbitS float64
	host      *Host    // nil between stations
	other     *link    // nil to a host
	near      net.Conn // nil for a datagram
	up, down  *flow
}

func newLink(network *Network, near net.Conn) *link {
	l := &link{network: network, near: near}
	l.up = newFlow(l, true)
	l.down = newFlow(l, false)
	return l
}

// attach puts the link on a station's present channel, at its present rate. The caller holds the lock.
func (l *link) attach(s *Station) {
	l.station = s
	l.channel = s.channel
	l.slowMbitS = s.slowMbitS
	if s.wired {
		l.slowMbitS = 0
		if serverOnAir := l.host != nil && s.channel.cfg.WifiServer; !serverOnAir {
			l.channel = s.channel.cable()
		}
	}
	s.links[l] = true
}

// dialFrom attaches the link to the station that opens it, which knows at once if its own radio is off.
func (l *link) dialFrom(s *Station) (err error) {
	l.network.with(func() {
		l.attach(s)
		if s.offline {
			err = ErrOffline
		}
	})
	return err
}

// Carry connects near to the host at address, and carries their traffic until both have closed.
// ctx bounds only the wait for an answer.
func (s *Station) Carry(ctx context.Context, near net.Conn, address string) error {
	l := newLink(s.network, near)
	l.host = s.network.Host(address)
	charge(ctx, l.up, l.down)
	far, err := l.handshake(ctx, s)
	if err != nil {
		l.forget()
		return &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	go l.carry(far)
	return nil
}

// handshake takes one round trip through the channel's queue, once there is anyone to answer.
func (l *link) handshake(ctx context.Context, from *Station) (net.Conn, error) {
	defer context.AfterFunc(ctx, l.sever)()
	if err := l.dialFrom(from); err != nil {
		return nil, err
	}
	target := ""
	l.up.retry(firstRedial, func() bool {
		target = l.host.target
		if target == "" || !l.passable() || l.station.dropReplies {
			return false
		}
		l.host.links[l] = true
		return true
	})
	if !cross(nil, l.up, l.down) {
		return nil, cmp.Or(ctx.Err(), ErrOffline)
	}
	return l.network.connect(ctx, target)
}

// cross takes one packet along some flows in turn, and reports whether it got to the end. nil is a control packet.
func cross(data []byte, flows ...*flow) bool {
	for _, f := range flows {
		f.send(data)
		f.receive()
		if f.ctx.Err() != nil {
			return false
		}
	}
	return true
}

func (l *link) carry(far net.Conn) {
	closeBoth := func() { _, _ = l.near.Close(), far.Close() } // either may be closed already
	defer context.AfterFunc(l.network.ctx, closeBoth)()
	var pumps sync.WaitGroup
	pumps.Go(func() { l.up.pumpIn(l.near) })
	pumps.Go(func() { l.up.pumpOut(far) })
	pumps.Go(func() { l.down.pumpIn(far) })
	pumps.Go(func() { l.down.pumpOut(l.near) })
	pumps.Wait()
	l.forget()
}

// passable reports whether packets get through just now, all the way.
func (l *link) passable() bool {
	if l.other != nil {
		return l.onAir() && l.other.onAir() && l.station.side == l.other.station.side
	}
	return l.onAir() && l.station.side == l.host.side
}

// onAir reports whether packets get between the station and its access point.
func (l *link) onAir() bool {
	return !cmp.Or(l.channel.accessPoint, l.channel).down && !l.station.blackholed
}

// serverHop reports whether the link's packets cross the air a second time, to a server that is on it. A wired station's
// cross it once, which is that hop.
func (l *link) serverHop() bool { return l.channel.cfg.WifiServer && l.host != nil && !l.station.wired }

// sever ends the traffic, and tells neither end.
func (l *link) sever() {
	l.up.kill()
	l.down.kill()
}

// drop ends the traffic, and tells only the station.
func (l *link) drop() {
	l.sever()
	if l.near != nil {
		_ = l.near.Close() // it may be closed already
	}
}

func (l *link) forget() {
	l.drop()
	l.network.with(func() {
		if l.station != nil {
			delete(l.station.links, l)
		}
		if l.host != nil {
			delete(l.host.links, l)
		}
	})
}
