package rtc

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/pion/transport/v5/packetio"
)

// callers makes a listener of a UDP socket, with one connection for each browser's address. Pion's own opens its socket
// itself and hides it, so Android's shell could not tie that to the Wi-Fi.
//
// Datagrams are delivered only while Accept is being called, and one goroutine at a time may call it.
type callers struct {
	socket *net.UDPConn
	known  sync.Map // netip.AddrPort to *callerConn
}

// Accept returns when a new address sends a connectivity check. Anything else from a new address is dropped.
func (l *callers) Accept() (net.Conn, error) {
	packet := make([]byte, maxPacket+1)
	for {
		n, from, err := l.socket.ReadFromUDPAddrPort(packet)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, net.ErrClosed
		} else if err != nil || n > maxPacket {
			continue
		}
		if conn, ok := l.known.Load(from); ok {
			conn.(*callerConn).deliver(packet[:n])
		} else if _, isCheck := credentialsIn(packet[:n]); isCheck {
			conn := &callerConn{callers: l, from: from, inbox: packetio.NewBuffer()}
			conn.deliver(packet[:n])
			l.known.Store(from, conn)
			return conn, nil
		}
	}
}

func (l *callers) Addr() net.Addr { return l.socket.LocalAddr() }

// Close ends Accept. It leaves the socket open, so that sessions can tell their browsers that they have ended.
func (l *callers) Close() error { return l.socket.SetReadDeadline(time.Now()) }

// A callerConn reads and writes the datagrams of one address.
type callerConn struct {
	callers *callers
	from    netip.AddrPort
	inbox   *packetio.Buffer
}

func (c *callerConn) deliver(packet []byte) {
	_, _ = c.inbox.Write(packet, nil) // a full inbox drops it, as a full network would
}

func (c *callerConn) Read(packet []byte) (int, error) {
	n, _, err := c.inbox.Read(packet, nil)
	return n, err
}

func (c *callerConn) Write(packet []byte) (int, error) {
	return c.callers.socket.WriteToUDPAddrPort(packet, c.from)
}

func (c *callerConn) Close() error {
	c.callers.known.CompareAndDelete(c.from, c)
	return c.inbox.Close()
}

func (c *callerConn) LocalAddr() net.Addr               { return c.callers.Addr() }
func (c *callerConn) RemoteAddr() net.Addr              { return net.UDPAddrFromAddrPort(c.from) }
func (c *callerConn) SetDeadline(t time.Time) error     { return c.inbox.SetReadDeadline(t) }
func (c *callerConn) SetReadDeadline(t time.Time) error { return c.inbox.SetReadDeadline(t) }
func (c *callerConn) SetWriteDeadline(time.Time) error  { return nil } // a datagram never waits for its receiver
