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

// A link is one connection, from a station (the near end) to a host's real socket (the far end).
type link struct {
	network   *Network
	station   *Station
	channel   *Channel
	slowMbitS float64
	host      *Host
	near      net.Conn
	up, down  *flow
}

// Carry connects near to the host at address, and carries their traffic until both have closed.
// ctx bounds only the wait for an answer.
func (s *Station) Carry(ctx context.Context, near net.Conn, address string) error {
	l := &link{network: s.network, station: s, host: s.network.Host(address), near: near}
	l.up = newFlow(l, true)
	l.down = newFlow(l, false)
	far, err := l.handshake(ctx)
	if err != nil {
		l.forget()
		return &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	go l.carry(far)
	return nil
}

// handshake takes one round trip through the channel's queue, once there is anyone to answer.
func (l *link) handshake(ctx context.Context) (net.Conn, error) {
	defer context.AfterFunc(ctx, l.sever)()
	offline := false
	l.network.with(func() {
		l.channel = l.station.channel
		l.slowMbitS = l.station.slowMbitS
		offline = l.station.offline
		l.station.links[l] = true
	})
	if offline {
		return nil, ErrOffline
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
	for _, f := range [...]*flow{l.up, l.down} {
		f.send(nil)
		f.receive()
		if f.ctx.Err() != nil {
			return nil, cmp.Or(ctx.Err(), ErrOffline)
		}
	}
	return l.network.connect(ctx, target)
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

// passable reports whether packets get through just now.
func (l *link) passable() bool {
	return !l.channel.down && !l.station.blackholed && l.station.side == l.host.side
}

// sever ends the traffic, and tells neither end.
func (l *link) sever() {
	l.up.kill()
	l.down.kill()
}

func (l *link) forget() {
	l.sever()
	_ = l.near.Close() // it may be closed already
	l.network.with(func() {
		delete(l.station.links, l)
		delete(l.host.links, l)
	})
}
