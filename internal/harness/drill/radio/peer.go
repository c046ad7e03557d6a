package radio

import (
	"cmp"
	"context"
	"net"
)

// A connection between two stations is two links, one from each station to the access point, joined back to back.
// So each byte takes a turn on the sender's channel at the sender's rate, and then one on the receiver's channel at
// the receiver's rate. A fault on either link stops both.

// A listener takes the connections that other stations make to one address.
type listener struct {
	station  *Station
	address  string
	incoming chan net.Conn
	closed   <-chan struct{}
	close    context.CancelFunc
}

// Listen has the station answer other stations at an address, of the form IP:PORT, until the listener is closed.
func (s *Station) Listen(address string) net.Listener {
	ctx, cancel := context.WithCancel(s.network.ctx)
	l := &listener{station: s, address: address, incoming: make(chan net.Conn), closed: ctx.Done(), close: cancel}
	s.network.with(func() { s.network.listeners[address] = l })
	return l
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.incoming:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.close()
	network := l.station.network
	network.with(func() {
		if network.listeners[l.address] == l {
			delete(network.listeners, l.address)
		}
	})
	return nil
}

func (l *listener) Addr() net.Addr { return stationAddress(l.address) }

// A stationAddress exists only in the emulation.
type stationAddress string

func (stationAddress) Network() string { return "tcp" }

func (a stationAddress) String() string { return string(a) }

// An acceptedConn tells a listener which station has connected.
type acceptedConn struct {
	net.Conn
	from *Station
}

func (c acceptedConn) RemoteAddr() net.Addr {
	return stationAddress(net.JoinHostPort(c.from.IP(), "0"))
}

// DialStation connects to the station that listens at an address. If nothing answers, it waits for ctx.
func (s *Station) DialStation(ctx context.Context, _, address string) (net.Conn, error) {
	dialled, near := net.Pipe()
	accepted, far := net.Pipe()
	out := newLink(s.network, near)
	in := newLink(s.network, far)
	charge(ctx, out.up, out.down)
	charge(ctx, in.down, in.up)
	to, err := s.reach(ctx, address, out, in)
	if err == nil {
		err = to.offer(ctx, acceptedConn{accepted, s})
	}
	if err != nil {
		out.forget()
		in.forget()
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	outEnd, inEnd := net.Pipe()
	go out.carry(outEnd)
	go in.carry(inEnd)
	return dialled, nil
}

// reach waits until there is a path to a listener, joins the two links, and takes one round trip over both.
func (s *Station) reach(ctx context.Context, address string, out, in *link) (to *listener, err error) {
	defer context.AfterFunc(ctx, out.sever)()
	defer context.AfterFunc(ctx, in.sever)()
	if err := out.dialFrom(s); err != nil {
		return nil, err
	}
	out.up.retry(firstRedial, func() bool {
		to = s.network.listeners[address]
		if to == nil || !s.hears(to.station) || !to.station.hears(s) {
			return false
		}
		in.attach(to.station)
		join(out, in)
		return true
	})
	if !cross(nil, out.up, in.down, in.up, out.down) {
		return nil, cmp.Or(ctx.Err(), ErrOffline)
	}
	return to, nil
}

func (l *listener) offer(ctx context.Context, conn net.Conn) error {
	select {
	case l.incoming <- conn:
		return nil
	case <-l.closed:
		return net.ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

func join(a, b *link) {
	a.other = b
	b.other = a
}

// hears reports whether a packet that another station sends now would get to this one.
func (s *Station) hears(from *Station) bool {
	onAir := func(s *Station) bool { return !s.offline && !s.blackholed && !s.channel.down }
	return onAir(s) && onAir(from) && s.side == from.side && !s.dropReplies
}

// Datagram sends one packet of so many bytes to a station, and reports whether it arrived. Nothing repeats it.
func (s *Station) Datagram(ctx context.Context, to *Station, bytes int) bool {
	out := newLink(s.network, nil)
	in := newLink(s.network, nil)
	for _, l := range [...]*link{out, in} {
		defer l.forget()
		defer context.AfterFunc(ctx, l.sever)()
	}
	heard := false
	s.network.with(func() {
		heard = to.hears(s)
		out.attach(s)
		in.attach(to)
		join(out, in)
	})
	return heard && cross(make([]byte, bytes), out.up, in.down)
}

// Hear has the station's access point send it one packet of so many bytes, as from a server on a cable.
func (s *Station) Hear(ctx context.Context, bytes int) {
	l := newLink(s.network, nil)
	defer l.forget()
	defer context.AfterFunc(ctx, l.sever)()
	s.network.with(func() {
		l.attach(s)
		join(l, l)
	})
	cross(make([]byte, bytes), l.down)
}
