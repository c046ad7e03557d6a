package rtc

import (
	"net"
	"sync/atomic"
	"time"
)

const (
	// maxPacket is more than a browser puts in one datagram.
	maxPacket = 1500
	// dtlsHandshake is the first byte of a packet of a DTLS handshake.
	dtlsHandshake = 22
	// A browser begins its handshake as soon as a check is answered. One that only goes on checking is keeping up a link
	// from before the hub restarted. Its checks are ignored after this long, so that it finds out and dials again.
	answerChecksFor = 2 * time.Second
	// That time is counted in steps, so that a pause of this machine does not use it up.
	checkStep = 100 * time.Millisecond
)

// packets presents one caller's datagrams as the socket that an ICE agent expects.
type packets struct {
	net.Conn
	ended       func()      // is called when reading fails
	overdue     atomic.Bool // see awaitHandshake
	handshaking bool        // a packet of the handshake has come
}

// awaitHandshake returns once checks are no longer to be answered without one.
func (p *packets) awaitHandshake() {
	for range answerChecksFor / checkStep {
		time.Sleep(checkStep)
	}
	p.overdue.Store(true)
}

func (p *packets) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		n, err := p.Read(buffer)
		if err != nil {
			p.ended()
			return 0, nil, err
		}
		p.handshaking = p.handshaking || n > 0 && buffer[0] == dtlsHandshake
		if p.handshaking || !p.overdue.Load() {
			return n, p.RemoteAddr(), nil
		}
	}
}

func (p *packets) WriteTo(packet []byte, _ net.Addr) (int, error) { return p.Write(packet) }

// LocalAddr is a placeholder in the caller's IP family. The agent needs one local candidate, which is never sent anywhere.
// Given the real socket's wildcard address, it would make one for each of the machine's networks.
func (p *packets) LocalAddr() net.Addr {
	port := p.Conn.LocalAddr().(*net.UDPAddr).Port
	if p.RemoteAddr().(*net.UDPAddr).IP.To4() == nil {
		return &net.UDPAddr{IP: net.IPv6loopback, Port: port}
	}
	return &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}
}
